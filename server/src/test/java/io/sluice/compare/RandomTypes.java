package io.sluice.compare;

import static io.sluice.compare.Dice.clause;
import static io.sluice.compare.Dice.object;
import static io.sluice.compare.Dice.on;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigInteger;
import java.util.List;
import java.util.stream.Stream;

/** A field of each type that has doc values, named after it, under each kind of aggregation, sort and filter. */
record RandomTypes(Dice dice) {
    private static final List<String> SMALL_NUMBERS =
            List.of("long", "integer", "short", "byte", "double", "float", "half_float", "scaled_float");
    private static final List<String> TYPES = Stream.concat(
                    SMALL_NUMBERS.stream(), Stream.of("unsigned_long", "date", "boolean", "ip", "keyword"))
            .toList();

    ObjectNode mappings() {
        ObjectNode fields = clause("vector", "type", "knn_vector", "dimension", 2);
        for (String type : TYPES)
            fields.set(type, object("type", type, "scaling_factor", type.equals("scaled_float") ? 10 : null));
        return object("properties", fields);
    }

    /** Columns with one value for each document have paths of their own, so only the fields given may have several or none. */
    ObjectNode document(String several, List<String> optional) {
        ObjectNode document = object("vector", vector());
        for (String type : TYPES) {
            if (!optional.contains(type) || !dice.oneIn(8))
                document.setAll(object(type, type.equals(several) ? dice.some(0, 3, () -> value(type)) : value(type)));
        }
        return document;
    }

    String field() {
        return dice.among(TYPES);
    }

    /** Most are to a value that no column has yet. */
    ObjectNode change() {
        String field = field();
        return object(field, value(field, dice.between(SMALL_NUMBERS.contains(field) ? -60 : 0, 63)));
    }

    ObjectNode search() {
        return object(
                "query",
                        dice.oneIn(6)
                                ? on("knn", "vector", "vector", vector(), "k", 30, "filter", dice.maybe(filter()))
                                : filter(),
                "post_filter", dice.maybe(filter()),
                "size", dice.pick(0, 5),
                "sort", dice.some(0, 2, () -> object(field(), dice.pick("asc", "desc"))),
                "aggs",
                        object(
                                "a",
                                aggregation(2),
                                "b",
                                dice.maybe(object("global", object(), "aggs", object("a", aggregation(1)))),
                                "c",
                                dice.maybe(composite())));
    }

    private List<Integer> vector() {
        return dice.some(2, 2, () -> dice.between(0, 999));
    }

    private Object value(String type) {
        return value(type, dice.between(0, 40));
    }

    private Object value(String type, int n) {
        return switch (type) {
            case "long", "integer", "short", "byte" -> n - 10;
            case "unsigned_long" -> BigInteger.valueOf(n).shiftLeft(dice.pick(0, 58));
            case "date" -> 1_767_225_600_000L + n * 50_000_000L;
            case "boolean" -> n % 2 == 0;
            case "ip" -> dice.pick("10.0.0.", "2001:db8::") + n;
            case "keyword" -> "k" + n;
            default -> (n - 10) * 0.37;
        };
    }

    private ObjectNode filter() {
        String field = field();
        return switch (dice.between(0, 5)) {
            case 0 -> clause("match_all");
            case 1 -> clause("exists", "field", field);
            case 2 -> clause("terms", field, dice.some(1, 9, () -> value(field)));
            case 3 ->
                clause(
                        "bool",
                        dice.pick("filter", "should"),
                        dice.some(1, 2, this::filter),
                        "must_not",
                        dice.some(0, 1, this::filter));
            default -> on("range", field, dice.pick("gt", "gte", "lt", "lte"), value(field));
        };
    }

    private ObjectNode composite() {
        return clause(
                "composite",
                "size",
                dice.pick(10, 500),
                "sources",
                Stream.of("x", "y")
                        .limit(dice.between(1, 2))
                        .map(name -> object(
                                name,
                                clause(
                                        "terms",
                                        "field",
                                        field(),
                                        "order",
                                        dice.maybe("desc"),
                                        "missing_bucket",
                                        dice.maybe(true))))
                        .toList());
    }

    private ObjectNode aggregation(int depth) {
        String number = dice.among(SMALL_NUMBERS);
        if (depth == 0 || dice.oneIn(3))
            return dice.pick(
                    clause(dice.pick("min", "max", "sum", "avg"), "field", number),
                    clause(dice.pick("stats", "extended_stats", "percentiles"), "field", number),
                    clause(dice.pick("value_count", "cardinality"), "field", field()),
                    clause("top_hits", "sort", field()));
        ObjectNode buckets = switch (dice.between(0, 7)) {
            case 0 -> clause("histogram", "field", number, "interval", 3);
            case 1 -> clause("date_histogram", "field", "date", "calendar_interval", dice.pick("day", "week"));
            case 2 ->
                clause(
                        "range",
                        "field",
                        number,
                        "ranges",
                        List.of(object("to", value(number)), object("from", value(number))));
            case 3 -> clause("filters", "filters", dice.some(1, 3, this::filter));
            case 4 -> clause("missing", "field", field());
            default -> clause("terms", "field", field());
        };
        return dice.oneIn(2) ? buckets : buckets.set("aggs", object("inner", aggregation(depth - 1)));
    }
}
