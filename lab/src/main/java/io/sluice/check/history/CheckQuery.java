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
 * @param countLimit how far matches are counted
 */
public record CheckQuery(
        Filter filter, int pivot, Order order, boolean descending, Page page, int countLimit, List<Facet> facets) {
    public static final int PIVOTS = 3;

    /** A collapsed one shows only the first hit of each colour. */
    public record Page(int from, int size, boolean collapsed) {}

    public enum Filter {
        ALL,
        CHEAP,
        RECENT,
        IN_STOCK,
        STOCK,
        COLOUR,
        LAMP,
        CHEAP_LAMP_IN_STOCK,
        CHEAP_LAMP,
        DEAR_LAMP,
        OTHER_COLOURS,
        EITHER_WORD,
        BOTH_WORDS,
        OPTIONAL_WORDS,
        PHRASE,
        PREFIX;

        public boolean matches(CheckListing listing, int pivot) {
            return switch (this) {
                case ALL -> true;
                case CHEAP -> listing.cents() <= 1500 * (pivot + 1);
                case RECENT -> listing.listedMillis() > CheckListing.dayMillis(100 * pivot);
                case IN_STOCK -> listing.inStock();
                case STOCK -> listing.stock() == pivot;
                case COLOUR -> listing.colour() == pivot;
                case LAMP, OPTIONAL_WORDS -> listing.says("lamp");
                case CHEAP_LAMP_IN_STOCK -> CHEAP_LAMP.matches(listing, pivot) && listing.inStock();
                case CHEAP_LAMP -> listing.says("lamp") && CHEAP.matches(listing, pivot);
                case DEAR_LAMP -> listing.says("lamp") && !CHEAP.matches(listing, pivot);
                case OTHER_COLOURS -> listing.colour() != pivot;
                case EITHER_WORD -> listing.says("brass") || listing.says("oak");
                case BOTH_WORDS -> listing.says("brass") && listing.says("lamp");
                case PHRASE -> listing.says("brass lamp");
                case PREFIX -> listing.says("lamp") || listing.says("lace");
            };
        }

        String query(int pivot) {
            return switch (this) {
                case ALL -> "{'match_all': {}}";
                case CHEAP -> "{'range': {'price': {'lte': " + 15 * (pivot + 1) + "}}}";
                case RECENT -> "{'range': {'listed': {'gt': " + CheckListing.dayMillis(100 * pivot) + "}}}";
                case IN_STOCK -> "{'term': {'in_stock': true}}";
                case STOCK -> "{'term': {'stock.count': " + pivot + "}}";
                case COLOUR -> "{'bool': {'filter': {'term': {'colour': 'c" + pivot + "'}}}}";
                case LAMP -> "{'match': {'title': 'lamp'}}";
                case CHEAP_LAMP_IN_STOCK ->
                    "{'bool': {'must': %s, 'filter': [%s, %s]}}"
                            .formatted(LAMP.query(pivot), CHEAP.query(pivot), IN_STOCK.query(pivot));
                case CHEAP_LAMP ->
                    "{'bool': {'must': %s, 'filter': %s}}".formatted(LAMP.query(pivot), CHEAP.query(pivot));
                case DEAR_LAMP ->
                    "{'bool': {'must': %s, 'must_not': %s}}".formatted(LAMP.query(pivot), CHEAP.query(pivot));
                case OTHER_COLOURS -> "{'bool': {'must_not': %s}}".formatted(COLOUR.query(pivot));
                case EITHER_WORD -> "{'match': {'title': 'brass oak'}}";
                case BOTH_WORDS -> "{'match': {'title': {'query': 'brass lamp', 'operator': 'and'}}}";
                case OPTIONAL_WORDS ->
                    "{'bool': {'must': %s, 'should': [%s, %s]}}"
                            .formatted(LAMP.query(pivot), EITHER_WORD.query(pivot), IN_STOCK.query(pivot));
                case PHRASE -> "{'match_phrase': {'title': 'brass lamp'}}";
                case PREFIX -> "{'prefix': {'title': 'la'}}";
            };
        }
    }

    public enum Order {
        PRICE("price", 100),
        LISTED("listed", 1),
        RATING("rating", 4),
        STOCK("stock.count", 1),
        IN_STOCK("in_stock", 1),
        COLOUR_THEN_PRICE("colour", 1),
        STOCK_THEN_PRICE("stock.count", 1),
        /** By a function score that is the weight. */
        SCORE("_score", 1);

        private final String field;
        private final int scale;

        Order(String field, int scale) {
            this.field = field;
            this.scale = scale;
        }

        public long key(CheckListing listing) {
            return switch (this) {
                case PRICE -> listing.cents();
                case LISTED -> listing.listedMillis();
                case RATING -> listing.ratingQuarters();
                case STOCK -> listing.stock();
                case IN_STOCK -> listing.inStock() ? 1 : 0;
                case COLOUR_THEN_PRICE -> thenPrice(listing.colour(), listing.cents());
                case STOCK_THEN_PRICE -> thenPrice(listing.stock(), listing.cents());
                case SCORE -> listing.weight();
            };
        }

        public long key(JsonNode hit) {
            JsonNode first = hit.at(hit.has("sort") ? "/sort/0" : "/_score");
            long key = this == COLOUR_THEN_PRICE
                    ? Long.parseLong(first.asText().substring(1))
                    : Math.round(first.asDouble() * scale);
            return breaksTiesByPrice()
                    ? thenPrice(key, Math.round(hit.at("/sort/1").asDouble() * PRICE.scale))
                    : key;
        }

        private boolean breaksTiesByPrice() {
            return this == COLOUR_THEN_PRICE || this == STOCK_THEN_PRICE;
        }

        private static long thenPrice(long first, long cents) {
            return first * (CheckListing.MOST_CENTS + 1) + cents;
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
        public void count(CheckListing listing, Map<String, Long> counts) {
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
        ObjectNode body = parse("{'query': %s, 'from': %d, 'size': %d, 'track_total_hits': %d, '_source': ['stamp']}"
                .formatted(query, page.from, page.size, countLimit));
        String direction = descending ? "desc" : "asc";
        body.withArray("/sort").addObject().put(order.field, direction);
        if (order.breaksTiesByPrice()) body.withArray("/sort").addObject().put("price", direction);
        if (page.collapsed) body.withObject("/collapse").put("field", "colour");
        for (Facet facet : facets) body.withObject("/aggs").set(facet.name(), parse(facet.aggregation));
        return body;
    }

    /** Its filter's matches by relevance, times the weight or the price if it is ordered by one. */
    public ObjectNode toRankingBody(int size) {
        String query = filter.query(pivot);
        if (order == Order.SCORE || order == Order.PRICE)
            query = "{'function_score': {'query': %s, 'field_value_factor': {'field': '%s'}}}"
                    .formatted(query, order == Order.SCORE ? "weight" : "price");
        return parse("{'query': %s, 'size': %d, 'track_total_hits': %d, '_source': ['stamp']}"
                .formatted(query, size, countLimit));
    }

    private static ObjectNode parse(String singleQuoted) {
        return (ObjectNode) Json.parse(singleQuoted.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }
}
