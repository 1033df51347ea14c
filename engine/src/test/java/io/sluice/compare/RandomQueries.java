package io.sluice.compare;

import static io.sluice.compare.Dice.clause;
import static io.sluice.compare.Dice.object;
import static io.sluice.compare.Dice.on;
import static io.sluice.compare.RandomCatalog.KEYWORDS;
import static io.sluice.compare.RandomCatalog.SORTABLE;
import static io.sluice.compare.RandomCatalog.TEXTS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Random queries of every supported type over a {@link RandomCatalog}. */
public final class RandomQueries {
    private final Dice dice;
    private final RandomCatalog catalog;

    public RandomQueries(Dice dice) {
        this.dice = dice;
        this.catalog = new RandomCatalog(dice);
    }

    public ObjectNode query(int depth) {
        if (depth == 0 || dice.oneIn(2)) return dice.oneIn(2) ? termLevel() : fullText();
        Supplier<ObjectNode> inner = () -> query(depth - 1);
        return switch (dice.between(0, 7)) {
            case 0 -> clause("constant_score", "filter", inner.get(), "boost", boost());
            case 1 ->
                clause("dis_max", "queries", dice.some(1, 3, inner), "tie_breaker", dice.maybe(0.3), "boost", boost());
            case 2 -> clause("boosting", "positive", inner.get(), "negative", inner.get(), "negative_boost", 0.25);
            case 3, 4 ->
                clause(
                        "function_score",
                        "query",
                        inner.get(),
                        "functions",
                        dice.some(0, 3, this::function),
                        "boost",
                        boost(),
                        "max_boost",
                        dice.maybe(3),
                        "score_mode",
                        dice.pick("multiply", "sum", "avg", "first", "max", "min"),
                        "boost_mode",
                        dice.pick("multiply", "replace", "sum", "avg", "max", "min"));
            default ->
                clause(
                        "bool",
                        "must",
                        dice.some(0, 1, inner),
                        "should",
                        dice.some(0, 3, inner),
                        "filter",
                        dice.maybe(termLevel()),
                        "must_not",
                        dice.maybe(termLevel()),
                        "minimum_should_match",
                        minimumShouldMatch(),
                        "boost",
                        boost());
        };
    }

    ObjectNode termLevel() {
        String field = dice.oneIn(6) ? dice.pick("title", "unmapped") : dice.among(SORTABLE);
        String terms = dice.among(dice.oneIn(3) ? TEXTS : KEYWORDS);
        String word = TEXTS.contains(terms) ? catalog.word() : (String) catalog.value(terms);
        String start = word.substring(0, Math.min(word.length(), dice.between(1, 3)));
        return switch (dice.between(0, 11)) {
            case 0, 1 -> on("term", field, "value", term(field), "boost", boost());
            case 2 -> clause("terms", field, dice.some(0, 3, () -> term(field)), "boost", boost());
            case 3, 4, 5 ->
                on(
                        "range",
                        field,
                        dice.pick("gt", "gte"),
                        dice.oneIn(4) ? null : term(field),
                        dice.pick("lt", "lte"),
                        dice.oneIn(2) ? null : term(field),
                        "time_zone",
                        field.equals("listed") ? dice.maybe("+02:00", "America/New_York") : null,
                        "boost",
                        boost());
            case 6 -> object("exists", object("field", dice.pick(field, terms, "seller", "ti*")));
            case 7 -> object("ids", object("values", dice.some(0, 4, () -> "d" + dice.between(0, 50))));
            case 8 ->
                on(
                        "prefix",
                        terms,
                        "value",
                        start,
                        "case_insensitive",
                        start.matches("\\w+") ? dice.maybe(true) : null);
            case 9 -> on("wildcard", terms, "value", dice.pick("", "*", "?") + start + dice.pick("*", "?*", "*e"));
            case 10 ->
                on(
                        "fuzzy",
                        terms,
                        "value",
                        word,
                        "fuzziness",
                        dice.maybe("1", "2", "AUTO:2,4"),
                        "prefix_length",
                        dice.maybe(1));
            default -> object(dice.pick("match_all", "match_all", "match_none"), object("boost", boost()));
        };
    }

