package io.sluice.compare;

import static io.sluice.compare.Dice.object;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;

/** Small listings, and searches of them with suggesters, likeness, names, rescoring, features, decay by distance and other similarities. */
final class RandomFinding {
    static final String MAPPINGS = """
            {"_source": {"excludes": ["cost"]}, "properties": {"cost": {"type": "integer"},
              "n": {"type": "integer"}, "price": {"type": "integer"}, "at": {"type": "date"}, "place": {"type": "geo_point"},
              "title": {"type": "text", "similarity": "flat", "fields": {
                "grams": {"type": "text", "analyzer": "grams"}, "back": {"type": "text", "analyzer": "back"}}},
              "about": {"type": "text"}, "note": {"type": "text", "similarity": "boolean", "fielddata": true}, "tags": {"type": "keyword"},
              "sales": {"type": "rank_feature"}, "delay": {"type": "rank_feature", "positive_score_impact": false},
              "clicks": {"type": "rank_features"}, "hint": {"type": "completion"},
              "offers": {"type": "nested", "properties": {"size": {"type": "integer"}, "label": {"type": "text", "similarity": "BM25"}}}}}""";

    private static final String ANALYSIS = """
            {"filter": {"three": {"type": "shingle", "max_shingle_size": 3}}, "analyzer": {
              "grams": {"tokenizer": "standard", "filter": ["lowercase", "three"]},
              "back": {"tokenizer": "standard", "filter": ["lowercase", "reverse"]}}}""";

    private static final List<String> WORDS = List.of(
            "shirt shirts skirt short shorts sport boots boats books black block blank leather feather weather table cable red"
                    .split(" "));

    private final Dice dice;

    RandomFinding(Dice dice) {
        this.dice = dice;
    }

    ObjectNode settings() {
        return object(
                "analysis",
                Dice.json(ANALYSIS),
                "similarity",
                object(
                        "default", dice.maybe(object("type", "BM25", "k1", dice.pick(0.5, 2), "b", dice.pick(0.25, 1))),
                        "flat", object("type", "BM25", "b", 0)));
    }

    ObjectNode listing(int n) {
        return object(
                "n",
                n,
                "cost",
                n,
                "price",
                dice.between(1, 200),
                "at",
                dice.between(1, 900) * 36_000_000L,
                "title",
                words(2, 6),
                "hint",
                object("input", words(1, 3), "weight", 37 * n % 101 * 9),
                "about",
                words(5, 20),
                "note",
                words(1, 4),
                "tags",
                dice.some(0, 2, this::word),
                "place",
                dice.maybe(dice.some(1, 2, this::place)),
                "sales",
                dice.maybe(dice.between(1, 500)),
                "delay",
                dice.between(1, 9),
                "clicks",
                dice.maybe(object("red", dice.between(1, 50), "boots", dice.maybe(2.5, 7))),
                "offers",
                dice.some(0, 3, () -> object("size", dice.between(1, 5), "label", words(1, 3))));
    }

    /** Of the first two, a price changes in place and a feature cannot. */
    ObjectNode change() {
        return dice.pick(
                object("price", dice.between(1, 200)),
                object("sales", dice.between(1, 500)),
                object("clicks", object("red", dice.between(1, 50))));
    }

    ObjectNode search() {
        return switch (dice.between(0, 10)) {
            case 0 ->
                object(
                        "suggest",
                        object(
                                "a",
                                object(
                                        "text",
                                        typed(),
                                        "term",
                                        speller("about").put("sort", dice.pick("score", "frequency")))));
            case 1, 2 ->
                object(
                        "query",
                        dice.maybe(match()),
                        "aggs",
                        dice.maybe(object("p", object("max", object("field", "price")))),
                        "suggest",
                        object("text", typed(), "b", object("phrase", phrase())));
            case 9 ->
                object(
                        "query",
                        dice.pick(
                                span(2), withCutoff(), polygon(), formula(), Dice.clause("prefix", "_index", "comp")));
            case 10 ->
                object(
                        "sort", List.of(object("note", dice.pick("asc", "desc")), "n"),
                        "aggs", object("words", Dice.clause("terms", "field", "note", "size", WORDS.size())));
            case 6 -> completion();
            case 7 -> aggregated();
            case 3 -> object("query", alike());
            case 4 ->
                object(
                        "query",
                        match(),
                        "from",
                        dice.maybe(3),
                        "post_filter",
                        dice.maybe(cheap()),
                        "rescore",
                        dice.some(1, 2, this::rescore));
            case 5 ->
                object(
                        "query",
                        object("bool", object("must", match(), "should", dice.pick(feature(true), near()))),
                        "indices_boost",
                        dice.maybe(List.of(object("comparison-*", 1.5))));
            default -> object("query", named(), "post_filter", dice.maybe(cheap()));
        };
    }

