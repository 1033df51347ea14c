package io.sluice.search.match;

import io.sluice.index.reader.LiveSegment;
import io.sluice.search.column.PackedNumbers;
import io.sluice.search.column.SegmentColumns;
import java.io.IOException;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.search.IndexOrDocValuesQuery;
import org.apache.lucene.search.PointRangeQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.Bits;
import org.jspecify.annotations.Nullable;

/** A filter that can be checked against one of the {@link SegmentColumns}. Both ends are included. */
public record NumberRange(String field, long least, long most) {
    /** Null for any other kind of filter. */
    public static @Nullable NumberRange of(Query filter) {
        if (!(filter instanceof IndexOrDocValuesQuery either && either.getIndexQuery() instanceof PointRangeQuery range)
                || range.getBytesPerDim() != Long.BYTES) return null;
        return new NumberRange(
                range.getField(),
                LongPoint.decodeDimension(range.getLowerPoint(), 0),
                LongPoint.decodeDimension(range.getUpperPoint(), 0));
    }

    /** Null if the caller must check its {@code wanted} documents against the files. */
    public PackedNumbers.@Nullable Within inMemory(LeafReader segment, SegmentColumns columns, int wanted)
            throws IOException {
        PackedNumbers column = columns.numbers(segment, field, wanted);
        return column == null ? null : column.within(least, most);
    }

    /** A bit for each document in it, if that is in memory. */
    @Nullable
    Bits listed(LeafReader segment, SegmentColumns columns) throws IOException {
        PackedNumbers column = columns.numbers(segment, field, 0);
        return column == null ? null : column.listed(least, most);
    }

    /** Whether the segment's bounds alone show that all its documents match. */
    public boolean covers(LeafReader segment) throws IOException {
        // An amended field's bounds cost more to find than those it was written with, which nearly always decide.
        return (!(segment instanceof LiveSegment live) || covers(live.core().getPointValues(field), segment))
                && covers(segment.getPointValues(field), segment);
    }

    private boolean covers(@Nullable PointValues points, LeafReader segment) throws IOException {
        return points != null
                && points.getDocCount() == segment.maxDoc()
                && least <= LongPoint.decodeDimension(points.getMinPackedValue(), 0)
                && most >= LongPoint.decodeDimension(points.getMaxPackedValue(), 0);
    }
}
