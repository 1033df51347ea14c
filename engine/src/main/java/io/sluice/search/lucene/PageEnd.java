package io.sluice.search.lucene;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.Json;
import io.sluice.search.hit.Hit;
import io.sluice.search.syntax.Scalars;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Collector;
import org.apache.lucene.search.FieldComparator;
import org.apache.lucene.search.FilterCollector;
import org.apache.lucene.search.FilterLeafCollector;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.LeafFieldComparator;
import org.apache.lucene.search.Pruning;
import org.apache.lucene.search.Scorable;
import org.jspecify.annotations.Nullable;

/**
 * The sort values at which the previous page ended, as one index holds them. That page's last hit may be from an index with another
 * type of number, and so have a value that this one cannot hold, as a {@code long} cannot hold 9.5. The keys after it then decide
 * nothing.
 */
final class PageEnd {
    private static final Pattern WHOLE = Pattern.compile("-?\\d{1,20}");
    private static final Pattern FRACTIONAL = Pattern.compile("-?(Infinity|\\d+(\\.\\d+)?([eE][-+]?\\d+)?)");

    private final List<SortColumn> sort;
    private final List<@Nullable Object> values = new ArrayList<>();

    /** Positive if the last of the values had to be rounded to one that sorts later, negative if earlier. */
    private int rounding;

    /** From a scroll's last hit, which no client has rounded. */
    PageEnd(List<SortColumn> sort, Hit last) {
        this(
                sort,
                last.sortValues().stream()
                        .<JsonNode>map(Json.MAPPER::valueToTree)
                        .toList(),
                true,
                PageEnd::number);
    }

    /**
     * From {@code search_after}.
     *
     * @param literal whether a number stands for itself. If not, it stands for what this index would have made of it, as a price with
     *     too many digits for a {@code float} does
     */
    PageEnd(List<SortColumn> sort, List<JsonNode> given, boolean literal) {
        this(sort, given, literal, PageEnd::clientsNumber);
    }

    private PageEnd(
            List<SortColumn> sort, List<JsonNode> given, boolean literal, Function<String, @Nullable Number> reader) {
        this.sort = sort;
        for (int i = 0; i < sort.size() && isExact(); i++) {
            SortColumn column = sort.get(i);
            JsonNode value = given.get(i);
            Function<Number, Object> nearest = column.nearest();
            Number number = nearest == null ? null : reader.apply(value.asText());
            if (nearest == null || number == null || !(literal || dropsFraction(column, value))) {
                values.add(column.parse(value));
            } else {
                Object held = nearest.apply(number);
                values.add(held);
                rounding = direction(i) * Scalars.compare(column.shown().apply(held), number);
            }
        }
    }

    private static boolean dropsFraction(SortColumn column, JsonNode value) {
        return value.doubleValue() != Math.rint(value.doubleValue())
                && column.show(column.parse(value)) instanceof Long;
    }

    private static @Nullable Number clientsNumber(String text) {
        Number number = number(text);
        return number == null ? null : RoundedExtremes.meant(number, text);
    }

    /** Some clients keep sort values as strings. */
    private static @Nullable Number number(String text) {
        if (WHOLE.matcher(text).matches()) return new BigInteger(text);
        return FRACTIONAL.matcher(text).matches() ? Double.valueOf(text) : null;
    }

    private int direction(int key) {
        return sort.get(key).field().getReverse() ? -1 : 1;
    }

    /** If so, there is a value for every key, and Lucene's collector can page by them. */
    boolean isExact() {
        return rounding == 0;
    }

    @Nullable
    Object[] values() {
        return values.toArray();
    }

    /** Shows a collector that does not page by itself only the documents that sort later. */
    Collector onlyLater(Collector collector) {
        List<FieldComparator<@Nullable Object>> comparators = new ArrayList<>();
        for (int i = 0; i < values.size(); i++) {
            @SuppressWarnings("unchecked")
            var comparator =
                    (FieldComparator<@Nullable Object>) sort.get(i).field().getComparator(1, Pruning.NONE);
            comparator.setTopValue(values.get(i));
            comparators.add(comparator);
        }
        return new FilterCollector(collector) {
            @Override
            public LeafCollector getLeafCollector(LeafReaderContext segment) throws IOException {
                List<LeafFieldComparator> keys = new ArrayList<>();
                for (var comparator : comparators) keys.add(comparator.getLeafComparator(segment));
                return new Later(super.getLeafCollector(segment), keys);
            }
        };
    }

    private final class Later extends FilterLeafCollector {
        private final List<LeafFieldComparator> keys;

        Later(LeafCollector collector, List<LeafFieldComparator> keys) {
            super(collector);
            this.keys = keys;
        }

        @Override
        public void setScorer(Scorable scorer) throws IOException {
            for (LeafFieldComparator key : keys) key.setScorer(scorer);
            super.setScorer(scorer);
        }

        @Override
        public void collect(int doc) throws IOException {
            int order = 0;
            for (int i = 0; i < keys.size() && order == 0; i++)
                order = -direction(i) * Integer.signum(keys.get(i).compareTop(doc));
            if ((order == 0 ? rounding : order) > 0) super.collect(doc);
        }
    }
}