    /** Its answer depends on no statistics, which replaced documents change. */
    ObjectNode steadySearch() {
        if (dice.oneIn(2)) return dice.pick(completion(), aggregated());
        return object(
                "query",
                dice.pick(feature(false), near(), object("constant_score", object("filter", cheap()))),
                "sort",
                List.of("_score", "n"));
    }

    private ObjectNode completion() {
        String text = words(1, 2);
        return object(
                "_source",
                dice.maybe("price"),
                "suggest",
                object(
                        "c",
                        object(
                                "prefix",
                                text.substring(0, dice.between(1, text.length())),
                                "completion",
                                object(
                                        "field",
                                        "hint",
                                        "size",
                                        dice.maybe(2, 20),
                                        "skip_duplicates",
                                        dice.maybe(true)))));
    }

    private ObjectNode aggregated() {
        ObjectNode spread = Dice.clause(
                "percentiles",
                "field",
                "price",
                "percents",
                dice.maybe(List.of(50, 99.9)),
                "keyed",
                dice.maybe(false),
                "tdigest",
                object("compression", 1_000));
        ObjectNode tags =
                Dice.clause("terms", "field", "tags", "order", dice.maybe("desc"), "missing_bucket", dice.maybe(true));
        ObjectNode other = dice.pick(
                Dice.clause("terms", "field", "price"),
                Dice.clause("histogram", "field", "price", "interval", 50),
                Dice.clause(
                        "date_histogram", "field", "at", "calendar_interval", "month", "order", dice.maybe("desc")));
        ObjectNode pages = Dice.clause(
                "composite",
                "size",
                dice.maybe(3, 40),
                "after",
                dice.maybe(object("tag", word(), "other", 100)),
                "sources",
                dice.pick(
                        List.of(object("tag", tags), object("other", other)),
                        List.of(object("other", other), object("tag", tags))));
        if (dice.oneIn(2)) pages.set("aggs", object("spread", spread));
        return object("size", 0, "query", dice.maybe(cheap()), "aggs", object("a", dice.pick(spread, pages, pages)));
    }

    private String word() {
        return dice.among(WORDS);
    }

    private String words(int least, int most) {
        return String.join(" ", dice.some(least, most, this::word));
    }

    private String typed() {
        return String.join(" ", dice.some(1, 4, () -> {
            StringBuilder word = new StringBuilder(word());
            int at = dice.between(0, word.length() - 1);
            return (dice.oneIn(2) ? word : word.replace(at, at + 1, dice.pick("", "o", "ae"))).toString();
        }));
    }

    private String place() {
        return dice.between(4_000, 4_200) / 100.0 + "," + dice.between(-100, 100) / 100.0;
    }

    ObjectNode match() {
        return Dice.on(
                "match",
                dice.pick("title", "about", "note"),
                "query",
                words(1, 2),
                "_name",
                dice.maybe("first", "second", "third"));
    }

    private ObjectNode cheap() {
        return Dice.on("range", "price", "lte", dice.between(50, 200), "_name", "cheap");
    }

    private ObjectNode named() {
        ObjectNode offers = Dice.clause(
                "nested",
                "path",
                "offers",
                "_name",
                "offered",
                "inner_hits",
                dice.maybe(object()),
                "query",
                Dice.on("match", "offers.label", "query", word(), "_name", "labelled"));
        return Dice.clause(
                "bool",
                "_name",
                dice.maybe("all"),
                "should",
                List.of(match(), offers, Dice.clause("terms", "tags", List.of(word(), word()), "_name", "tagged")));
    }

    private ObjectNode speller(String field) {
        return object(
                "field",
                field,
                "size",
                dice.maybe(1, 3),
                "suggest_mode",
                dice.maybe("always", "popular", "always"),
                "max_term_freq",
                dice.maybe(0.9),
                "min_doc_freq",
                dice.maybe(2, 0.1),
                "min_word_length",
                dice.maybe(3),
                "prefix_length",
                dice.maybe(0),
                "max_edits",
                dice.maybe(1, 2),
                "string_distance",
                dice.maybe("levenshtein", "ngram", "jaro_winkler"));
    }

