package io.sluice.search.lucene;

import io.sluice.mapping.Schema;
import io.sluice.query.limit.RequestWork;
import io.sluice.query.script.SearchScript;
import io.sluice.query.script.SegmentScript;
import io.sluice.script.Purpose;
import io.sluice.search.best.ListedScript;
import io.sluice.search.request.ScriptOrder;
import io.sluice.search.request.SortKey;
import java.io.IOException;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.FieldComparator;
import org.apache.lucene.search.Pruning;
import org.apache.lucene.search.Scorable;
import org.apache.lucene.search.SimpleFieldComparator;
import org.apache.lucene.search.SortField;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/** A sort by what a script makes of each match. */
final class ScriptSort extends FirstKey.Source {
    private final SearchScript script;
    final boolean isText;
    private final boolean descending;

    private ScriptSort(SearchScript script, boolean isText, boolean descending) {
        this.descending = descending;
        this.script = script;
        this.isText = isText;
    }

    static SortColumn column(SortKey key, Schema schema, LongSupplier nowMillis) {
        ScriptOrder order = Objects.requireNonNull(key.script());
        Purpose purpose = order.isText() ? Purpose.TEXT : Purpose.NUMBER;
        SearchScript script = new SearchScript(order.script(), purpose, schema, nowMillis);
        SortField field = SortColumn.custom(
                SortKey.SCRIPT,
                new ScriptSort(script, order.isText(), key.descending()),
                key.descending(),
                script.usesScore());
        return order.isText() ? TextSorts.column(field) : new SortColumn(field, number -> number, SortColumn::number);
    }

    @Override
    public FieldComparator<?> newComparator(String name, int slots, Pruning pruning, boolean reversed) {
        return isText ? new Texts(slots) : new Numbers(slots);
    }

    /** The script runs again for the few that may be on the page, and gives each the same number. */
    @Override
    @Nullable
    FirstKey firstKey(ShardScanner first) {
        if (isText) return null;
        Numbers numbers = new Numbers(0);
        long flip = descending ? -1 : 0;
        return new FirstKey() {
            private @Nullable ListedScript batches;
            private boolean opened;

            @Override
            public long of(Object value) {
                return NumericUtils.doubleToSortableLong((Double) value) ^ flip;
            }

            @Override
            public boolean isComputed() {
                return true;
            }

            @Override
            public void open(LeafReaderContext segment) throws IOException {
                if (!opened) batches = ListedScript.of(script, first.conditions());
                opened = true;
                if (batches != null) batches.open(segment);
                numbers.doSetNextReader(segment);
            }

            @Override
            public void read(int[] docs, float @Nullable [] scores, int size, long[] keys) throws IOException {
                SegmentScript values = numbers.segment();
                double[] known = batches == null ? null : batches.numbers(docs, scores, size);
                for (int i = 0; i < size; i++) {
                    double number = known == null ? Double.NaN : known[i];
                    if (Double.isNaN(number)) {
                        if (scores != null) values.setScore(scores[i]);
                        number = values.number(docs[i]);
                    }
                    keys[i] = NumericUtils.doubleToSortableLong(number) ^ flip;
                }
            }
        };
    }

    /** Lucene asks about a document up to three times, and the script runs for the first. */
    private abstract class Keys<T> extends SimpleFieldComparator<T> {
        private final LongConsumer listener = RequestWork.listener();
        private @Nullable SegmentScript segment;
        private @Nullable Scorable scorer;
        private int current;
        private long segmentBytes;
        private long claimedBytes;

        abstract void read(SegmentScript values, int doc);

        final SegmentScript segment() {
            return Objects.requireNonNull(segment);
        }

        final void moveTo(int doc) throws IOException {
            if (doc == current) return;
            SegmentScript values = segment();
            if (scorer != null) values.setScore(scorer.score());
            read(values, doc);
            current = doc;
        }

        @Override
        protected final void doSetNextReader(LeafReaderContext next) {
            segment = script.open(next.reader(), this::claim);
            current = -1;
            segmentBytes = 0;
        }

        /** Each segment uses the room that those before it have left. */
        private void claim(long more) {
            segmentBytes += more;
            listener.accept(Math.max(0, segmentBytes - claimedBytes));
            claimedBytes = Math.max(claimedBytes, segmentBytes);
        }

        @Override
        public final void setScorer(Scorable scores) {
            if (script.usesScore()) scorer = scores;
        }
    }

    private final class Numbers extends Keys<Double> {
        private final double[] slots;
        private double key;
        private double bottom;
        private double top;

        Numbers(int size) {
            this.slots = new double[size];
        }

        @Override
        void read(SegmentScript values, int doc) {
            key = values.number(doc);
        }

        @Override
        public int compare(int slot, int other) {
            return Double.compare(slots[slot], slots[other]);
        }

        @Override
        public void setTopValue(Double value) {
            top = value;
        }

        @Override
        public Double value(int slot) {
            return slots[slot];
        }

        @Override
        public void setBottom(int slot) {
            bottom = slots[slot];
        }

        @Override
        public int compareBottom(int doc) throws IOException {
            moveTo(doc);
            return Double.compare(bottom, key);
        }

        @Override
        public int compareTop(int doc) throws IOException {
            moveTo(doc);
            return Double.compare(top, key);
        }

        @Override
        public void copy(int slot, int doc) throws IOException {
            moveTo(doc);
            slots[slot] = key;
        }
    }

    private final class Texts extends Keys<BytesRef> {
        private final BytesRef[] slots;
        private final BytesRefBuilder key = new BytesRefBuilder();
        private BytesRef bottom = new BytesRef();
        private @Nullable BytesRef top;

        Texts(int size) {
            this.slots = new BytesRef[size];
        }

        @Override
        void read(SegmentScript values, int doc) {
            key.copyChars(values.value(
                    doc, (text, _) -> (String) Objects.requireNonNull(text, "a key to sort by cannot be null")));
        }

        @Override
        public int compare(int slot, int other) {
            return slots[slot].compareTo(slots[other]);
        }

        @Override
        public void setTopValue(@Nullable BytesRef value) {
            top = value;
        }

        @Override
        public BytesRef value(int slot) {
            return slots[slot];
        }

        @Override
        public void setBottom(int slot) {
            bottom = slots[slot];
        }

        @Override
        public int compareBottom(int doc) throws IOException {
            moveTo(doc);
            return bottom.compareTo(key.get());
        }

        @Override
        public int compareTop(int doc) throws IOException {
            moveTo(doc);
            return top == null ? -1 : top.compareTo(key.get());
        }

        @Override
        public void copy(int slot, int doc) throws IOException {
            moveTo(doc);
            slots[slot] = key.toBytesRef();
        }
    }
}
