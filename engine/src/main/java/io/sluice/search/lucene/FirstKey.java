package io.sluice.search.lucene;

import io.sluice.search.column.PackedNumbers;
import io.sluice.search.column.SegmentColumns;
import io.sluice.search.match.NumberRange;
import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.search.FieldComparatorSource;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedNumericSelector;
import org.apache.lucene.search.SortedNumericSortField;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/** A sort's first value, as keys of which the lowest comes first. One thread uses it. */
interface FirstKey {
    /** An order of one's own, which may have keys. */
    abstract class Source extends FieldComparatorSource {
        abstract @Nullable FirstKey firstKey(ShardScanner first);
    }

    /** Null unless it is the best score first, a number that is picked from a document's values, or that of a {@link Source}. */
    static @Nullable FirstKey of(SortField field, ShardGroup group) {
        if (field.equals(SortField.FIELD_SCORE)) return new Score();
        if (field.getComparatorSource() instanceof Source own) return own.firstKey(group.shards.getFirst());
        return field instanceof SortedNumericSortField by && by.getMissingValue() instanceof Long missing
                ? new Value(by, missing, group.shards.getFirst().columns)
                : null;
    }

    /** If so, nothing can skip a match without working it out. */
    default boolean isComputed() {
        return false;
    }

    /** A later key, which the documents that have this one will stay ahead of for a good while. */
    default long withMargin(long key) {
        return key;
    }

    /** That of a sort value, as Lucene has it. */
    long of(Object value);

    void open(LeafReaderContext segment) throws IOException;

    /** The documents are ascending, and later than the last. */
    void read(int[] docs, float @Nullable [] scores, int size, long[] keys) throws IOException;

    final class Score implements FirstKey {
        /** Scores drift by about a hundredth of this in a minute. */
        private static final float MARGIN = 0.995f;
        /** Below this, nothing bounds their rounding. */
        private static final float LEAST_WITH_A_MARGIN = 1e-30f;

        @Override
        public long withMargin(long key) {
            float score = scoreOf(key);
            return score >= LEAST_WITH_A_MARGIN && score < Float.MAX_VALUE ? keyOf(score * MARGIN) : Long.MAX_VALUE;
        }

        @Override
        public long of(Object value) {
            return keyOf((Float) value);
        }

        static float scoreOf(long key) {
            return NumericUtils.sortableIntToFloat((int) ~key);
        }

        private static long keyOf(float score) {
            return ~NumericUtils.floatToSortableInt(score);
        }

        @Override
        public void open(LeafReaderContext segment) {}

        @Override
        public void read(int[] docs, float @Nullable [] scores, int size, long[] keys) {
            for (int i = 0; i < size; i++) keys[i] = keyOf(scores == null ? 0 : scores[i]);
        }
    }

    final class Value implements FirstKey {
        private final SortedNumericSortField by;
        private final long missing;
        private final long flip;
        private final SegmentColumns columns;
        private @Nullable LeafReader segment;
        private @Nullable PackedNumbers column;
        private @Nullable NumericDocValues file;

        private Value(SortedNumericSortField by, long missing, SegmentColumns columns) {
            this.by = by;
            this.missing = missing;
            this.flip = by.getReverse() ? -1 : 0;
            this.columns = columns;
        }

        @Override
        public long of(Object value) {
            return (Long) value ^ flip;
        }

        long valueOf(long key) {
            return key ^ flip;
        }

        @Override
        public void open(LeafReaderContext next) {
            segment = next.reader();
            column = null;
            file = null;
        }

        @Override
        public void read(int[] docs, float @Nullable [] scores, int size, long[] keys) throws IOException {
            LeafReader reader = Objects.requireNonNull(segment);
            if (column == null) column = columns.numbers(reader, by.getField(), size);
            if (column != null) {
                read(column, docs, size, keys);
                return;
            }
            if (file == null)
                file = SortedNumericSelector.wrap(
                        DocValues.getSortedNumeric(reader, by.getField()), by.getSelector(), SortField.Type.LONG);
            for (int i = 0; i < size; i++) keys[i] = (file.advanceExact(docs[i]) ? file.longValue() : missing) ^ flip;
        }

        /** The values with these keys, both included. Null if a document without a value has one of them. */
        @Nullable
        NumberRange between(long first, long last) {
            if (first <= (missing ^ flip) && (missing ^ flip) <= last) return null;
            return flip == 0
                    ? new NumberRange(by.getField(), first, last)
                    : new NumberRange(by.getField(), ~last, ~first);
        }

        /** The codes are read first, so that their cache misses overlap. */
        private void read(PackedNumbers packed, int[] docs, int size, long[] keys) {
            packed.codesOf(docs, size, keys);
            for (int i = 0; i < size; i++)
                keys[i] = (keys[i] == PackedNumbers.NO_CODE ? missing : packed.docValue(keys[i])) ^ flip;
        }
    }
}
