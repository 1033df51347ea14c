package io.sluice.compare;

import static io.sluice.compare.Dice.clause;
import static io.sluice.compare.Dice.object;
import static io.sluice.compare.Dice.on;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Things to rent, with the types that need feature level 3, and searches by ranges, shapes, nearness, sets of terms and combined fields. */
record RandomRentals(Dice dice) {
    static final String MAPPINGS = """
            {"properties": {"n": {"type": "integer"},
              "title": {"type": "text", "fields": {"words": {"type": "token_count", "analyzer": "stop"}}},
              "about": {"type": "text"}, "note": {"type": "text"}, "typed": {"type": "search_as_you_type"},
              "plain": {"type": "match_only_text"}, "length": {"type": "token_count", "analyzer": "standard"},
              "tags": {"type": "keyword"}, "needed": {"type": "integer"}, "share": {"type": "float"},
              "listed": {"type": "date"}, "place": {"type": "geo_point"}, "area": {"type": "geo_shape"},
              "guests": {"type": "integer_range"}, "nights": {"type": "long_range"}, "price": {"type": "double_range"},
              "weight": {"type": "float_range"}, "open": {"type": "date_range"}, "net": {"type": "ip_range"},
              "offers": {"type": "nested", "properties": {"guests": {"type": "integer_range"}, "listed": {"type": "date"},
                "tags": {"type": "keyword"}, "needed": {"type": "integer"}, "area": {"type": "geo_shape"}}}}}""";

    private static final List<String> RANGES = List.of("guests", "nights", "price", "weight", "open", "net");
    private static final List<String> WORDS =
            List.of("the", "boat", "boats", "board", "bike", "tent", "van", "red", "old");

    ObjectNode rental(int n) {
        ObjectNode rental = object(
                "n", n,
                "title", words(1, 6),
                "about", upTo(2, () -> words(1, 12)),
                "note", dice.maybe(words(1, 3)),
                "typed", upTo(2, () -> words(1, 5)),
                "plain", upTo(2, () -> words(1, 5)),
                "tags", dice.some(0, 5, this::word),
                "offers", dice.some(0, 2, this::offer));
        Stream.concat(RANGES.stream(), Stream.of("length", "needed", "share", "listed", "place", "area"))
                .forEach(field -> rental.setAll(object(field, upTo(field.equals("area") ? 1 : 2, () -> value(field)))));
        return rental;
    }

    private ObjectNode offer() {
        return object(
                "guests", upTo(2, () -> value("guests")),
                "listed", upTo(1, () -> value("listed")),
                "tags", dice.some(0, 4, this::word),
                "needed", upTo(1, () -> value("needed")),
                "area", dice.maybe(shape()));
    }

    /** Mostly one value, since columns of single values have paths of their own. */
    private @Nullable Object upTo(int most, Supplier<Object> value) {
        return dice.oneIn(8) ? null : most > 1 && dice.oneIn(30) ? dice.some(2, 3, value) : value.get();
    }

    /** Numbers and dates change in place. A count of words must not, even if its text is a number. */
    ObjectNode change() {
        String field =
                dice.pick("needed", "needed", "share", "listed", "listed", "length", "place", dice.among(RANGES));
        // An object would be merged with the old one.
        return object(field, RANGES.contains(field) ? List.of(value(field)) : value(field));
    }

    private Object value(String field) {
        return switch (field) {
            case "length" -> dice.pick(words(1, 4), dice.between(2, 9));
            case "needed" -> dice.between(0, 4);
            case "share" -> dice.between(1, 8) / 2.0;
            case "listed" -> end("open", dice.between(0, 40));
            case "place" -> corner(dice.between(0, 40), dice.between(0, 40));
            case "area" -> shape();
            default -> span(field);
        };
    }

    private ObjectNode span(String field) {
        int first = dice.between(0, 30);
        return object(
                dice.pick("gte", "gte", "gt"),
                dice.oneIn(8) ? null : end(field, first),
                dice.pick("lte", "lte", "lt"),
                end(field, first + dice.between(2, 12)));
    }

    private Object end(String field, int step) {
        return switch (field) {
            case "price", "weight" -> (step - 10) * 0.3;
            case "open" -> 1_767_225_600_000L + step * 43_200_000L;
            case "net" -> "10.0.0." + step;
            default -> step - 10;
        };
    }

    /** Off the grid, so that no two shapes just touch. */
    private List<Double> corner(int east, int north) {
        return List.of(east / 10.0 + dice.between(1, 9_999) / 1e6, 40 + north / 10.0 + dice.between(1, 9_999) / 1e6);
    }

    private ObjectNode shape() {
        int east = dice.between(0, 30);
        int north = dice.between(0, 30);
        return switch (dice.between(0, 5)) {
            case 0 -> object("type", "point", "coordinates", corner(east, north));
            case 1 ->
                object("type", "linestring", "coordinates", List.of(corner(east, north), corner(north, east + 1)));
            default -> region(dice.between(1, 15));
        };
    }

    private ObjectNode region(int size) {
        int east = dice.between(0, 30);
        int north = dice.between(0, 30);
        List<Double> start = corner(east, north);
        List<List<Double>> ring = List.of(start, corner(east + size, north), corner(east, north + size), start);
        return dice.pick(
                object("type", "polygon", "coordinates", List.of(ring)),
                object("type", "envelope", "coordinates", List.of(ring.get(2), ring.get(1))));
    }

    private String word() {
        return WORDS.get(dice.between(0, dice.between(2, WORDS.size() - 1)));
    }

    private String words(int least, int most) {
        return String.join(" ", dice.some(least, most, this::word));
    }

