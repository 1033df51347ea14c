package io.sluice.search.lucene;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.common.Json;
import io.sluice.search.message.Hit;
import io.sluice.search.syntax.Scalars;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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
    private final List<SortColumn> sort;
    private final List<@Nullable Object> values = new ArrayList<>();

    /** Positive if the last of the values had to be rounded to one that sorts later, negative if earlier. */
    private int rounding;

    /** From a scroll's last hit. */
    PageEnd(List<SortColumn> sort, Hit last) {
        this.sort = sort;
        for (int i = 0; i < sort.size() && isExact(); i++) {
            // A float's shortest text would be another number to a column of doubles.
            Object given = last.sortValues().get(i) instanceof Float single
                    ? (Object) single.doubleValue()
                    : last.sortValues().get(i);
            add(Json.MAPPER.valueToTree(given));
            if (given instanceof Number number) noteRounding(number);
        }
    }

    /** From {@code search_after}. A fraction's text does not say how precise it was, so only whole numbers count as rounded. */
    PageEnd(List<SortColumn> sort, List<JsonNode> given) {
        this.sort = sort;
        for (int i = 0; i < sort.size() && isExact(); i++) {
            JsonNode value = given.get(i);
            add(value);
            boolean fractional = value.isFloatingPointNumber() || value.asText().endsWith("Infinity");
            if (fractional && lastShown() instanceof Long) noteRounding(SortColumn.number(value));
        }
    }

    private void add(JsonNode given) {
        values.add(sort.get(values.size()).parse(given));
    }

    private @Nullable Object lastShown() {
        return sort.get(values.size() - 1).show(values.getLast());
    }

    private void noteRounding(Number given) {
        if (lastShown() instanceof Number held) rounding = direction(values.size() - 1) * Scalars.compare(held, given);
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
