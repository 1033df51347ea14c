package io.sluice.compare;

import static io.sluice.compare.Dice.clause;
import static io.sluice.compare.Dice.json;
import static io.sluice.compare.Dice.object;
import static io.sluice.compare.Dice.on;
import static io.sluice.compare.RandomCatalog.KEYWORDS;
import static io.sluice.compare.RandomCatalog.NUMBERS;
import static io.sluice.compare.RandomCatalog.TEXTS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;

/** Random search bodies with the options that {@link RandomSearches} leaves out. None depends on scores. */
final class RandomOptions {
    private static final int ALL = 1000;

    /** An odd document may have a date in any year, or a malformed value on which OpenSearch's {@code fields} fails. */
    private static final ObjectNode REGULAR = json("{'range':{'n':{'lt':" + Comparison.DOCUMENTS + "}}}");

    private final Dice dice;
    private final RandomCatalog catalog;

    RandomOptions(Dice dice) {
        this.dice = dice;
        this.catalog = new RandomCatalog(dice);
    }

    ObjectNode search() {
        ObjectNode search = object("size", ALL, "sort", "n", "_source", false);
        return search.setAll(
                switch (dice.between(0, 8)) {
                    case 0 -> object("sort", List.of(combinedKey(), "n"));
                    case 1 -> object("query", REGULAR, "fields", dice.some(1, 2, this::field));
                    case 2 -> highlighted();
                    case 3, 4 -> object("query", textQuery());
                    default ->
                        object(
                                "size",
                                0,
                                "query",
                                REGULAR,
                                "aggs",
                                object("a", buckets().set("aggs", object("inner", inner()))));
                });
    }

    private ObjectNode combinedKey() {
        return clause(
                dice.pick("stock", "rating", "seller.rank", "listed"),
                "mode",
                dice.pick("sum", "avg", "median"),
                "order",
                dice.pick("asc", "desc"),
                "missing",
                dice.maybe("_first"));
    }

    private Object field() {
        // OpenSearch can miss values that are copied, are under a key with a dot, or are a scaled float's null_value.
        return dice.pick(
                dice.among(KEYWORDS),
                dice.pick("stock", "rating", "active", "title"),
                "seller.n*",
                object("field", "listed", "format", dice.pick("epoch_millis", "yyyy/MM/dd HH", "basic_date")));
    }

    private ObjectNode highlighted() {
        String field = dice.pick("title", "body");
        ObjectNode query =
                object(dice.pick("match", "match", "match_phrase", "prefix", "fuzzy"), object(field, catalog.words(2)));
        ObjectNode options = object(
                "fragment_size",
                dice.maybe(20, 50),
                "number_of_fragments",
                dice.maybe(0, 1),
                "no_match_size",
                dice.maybe(15),
                "encoder",
                dice.maybe("html"),
                "require_field_match",
                dice.maybe(false));
        return object("query", query, "highlight", options.set("fields", json("{'title':{},'body':{}}")));
    }

    private ObjectNode textQuery() {
        String field = dice.among(TEXTS);
        String text = catalog.words(3);
        String analyzer = dice.maybe("synonyms", "stemmed", "keyword");
        String operator = dice.pick("and", "or");
        return switch (dice.between(0, 5)) {
            case 0 ->
                on(
                        dice.pick("match", "match_bool_prefix"),
                        field,
                        "query",
                        text,
                        "analyzer",
                        analyzer,
                        "operator",
                        operator,
                        "fuzziness",
                        dice.maybe("2"),
                        "prefix_length",
                        dice.maybe(2),
                        "fuzzy_transpositions",
                        dice.maybe(false));
            case 1 ->
                clause(
                        "multi_match",
                        "query",
                        text,
                        "fields",
                        dice.pick("title", "b*y", "all"),
                        "type",
                        dice.pick("phrase_prefix", "phrase"),
                        "slop",
                        dice.maybe(2),
                        "analyzer",
                        analyzer,
                        "zero_terms_query",
                        dice.maybe("all"));
            case 2 ->
                clause(
                        "simple_query_string",
                        "query",
                        dice.pick("-", "", "\"") + text + dice.pick("*", "~2", "\"~1", " | red"),
                        "fields",
                        List.of(field),
                        "flags",
                        dice.pick("ALL", "NONE", "PREFIX|WHITESPACE", "NOT|OR|PHRASE|NEAR"),
                        "default_operator",
                        operator,
                        "minimum_should_match",
                        dice.maybe(2));
            case 3 ->
                clause(
                        "query_string",
                        "query",
                        dice.pick(text, "\"" + text + "\"", text + "~", "-" + text),
                        "fields",
                        List.of(field, "brand"),
                        "type",
                        dice.pick("best_fields", "most_fields", "cross_fields", "phrase"),
                        "phrase_slop",
                        dice.maybe(2),
                        "default_operator",
                        operator,
                        "minimum_should_match",
                        dice.maybe(2));
            case 4 ->
                clause(
                        "query_string",
                        "query",
                        catalog.word() + "*",
                        "default_field",
                        field,
                        "analyze_wildcard",
                        true,
                        "default_operator",
                        operator);
            default ->
                on(
                        "range",
                        "listed",
                        "from",
                        dice.pick("2026/02", "2026/01||+3w/d"),
                        "to",
                        dice.maybe("2026/03", "2026/02||/M"),
                        "include_lower",
                        dice.maybe(false),
                        "include_upper",
                        dice.maybe(false),
                        "format",
                        "yyyy/MM",
                        "time_zone",
                        zone());
        };
    }