    /** Ties between its scores may be broken by the last bit, so it is not for another engine. */
    ObjectNode search() {
        ObjectNode search = unscoredSearch();
        if (!dice.oneIn(3)) search.remove("sort");
        return search.put("size", dice.pick(0, 1, 5, 30))
                .setAll(object("track_total_hits", dice.maybe(true, false, 20)));
    }

    ObjectNode scoredSearch() {
        return unscoredSearch().put("track_scores", true);
    }

    ObjectNode unscoredSearch() {
        String number = dice.pick("title.words", "length", "needed");
        return object(
                "query",
                query(2),
                "post_filter",
                dice.oneIn(6) ? filter() : null,
                "size",
                30,
                "_source",
                false,
                "sort",
                dice.pick(List.of("n"), List.of(object(dice.pick("length", "title.words"), "desc"), "n")),
                "aggs",
                dice.maybe(object(
                        "counts", clause("terms", "field", number, "size", 50),
                        "kinds", clause("filters", "filters", dice.some(1, 3, this::filter)))));
    }

    private ObjectNode query(int depth) {
        if (depth == 0 || dice.oneIn(3)) return dice.pick(text(), text(), nearness(""), termsSet(""), filter());
        Supplier<ObjectNode> inner = () -> query(depth - 1);
        ObjectNode ofOffer =
                dice.pick(nearness("offers."), termsSet("offers."), range("offers.", "guests"), area("offers.area"));
        return switch (dice.between(0, 7)) {
            case 0 -> clause("nested", "path", "offers", "query", ofOffer, "score_mode", dice.maybe("max", "sum"));
            case 1 -> clause("dis_max", "queries", dice.some(2, 2, inner), "tie_breaker", dice.maybe(0.3));
            case 2 ->
                clause(
                        "function_score",
                        "query",
                        inner.get(),
                        "field_value_factor",
                        object("field", "n", "modifier", "ln2p"));
            default ->
                clause(
                        "bool",
                        "must",
                        dice.some(0, 1, inner),
                        "should",
                        dice.some(1, 2, () -> dice.pick(nearness(""), inner.get())),
                        "filter",
                        dice.some(0, 1, this::filter),
                        "must_not",
                        dice.oneIn(5) ? filter() : null,
                        "minimum_should_match",
                        dice.oneIn(8) ? 1 : null,
                        "boost",
                        dice.maybe(2.5));
        };
    }

    private ObjectNode text() {
        String typed = words(1, 3);
        typed = typed.substring(0, typed.length() - dice.between(0, 2));
        return switch (dice.between(0, 6)) {
            case 0 ->
                clause(
                        "multi_match",
                        "query",
                        typed,
                        "type",
                        "bool_prefix",
                        "fields",
                        List.of("typed", "typed._2gram", "typed._3gram"),
                        "operator",
                        dice.maybe("and"));
            case 1 ->
                on(
                        "match",
                        dice.pick("plain", "title", "typed._2gram"),
                        "query",
                        words(1, 3),
                        "operator",
                        dice.maybe("and"));
            case 2 ->
                clause("constant_score", "filter", clause("match_phrase_prefix", dice.pick("typed", "plain"), typed));
            case 3 ->
                clause("constant_score", "filter", clause("match_phrase", dice.pick("typed", "plain"), words(2, 3)));
            default ->
                clause(
                        "combined_fields",
                        "query",
                        words(1, 3),
                        "fields",
                        dice.pick(
                                List.of("title^3", "about"),
                                List.of("title^1.7", "about^1.1", "note"),
                                List.of("title^2", "about", "note^4"),
                                List.of("note")),
                        "operator",
                        dice.maybe("and"),
                        "boost",
                        dice.maybe(0.5));
        };
    }

    private ObjectNode nearness(String path) {
        boolean byPlace = path.isEmpty() && dice.oneIn(2);
        return clause(
                "distance_feature",
                "field",
                byPlace ? "place" : path + "listed",
                "origin",
                value(byPlace ? "place" : "listed"),
                "pivot",
                byPlace ? dice.pick("2km", "100km") : dice.pick("3h", "7d"),
                "boost",
                dice.maybe(0.25, 8));
    }

    private ObjectNode termsSet(String path) {
        ObjectNode script = object("source", "Math.min(params.num_terms, " + dice.between(1, 3) + ")");
        boolean byScript = dice.oneIn(4);
        return on(
                "terms_set",
                path + "tags",
                "terms",
                dice.some(1, dice.pick(4, 12), this::word).stream().distinct().toList(),
                "minimum_should_match_script",
                byScript ? script : null,
                "minimum_should_match_field",
                byScript ? null : path.isEmpty() ? dice.pick("needed", "needed", "length") : path + "needed");
    }

    private ObjectNode filter() {
        String field = dice.among(RANGES);
        return switch (dice.between(0, 8)) {
            case 0 -> clause("exists", "field", dice.pick(field, "area", "length", "typed", "plain"));
            case 1 -> clause("term", field, end(field, dice.between(0, 40)));
            case 2 -> on("range", dice.pick("length", "title.words"), dice.pick("gte", "lt"), dice.between(1, 4));
            case 3, 4 -> area("area");
            case 5 -> termsSet("");
            default -> range("", field);
        };
    }

    private ObjectNode range(String path, String field) {
        return clause(
                "range", path + field, span(field).put("relation", dice.pick("intersects", "within", "contains")));
    }

    private ObjectNode area(String field) {
        String relation = dice.pick("intersects", "within", "contains", "disjoint");
        return on(
                "geo_shape",
                field,
                "shape",
                region(relation.equals("contains") ? 1 : dice.between(5, 25)),
                "relation",
                relation);
    }
}
