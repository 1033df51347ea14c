package io.sluice.index.codec;

import java.io.IOException;
import org.apache.lucene.codecs.DocValuesProducer;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.EmptyDocValuesProducer;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FilterSortedNumericDocValues;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedNumericSelector;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.packed.PackedInts;
import org.apache.lucene.util.packed.PackedLongValues;
import org.jspecify.annotations.Nullable;

/**
 * One field's merged doc values, packed in the heap. Lucene's writer reads them up to four times, and each time would draw every
 * document from a queue of all the merge's segments.
 */
final class RecordedColumn extends EmptyDocValuesProducer {
    private static final int MOST_DOCS = 4_000_000;
    private static final long MOST_BYTES = 16 << 20;

    private final PackedLongValues gaps;
    private final PackedLongValues counts;
    private final PackedLongValues values;

    /** For its terms, if the values are ordinals. */
    private final SortedSetDocValues dictionary;

    private RecordedColumn(
            PackedLongValues gaps, PackedLongValues counts, PackedLongValues values, SortedSetDocValues dictionary) {
        this.gaps = gaps;
        this.counts = counts;
        this.values = values;
        this.dictionary = dictionary;
    }

    /** Returns {@code merged} itself if it is too large. */
    static DocValuesProducer of(FieldInfo field, DocValuesProducer merged, int maxDoc) throws IOException {
        if (maxDoc > MOST_DOCS) return merged;
        SortedSetDocValues none = DocValues.emptySortedSet();
        RecordedColumn recorded = switch (field.getDocValuesType()) {
            case NUMERIC -> record(DocValues.singleton(merged.getNumeric(field)), none);
            case SORTED_NUMERIC -> record(merged.getSortedNumeric(field), none);
            case SORTED_SET -> record(merged.getSortedSet(field));
            case SORTED, BINARY, NONE -> null;
        };
        return recorded != null ? recorded : merged;
    }

    private static @Nullable RecordedColumn record(SortedSetDocValues set) throws IOException {
        SortedNumericDocValues ordinals = new FilterSortedNumericDocValues(DocValues.emptySortedNumeric()) {
            @Override
            public int nextDoc() throws IOException {
                return set.nextDoc();
            }

            @Override
            public int docValueCount() {
                return set.docValueCount();
            }

            @Override
            public long nextValue() throws IOException {
                return set.nextOrd();
            }
        };
        return record(ordinals, set);
    }

    private static @Nullable RecordedColumn record(SortedNumericDocValues column, SortedSetDocValues dictionary)
            throws IOException {
        PackedLongValues.Builder gaps = PackedLongValues.packedBuilder(PackedInts.COMPACT);
        PackedLongValues.Builder counts = PackedLongValues.deltaPackedBuilder(PackedInts.COMPACT);
        PackedLongValues.Builder values = PackedLongValues.deltaPackedBuilder(PackedInts.COMPACT);
        int last = -1;
        for (int doc = column.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; last = doc, doc = column.nextDoc()) {
            if (values.ramBytesUsed() > MOST_BYTES) return null;
            int count = column.docValueCount();
            gaps.add(doc - last - 1L);
            counts.add(count);
            for (int i = 0; i < count; i++) values.add(column.nextValue());
        }
        return new RecordedColumn(gaps.build(), counts.build(), values.build(), dictionary);
    }

    @Override
    public NumericDocValues getNumeric(FieldInfo field) {
        return SortedNumericSelector.wrap(new Playback(), SortedNumericSelector.Type.MIN, SortField.Type.LONG);
    }

    @Override
    public SortedNumericDocValues getSortedNumeric(FieldInfo field) {
        return new Playback();
    }

    @Override
    public SortedSetDocValues getSortedSet(FieldInfo field) {
        Playback ordinals = new Playback();
        return new SortedSetDocValues() {
            @Override
            public int nextDoc() {
                return ordinals.nextDoc();
            }

            @Override
            public int docID() {
                return ordinals.docID();
            }

            @Override
            public int advance(int target) throws IOException {
                return ordinals.advance(target);
            }

            @Override
            public boolean advanceExact(int target) {
                return ordinals.advanceExact(target);
            }

            @Override
            public long cost() {
                return ordinals.cost();
            }

            @Override
            public int docValueCount() {
                return ordinals.docValueCount();
            }

            @Override
            public long nextOrd() {
                return ordinals.nextValue();
            }

            @Override
            public BytesRef lookupOrd(long ordinal) throws IOException {
                return dictionary.lookupOrd(ordinal);
            }

            @Override
            public long getValueCount() {
                return dictionary.getValueCount();
            }

            @Override
            public TermsEnum termsEnum() throws IOException {
                return dictionary.termsEnum();
            }
        };
    }

    private final class Playback extends SortedNumericDocValues {
        private final PackedLongValues.Iterator nextGap = gaps.iterator();
        private final PackedLongValues.Iterator nextCount = counts.iterator();
        private final PackedLongValues.Iterator next = values.iterator();
        private int doc = -1;
        private int count;
        private int unread;

        /** Values that were passed over. Some passes read none, and so never pay for them. */
        private long behind;

        @Override
        public int nextDoc() {
            if (!nextGap.hasNext()) {
                doc = NO_MORE_DOCS;
                return doc;
            }
            behind += unread;
            count = (int) nextCount.next();
            unread = count;
            doc += 1 + (int) nextGap.next();
            return doc;
        }

        @Override
        public long nextValue() {
            for (; behind > 0; behind--) next.next();
            unread--;
            return next.next();
        }

        @Override
        public int docValueCount() {
            return count;
        }

        @Override
        public int docID() {
            return doc;
        }

        @Override
        public int advance(int target) throws IOException {
            return slowAdvance(target);
        }

        @Override
        public boolean advanceExact(int target) {
            throw new UnsupportedOperationException("a merged column is read from start to end");
        }

        @Override
        public long cost() {
            return gaps.size();
        }
    }
}
