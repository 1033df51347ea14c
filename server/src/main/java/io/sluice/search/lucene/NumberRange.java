package io.sluice.search.lucene;

import io.sluice.search.aggregation.SegmentColumns;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.search.IndexOrDocValuesQuery;
import org.apache.lucene.search.PointRangeQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** A filter that can be checked against one of the {@link SegmentColumns}. Both ends are included. */
record NumberRange(String field, long least, long most) {
    /** Null for any other kind of filter. */
    static @Nullable NumberRange of(Query filter) {
        if (!(filter instanceof IndexOrDocValuesQuery either && either.getIndexQuery() instanceof PointRangeQuery range)
                || range.getBytesPerDim() != Long.BYTES) return null;
        return new NumberRange(
                range.getField(),
                Math.max(SegmentColumns.NO_NUMBER + 1, LongPoint.decodeDimension(range.getLowerPoint(), 0)),
                LongPoint.decodeDimension(range.getUpperPoint(), 0));
    }

    /** 1 if it holds the value, or else 0. Values come in no order, so a branch could not be predicted. */
    int count(long value) {
        return (least <= value ? 1 : 0) & (value <= most ? 1 : 0);
    }
}
