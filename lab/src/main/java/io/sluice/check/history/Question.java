package io.sluice.check.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;

/**
 * What a shopper asks: a filter, an order and some facets. Each part is here twice, as the cluster is asked it and as a
 * plain function of a listing.
 *
 * @param pivot from 0 to 2, the filter's argument. There are few, so that questions repeat and meet caches.
 */
public record Question(Filter filter, int pivot, Order order, boolean descending, int size, List<Facet> facets) {
    public static final int PIVOTS = 3;

    public enum Filter {
        ALL,
        CHEAP,
        RECENT,
        IN_STOCK,
        STOCK,
        COLOUR,
        LAMP,
        CHEAP_LAMP_IN_STOCK;

        public boolean matches(Listing listing, int pivot) {
            return switch (this) {
                case ALL -> true;
                case CHEAP -> listing.cents() <= 1500 * (pivot + 1);
                case RECENT -> listing.listedMillis() > Listing.dayMillis(100 * pivot);
                case IN_STOCK -> listing.inStock();
                case STOCK -> listing.stock() == pivot;
                case COLOUR -> listing.colour() == pivot;
                case LAMP -> listing.isLamp();
                case CHEAP_LAMP_IN_STOCK -> CHEAP.matches(listing, pivot) && listing.isLamp() && listing.inStock();
            };
        }

        String query(int pivot) {
            return switch (this) {
                case ALL -> "{'match_all': {}}";
                case CHEAP -> "{'range': {'price': {'lte': " + 15 * (pivot + 1) + "}}}";
                case RECENT -> "{'range': {'listed': {'gt': " + Listing.dayMillis(100 * pivot) + "}}}";
                case IN_STOCK -> "{'term': {'in_stock': true}}";
                case STOCK -> "{'term': {'stock.count': " + pivot + "}}";
                case COLOUR -> "{'bool': {'filter': {'term': {'colour': 'c" + pivot + "'}}}}";
                case LAMP -> "{'match': {'title': 'lamp'}}";
                case CHEAP_LAMP_IN_STOCK ->
                    "{'bool': {'must': %s, 'filter': [%s, %s]}}"
                            .formatted(LAMP.query(pivot), CHEAP.query(pivot), IN_STOCK.query(pivot));
            };
        }
    }

    public enum Order {
        PRICE("price", 100),
        LISTED("listed", 1),
        RATING("rating", 4),
        STOCK("stock.count", 1),
        IN_STOCK("in_stock", 1),
        /** By a function score that is the weight. */
        SCORE("_score", 1);

        private final String field;
        private final int scale;

        Order(String field, int scale) {
            this.field = field;
            this.scale = scale;
        }

        public long key(Listing listing) {
            return switch (this) {
                case PRICE -> listing.cents();
                case LISTED -> listing.listedMillis();
                case RATING -> listing.ratingQuarters();
                case STOCK -> listing.stock();
                case IN_STOCK -> listing.inStock() ? 1 : 0;
                case SCORE -> listing.weight();
            };
        }

        public long key(JsonNode hit) {
            return Math.round(hit.at(hit.has("sort") ? "/sort/0" : "/_score").asDouble() * scale);
        }
    }

    public enum Facet {
        COLOURS("{'terms': {'field': 'colour'}}"),
        IN_STOCK("{'terms': {'field': 'in_stock'}}"),
        STOCKS("{'terms': {'field': 'stock.count', 'size': 20}}"),
        PRICE_STEPS("{'histogram': {'field': 'price', 'interval': 10}}"),
        PRICE_RANGES("{'range': {'field': 'price', 'ranges': [{'key': '0', 'to': 20}, {'key': '1', 'from': 20}]}}"),
        STOCK_BY_COLOUR("{'terms': {'field': 'colour'}, 'aggs': {'stock': {'sum': {'field': 'stock.count'}}}}"),
        WEIGHT("{'stats': {'field': 'weight'}}");

        private final String aggregation;

        Facet(String aggregation) {
            this.aggregation = aggregation;
        }

        /** Adds a listing to the counts. */
        public void count(Listing listing, Map<String, Long> counts) {
            switch (this) {
                case COLOURS -> add(counts, "c" + listing.colour(), 1);
                case IN_STOCK -> add(counts, listing.inStock() ? 1 : 0, 1);
                case STOCKS -> add(counts, listing.stock(), 1);
                case PRICE_STEPS -> add(counts, listing.cents() / 1000 * 10, 1);
                case PRICE_RANGES -> add(counts, listing.cents() < 2000 ? 0 : 1, 1);
                case STOCK_BY_COLOUR -> add(counts, "c" + listing.colour(), listing.stock());
                case WEIGHT -> add(counts, "sum", listing.weight());
            }
        }

        /** Adds what an answer says to the counts. */
        public void read(JsonNode aggregations, Map<String, Long> counts) {
            JsonNode answer = aggregations.path(name());
            add(counts, "sum", answer.path("sum").asLong());
            for (JsonNode bucket : answer.path("buckets")) {
                JsonNode key = bucket.path("key");
                add(
                        counts,
                        key.isNumber() ? key.asLong() : key.asText(),
                        bucket.at(this == STOCK_BY_COLOUR ? "/stock/value" : "/doc_count")
                                .asLong());
            }
        }

        private void add(Map<String, Long> counts, Object key, long amount) {
            if (amount != 0) counts.merge(name() + " " + key, amount, Long::sum);
        }
    }

    public ObjectNode toBody() {
        String query = filter.query(pivot);
        if (order == Order.SCORE)
            query =
                    "{'function_score': {'query': %s, 'field_value_factor': {'field': 'weight'}, 'boost_mode': 'replace'}}"
                            .formatted(query);
        ObjectNode body = parse("{'query': %s, 'sort': [{'%s': '%s'}], 'size': %d, '_source': ['stamp']}"
                .formatted(query, order.field, descending ? "desc" : "asc", size));
        for (Facet facet : facets) body.withObject("/aggs").set(facet.name(), parse(facet.aggregation));
        return body;
    }

    private static ObjectNode parse(String singleQuoted) {
        return (ObjectNode) Json.parse(singleQuoted.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }
}
