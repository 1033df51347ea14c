package io.sluice.search.best;

import io.sluice.search.match.NumberRange;
import java.util.List;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedNumericSortField;
import org.jspecify.annotations.Nullable;

/**
 * A sort's first field, as keys of which the lowest comes first.
 *
 * @param tiesByDoc whether it is the only field, so that the lower document wins a tie
 * @param first no hit has a lower key
 * @param last no hit has a higher key
 * @param shown the key at which the previous page ended. Documents that have it may or may not have been shown
 * @param missing the key of a document without a value, or null if no such document matches
 */
public record ValueOrder(
        String field,
        boolean descending,
        boolean tiesByDoc,
        long first,
        long last,
        @Nullable Long shown,
        @Nullable Long missing) {

    /** Whether the sort begins with a number that is picked from a document's values, and needs no scores. */
    public static boolean takes(Sort sort) {
        return !sort.needsScores()
                && sort.getSort()[0] instanceof SortedNumericSortField by
                && by.getMissingValue() instanceof Long;
    }

    /** For a sort that it {@link #takes}. */
    public static ValueOrder of(Sort sort, @Nullable Object after, List<Query> filters) {
        SortField by = sort.getSort()[0];
        long missing = (Long) by.getMissingValue();
        long flip = by.getReverse() ? -1 : 0;
        Long shown = after instanceof Long value ? value ^ flip : null;
        long first = shown == null ? Long.MIN_VALUE : shown;
        long last = Long.MAX_VALUE;
        boolean required = false;
        for (Query filter : filters) {
            NumberRange range = NumberRange.of(filter);
            if (range == null || !range.field().equals(by.getField())) continue;
            first = Math.max(first, (by.getReverse() ? range.most() : range.least()) ^ flip);
            last = Math.min(last, (by.getReverse() ? range.least() : range.most()) ^ flip);
            required = true;
        }
        return new ValueOrder(
                by.getField(),
                by.getReverse(),
                sort.getSort().length == 1,
                first,
                last,
                shown,
                required ? null : missing ^ flip);
    }

    /** Whether every document with a key from first to last passes the filter. */
    public boolean implies(Query filter) {
        NumberRange range = NumberRange.of(filter);
        return range != null && range.field().equals(field);
    }

    /** It also turns a key back into its value. */
    long keyOf(long value) {
        return descending ? ~value : value;
    }

    long keyOf(byte[] point) {
        return keyOf(LongPoint.decodeDimension(point, 0));
    }
}