    private ObjectNode fullText() {
        String field = dice.among(TEXTS);
        String text = catalog.words(3);
        String operator = dice.maybe("and", "OR");
        List<String> fields = Stream.of("title", "body", "all", "brand")
                .filter(_ -> dice.oneIn(2))
                .map(name -> name + dice.pick("", "^2"))
                .toList();
        return switch (dice.between(0, 9)) {
            case 0, 1 ->
                on(
                        "match",
                        field,
                        "query",
                        text,
                        "operator",
                        operator,
                        "minimum_should_match",
                        minimumShouldMatch(),
                        "fuzziness",
                        dice.maybe("AUTO", "1"),
                        "zero_terms_query",
                        dice.maybe("all"),
                        "boost",
                        boost());
            case 2 -> {
                String other = dice.among(SORTABLE);
                yield on("match", other, "query", dice.oneIn(8) ? text : term(other), "lenient", dice.maybe(true));
            }
            case 3 -> on("match_phrase", field, "query", text, "slop", dice.maybe(1, 3));
            case 4 ->
                on(
                        dice.pick("match_phrase_prefix", "match_bool_prefix"),
                        field,
                        "query",
                        text.substring(0, text.length() - 1));
            case 5, 6, 7 ->
                clause(
                        "multi_match",
                        "query",
                        text,
                        "fields",
                        fields,
                        "operator",
                        operator,
                        "type",
                        dice.pick(
                                "best_fields", "most_fields", "cross_fields", "cross_fields", "phrase", "bool_prefix"),
                        "tie_breaker",
                        dice.maybe(0.4),
                        "minimum_should_match",
                        minimumShouldMatch());
            case 8 ->
                clause(
                        "simple_query_string",
                        "fields",
                        fields,
                        "default_operator",
                        operator,
                        "analyze_wildcard",
                        dice.maybe(true),
                        "query",
                        expression(" ", " + ", " | ", " -"));
            default ->
                clause(
                        "query_string",
                        "fields",
                        fields,
                        "default_operator",
                        operator,
                        "analyze_wildcard",
                        dice.maybe(true),
                        "query",
                        expression(" ", " AND ", " OR ", " NOT ", " +", " title:")
                                + dice.pick(
                                        "",
                                        "",
                                        " stock:>=7",
                                        " price:[1 TO 9}",
                                        " _exists_:brand",
                                        " brand:a?m*",
                                        " listed:2026-02-03"));
        };
    }

    private String expression(String... joints) {
        StringBuilder text = new StringBuilder(operand());
        for (int i = dice.between(0, 2); i > 0; i--)
            text.append(dice.pick(joints)).append(operand());
        return text.toString();
    }

    private String operand() {
        String word = catalog.word();
        return dice.pick(
                word,
                word,
                word + "~1",
                word.substring(0, 2) + "*",
                "\"" + catalog.words(2) + "\"",
                "(" + catalog.words(2) + ")");
    }

    private ObjectNode function() {
        ObjectNode function = object("filter", dice.maybe(termLevel()), "weight", dice.maybe(0.5, 3));
        String curve = dice.pick("gauss", "exp", "linear");
        return function.setAll(
                switch (dice.between(0, 3)) {
                    case 0 -> object("weight", dice.between(0, 4));
                    // OpenSearch refuses a decay on a scaled float, which the price may be.
                    case 1 ->
                        on(
                                curve,
                                dice.pick("stock", "rating"),
                                "origin",
                                5,
                                "scale",
                                8,
                                "offset",
                                dice.maybe(2),
                                "decay",
                                dice.maybe(0.2));
                    case 2 -> on(curve, "listed", "origin", "2026-02-01", "scale", "20d", "offset", dice.maybe("36h"));
                    default ->
                        clause(
                                "field_value_factor",
                                "field",
                                dice.pick("price", "rating"),
                                "missing",
                                2,
                                "factor",
                                dice.maybe(1.2),
                                "modifier",
                                dice.pick("none", "log1p", "log2p", "ln1p", "ln2p", "square", "sqrt"));
                });
    }

    private Object term(String field) {
        if (TEXTS.contains(field)) return catalog.word();
        if (field.equals("listed") && dice.oneIn(3))
            return "2026-02-0" + dice.between(1, 9) + dice.pick("||+1M", "||/M", "||-2d/w", "T10:15||/d");
        return catalog.value(field);
    }

    private Object minimumShouldMatch() {
        return dice.maybe(1, 2, "-1", "67%", "-34%", "1<50%");
    }

    private Double boost() {
        return dice.maybe(0.5, 2.0);
    }
}