    private ObjectNode phrase() {
        ObjectNode backwards = speller("title.back").put("pre_filter", "back").put("post_filter", "back");
        ObjectNode collate = object(
                "query",
                object("source", object("match_phrase", object("{{field}}", "{{suggestion}}"))),
                "params",
                object("field", "title"),
                "prune",
                dice.maybe(true));
        return object(
                "field",
                dice.pick("title", "title.grams"),
                "size",
                dice.maybe(1, 8),
                "confidence",
                dice.maybe(0, 1.1),
                "max_errors",
                dice.maybe(1, 2, 0.9),
                "gram_size",
                dice.maybe(2, 3),
                "collate",
                dice.maybe(collate),
                "highlight",
                dice.maybe(object("pre_tag", "<", "post_tag", ">")),
                "smoothing",
                dice.maybe(
                        Dice.clause("laplace", "alpha", 0.7),
                        Dice.clause("stupid_backoff", "discount", 0.2),
                        Dice.clause("linear", "trigram_lambda", 0.5, "bigram_lambda", 0.3, "unigram_lambda", 0.2)),
                "direct_generator",
                dice.maybe(List.of(speller("title")), List.of(speller("title"), backwards)));
    }

    private ObjectNode alike() {
        ObjectNode listed = object("_id", "d" + dice.between(0, Comparison.DOCUMENTS));
        return Dice.clause(
                "more_like_this",
                "fields",
                dice.pick(List.of("about"), List.of("title", "about"), List.of("about", "tags")),
                "like",
                dice.pick(
                        words(4, 12),
                        listed,
                        List.of(listed, words(2, 5)),
                        object("doc", object("about", words(4, 12)))),
                "min_term_freq",
                dice.maybe(1, 1),
                "min_doc_freq",
                dice.maybe(1),
                "max_query_terms",
                dice.maybe(4),
                "minimum_should_match",
                dice.maybe("2", "70%"),
                "include",
                dice.maybe(true),
                "stop_words",
                dice.maybe(List.of(word())),
                "min_word_length",
                dice.maybe(5));
    }

    private ObjectNode span(int depth) {
        if (depth == 0) return Dice.clause("span_term", "about", word());
        List<ObjectNode> clauses = List.of(span(depth - 1), span(0));
        return dice.pick(
                Dice.clause("span_or", "clauses", clauses),
                Dice.clause("span_near", "clauses", clauses, "slop", dice.between(0, 3), "in_order", dice.oneIn(2)),
                Dice.clause("span_first", "match", clauses.getFirst(), "end", dice.between(1, 6)));
    }

    private ObjectNode withCutoff() {
        return Dice.on(
                "match",
                "title",
                "query",
                words(1, 4),
                "cutoff_frequency",
                dice.pick(0.15, 0.2, 6),
                "operator",
                dice.maybe("and"),
                "minimum_should_match",
                dice.maybe("100%", "-1"));
    }

    /** Its corners lie off the grid of the listings' places. */
    private ObjectNode polygon() {
        return Dice.on("geo_polygon", "place", "points", dice.some(3, 3, () -> place().replace(",", "137,") + "71"));
    }

    private ObjectNode formula() {
        return Dice.clause(
                "script", "script", object("lang", "expression", "source", expression(3), "params", object("p", 7)));
    }

    private String expression(int depth) {
        if (depth == 0) return dice.pick("doc['price'].value", "doc['n']", "doc['at'].empty", "p", "50", "0.5", "0");
        return dice.pick(
                        "%s + %s",
                        "%s - %s",
                        "%s < %s",
                        "%s == %s",
                        "%s && %s",
                        "%s || %s",
                        "(%s)",
                        "!%s",
                        "%s / 2",
                        "%s %% 3",
                        "%s ? %s : 0",
                        "min(%s, %s)")
                .formatted(expression(depth - 1), expression(depth - 1));
    }

    private ObjectNode rescore() {
        return object(
                "window_size",
                dice.maybe(3, 30),
                "query",
                object(
                        "rescore_query",
                        dice.pick(match(), near()),
                        "query_weight",
                        dice.maybe(0.5),
                        "rescore_query_weight",
                        dice.maybe(2),
                        "score_mode",
                        dice.maybe("multiply", "avg", "max", "min")));
    }

    private ObjectNode feature(boolean byStatistics) {
        ObjectNode function = dice.pick(
                Dice.clause("saturation", "pivot", byStatistics ? null : 8),
                Dice.clause("linear"),
                Dice.clause("sigmoid", "pivot", 7, "exponent", 0.6),
                Dice.clause("log", "scaling_factor", 4));
        return object(
                "rank_feature",
                function.put(
                        "field",
                        dice.pick(
                                "sales",
                                function.has("log") ? "sales" : "delay",
                                "clicks.red",
                                "clicks.boots",
                                "clicks.none")));
    }

    private ObjectNode near() {
        return Dice.clause(
                "function_score",
                dice.pick("gauss", "exp", "linear"),
                object(
                        "place",
                        object(
                                "origin",
                                place(),
                                "scale",
                                dice.pick("90km", "70mi"),
                                "offset",
                                dice.maybe("5km"),
                                "decay",
                                dice.maybe(0.3))));
    }
}