    private ObjectNode buckets() {
        return switch (dice.between(0, 5)) {
            case 0, 1, 2 -> dateHistogram();
            case 3 ->
                clause(
                        "terms",
                        "field",
                        dice.among(KEYWORDS),
                        "shard_size",
                        ALL,
                        "size",
                        dice.maybe(2),
                        dice.pick("include", "exclude"),
                        dice.pick(null, "[a-n].*", List.of("acme", "7", "zed")),
                        "missing",
                        dice.maybe("acme", "other"),
                        "min_doc_count",
                        dice.maybe(3));
            case 4 ->
                clause(
                        "histogram",
                        "field",
                        dice.among(NUMBERS),
                        "interval",
                        dice.pick(2, 2.5),
                        "missing",
                        dice.maybe(6),
                        "hard_bounds",
                        dice.maybe(object("min", 4, "max", 15)),
                        "order",
                        dice.maybe(object("_key", "desc"), object("_count", "asc")),
                        "format",
                        dice.maybe("0.00"));
            default ->
                clause(
                        "date_range",
                        "field",
                        "listed",
                        "missing",
                        dice.maybe("2026-02-02"),
                        "keyed",
                        dice.maybe(true),
                        "ranges",
                        List.of(
                                object("from", "2026-02-03", "to", "2026-03-01||+1w"),
                                object("to", 1_770_000_000_000L)));
        };
    }

    private ObjectNode dateHistogram() {
        ObjectNode interval = dice.oneIn(2)
                ? object("calendar_interval", dice.pick("day", "1w", "month", "quarter", "year"))
                : object("fixed_interval", dice.pick("36h", "7d", "30d"));
        return object(
                "date_histogram",
                interval.setAll(object(
                        "field",
                        "listed",
                        "time_zone",
                        zone(),
                        "offset",
                        dice.maybe("+6h", "-1d"),
                        "min_doc_count",
                        dice.maybe(1),
                        "keyed",
                        dice.maybe(true),
                        "missing",
                        dice.maybe("2026-02-20"),
                        "order",
                        dice.maybe(object("_key", "desc")),
                        dice.pick("extended_bounds", "hard_bounds"),
                        dice.maybe(object("min", "2026-01-20", "max", "2026-04-10")))));
    }

    private ObjectNode inner() {
        return switch (dice.between(0, 2)) {
            case 0 ->
                clause(
                        "top_hits",
                        "size",
                        2,
                        "from",
                        dice.maybe(1),
                        "sort",
                        object("n", dice.pick("asc", "desc")),
                        "_source",
                        dice.pick(false, "brand"));
            case 1 ->
                clause(
                        dice.pick("sum", "min", "max"),
                        "field",
                        dice.pick("stock", "rating"),
                        "format",
                        dice.maybe("0.00"));
            default -> clause(dice.pick("cardinality", "value_count"), "field", "brand", "missing", dice.maybe("zed"));
        };
    }

    /** New York's clocks change among the catalog's dates. */
    private String zone() {
        return dice.pick(null, "+05:30", "America/New_York");
    }
}
