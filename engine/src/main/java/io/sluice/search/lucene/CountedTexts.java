package io.sluice.search.lucene;

import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.FieldComparator;
import org.apache.lucene.search.FieldComparatorSource;
import org.apache.lucene.search.LeafFieldComparator;
import org.apache.lucene.search.Pruning;
import org.apache.lucene.search.Scorable;
import org.apache.lucene.search.SortField;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Compares keywords as another comparator does, and counts the copy that it keeps of each candidate's. */
final class CountedTexts extends FieldComparator<BytesRef> {
    /** The comparator's own copy, and the string in the hit. */
    private static final int COPIES = 3;

    private final FieldComparator<BytesRef> texts;
    private final GrowingHold memory;

    /** A slot keeps the room of its longest value. */
    private final int[] slotBytes;

    private CountedTexts(FieldComparator<BytesRef> texts, int slots, GrowingHold memory) {
        this.texts = texts;
        this.memory = memory;
        this.slotBytes = new int[slots];
    }

    /** The column's order, for one collector. */
    static SortField field(SortColumn column, GrowingHold memory) {
        SortField field = column.field();
        if (!TextSorts.isText(column)) return field;
        FieldComparatorSource counted = new FieldComparatorSource() {
            @Override
            @SuppressWarnings("unchecked")
            public FieldComparator<?> newComparator(String name, int slots, Pruning pruning, boolean reversed) {
                return new CountedTexts((FieldComparator<BytesRef>) field.getComparator(slots, pruning), slots, memory);
            }
        };
        return SortColumn.custom(field.getField(), counted, field.getReverse(), field.needsScores());
    }

    @Override
    public int compare(int slot, int other) {
        return texts.compare(slot, other);
    }

    @Override
    public int compareValues(BytesRef first, BytesRef second) {
        return texts.compareValues(first, second);
    }

    @Override
    public void setTopValue(BytesRef value) {
        texts.setTopValue(value);
    }

    @Override
    public @Nullable BytesRef value(int slot) {
        return texts.value(slot);
    }

    @Override
    public void setSingleSort() {
        texts.setSingleSort();
    }

    @Override
    public void disableSkipping() {
        texts.disableSkipping();
    }

    @Override
    public LeafFieldComparator getLeafComparator(LeafReaderContext segment) throws IOException {
        return new InSegment(texts.getLeafComparator(segment));
    }

    private final class InSegment implements LeafFieldComparator {
        private final LeafFieldComparator leaf;

        InSegment(LeafFieldComparator leaf) {
            this.leaf = leaf;
        }

        @Override
        public void copy(int slot, int doc) throws IOException {
            leaf.copy(slot, doc);
            BytesRef value = value(slot);
            if (value == null || value.length <= slotBytes[slot]) return;
            memory.add((long) COPIES * (value.length - slotBytes[slot]));
            slotBytes[slot] = value.length;
        }

        @Override
        public void setBottom(int slot) throws IOException {
            leaf.setBottom(slot);
        }

        @Override
        public int compareBottom(int doc) throws IOException {
            return leaf.compareBottom(doc);
        }

        @Override
        public int compareTop(int doc) throws IOException {
            return leaf.compareTop(doc);
        }

        @Override
        public void setScorer(Scorable scorer) throws IOException {
            leaf.setScorer(scorer);
        }

        @Override
        public @Nullable DocIdSetIterator competitiveIterator() throws IOException {
            return leaf.competitiveIterator();
        }

        @Override
        public void setHitsThresholdReached() throws IOException {
            leaf.setHitsThresholdReached();
        }
    }
}
