package io.sluice.compare;

import static io.sluice.compare.Dice.object;
import static io.sluice.compare.RandomCatalog.NUMBERS;
import static io.sluice.compare.RandomCatalog.SORTABLE;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;

/**
 * Random search bodies whose answers have no ties, so that two right engines must agree. They leave out two things that
 * OpenSearch 3.5 gets wrong: a sort by a scaled float, which the price may be, and a nested min of an unmapped field.
 */
final class RandomSearches {
    private static final int ALL = 1000;

    private final Dice dice;
    private final RandomQueries queries;

    RandomSearches(Dice dice) {
        this.dice = dice;
        this.queries = new RandomQueries(dice);
    }

    /** Every match with its score. */
    ObjectNode scored() {
        return object("query", queries.query(2), "size", ALL, "_source", false, "sort", "n", "track_scores", true);
    }

    /** A page in an order that does not depend on scores. */
    ObjectNode sorted() {
        List<Object> keys = new ArrayList<>(dice.some(0, 2, () -> dice.among(SORTABLE)).stream()
                .distinct()
                .filter(field -> !field.equals("price"))
                .map(this::sortKey)
                .toList());
        keys.add(object("n", dice.pick("asc", "desc")));
        return object(
                "query",
                filter(),
                "sort",
                keys,
                "size",
                dice.between(1, 12),
                "from",
                dice.maybe(3),
                "post_filter",
                dice.maybe(queries.termLevel()),
                "version",
                dice.maybe(true),
                "track_total_hits",
                dice.maybe(true, false),
                "collapse",
                dice.oneIn(10) ? object("field", "seller.name") : null,
                "docvalue_fields",
                dice.maybe(List.of(dice.among(SORTABLE))),
                "_source",
                dice.maybe(false, List.of("title", "seller.*"), object("excludes", List.of("b*"))));
    }

    ObjectNode aggregated() {
        return object(
                "query", filter(), "size", 0, "aggs", object("a", aggregation(2), "b", dice.maybe(aggregation(1))));
    }

    private ObjectNode filter() {
        return dice.oneIn(2) ? null : queries.termLevel();
    }

    private ObjectNode sortKey(String field) {
        Object missing = NUMBERS.contains(field) ? dice.maybe("_first", 3) : dice.maybe("_first", "_last");
        return object(
                field, object("order", dice.pick("asc", "desc"), "missing", missing, "mode", dice.maybe("min", "max")));
    }

    private ObjectNode aggregation(int depth) {
        String number = dice.among(NUMBERS);
        String any = dice.among(SORTABLE);
        if (depth == 0 || dice.oneIn(4)) {
            if (dice.oneIn(4)) return object(dice.pick("value_count", "cardinality"), object("field", any));
            if (dice.oneIn(5)) return object(dice.pick("min", "max"), object("field", dice.pick("listed", "active")));
            return object(
                    dice.pick("min", "max", "sum", "avg", "stats"), object("field", number, "missing", dice.maybe(2)));
        }
        ObjectNode buckets = switch (dice.between(0, 8)) {
            case 0, 1, 2 ->
                object(
                        "terms",
                        object(
                                "field",
                                any,
                                "size",
                                dice.maybe(3),
                                "shard_size",
                                ALL,
                                "min_doc_count",
                                dice.maybe(2),
                                "missing",
                                NUMBERS.contains(any) ? dice.maybe(4) : null,
                                "order",
                                dice.maybe(object("_key", "desc"), object("_key", "asc"))));
            case 3 ->
                object(
                        "range",
                        object(
                                "field",
                                number,
                                "keyed",
                                dice.maybe(true),
                                "ranges",
                                List.of(
                                        // Documents have this value, and a float holds it exactly. OpenSearch rounds
                                        // other bounds only at times.
                                        object("to", 8.25),
                                        object("from", 8.25, "to", 10, "key", dice.maybe("middle")),
                                        object("from", 7))));
            case 4 ->
                object(
                        "date_range",
                        object(
                                "field",
                                "listed",
                                "format",
                                dice.maybe("yyyy-MM-dd"),
                                "ranges",
                                List.of(object("to", "2026-02-01"), object("from", "2026-01-05||+1M/d"))));
            case 5 ->
                object(
                        "histogram",
                        object(
                                "field",
                                number,
                                "interval",
                                dice.pick(5, 7.5),
                                "offset",
                                dice.maybe(1),
                                "min_doc_count",
                                dice.maybe(1),
                                "keyed",
                                dice.maybe(true),
                                "extended_bounds",
                                dice.maybe(object("min", -10, "max", 40))));
            case 6 -> object("filter", queries.termLevel());
            case 7 ->
                object(
                        "filters",
                        object(
                                "filters",
                                object("x", queries.termLevel(), "y", queries.termLevel()),
                                "other_bucket",
                                dice.maybe(true)));
            default -> object("missing", object("field", any));
        };
        return dice.oneIn(2) ? buckets : buckets.set("aggs", object("inner", aggregation(depth - 1)));
    }
}
