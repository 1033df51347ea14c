package io.sluice.compare;

import static io.sluice.compare.Dice.json;
import static io.sluice.compare.Dice.object;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.stream.Stream;

/** A random index: fixed field names with random types and options, and values that fit them. */
public final class RandomCatalog {
    static final List<String> TEXTS = List.of("title", "body", "all");
    static final List<String> KEYWORDS = List.of("brand", "tags", "title.raw", "seller.name");
    static final List<String> NUMBERS = List.of("stock", "price", "rating", "seller.rank");
    static final List<String> SORTABLE = Stream.of(KEYWORDS, NUMBERS, List.of("listed", "active"))
            .flatMap(List::stream)
            .toList();

    private static final List<String> WORDS = List.of(
            "red",
            "Red",
            "blue",
            "shoe",
            "shoes",
            "running",
            "run",
            "the",
            "of",
            "tv",
            "television",
            "sofa",
            "couch",
            "Café",
            "cafe",
            "wi-fi",
            "PowerShot",
            "leather",
            "lather",
            "kid's",
            "4k",
            "42");
    private static final List<String> NAMES =
            List.of("acme", "Acme", "ACME Corp", "Éclair", "zed", "nova", "novo", "b2b", "7", "");

    private final Dice dice;

    public RandomCatalog(Dice dice) {
        this.dice = dice;
    }

    public ObjectNode settings() {
        return json("""
                {'analysis': {
                  'filter': {
                    'same': {'type': 'synonym_graph', 'synonyms': ['tv, television, red shoe', 'sofa => couch', 'red, crimson']},
                    'starts': {'type': 'edge_ngram', 'min_gram': 2, 'max_gram': 5},
                    'stems': {'type': 'stemmer', 'language': '%s'}},
                  'normalizer': {'folded': {'filter': ['lowercase', 'asciifolding']}},
                  'analyzer': {
                    'stemmed': {'tokenizer': 'standard', 'filter': ['lowercase', 'asciifolding', 'stop', 'stems']},
                    'synonyms': {'tokenizer': 'standard', 'filter': ['lowercase', 'same']},
                    'typeahead': {'char_filter': ['html_strip'], 'tokenizer': 'standard', 'filter': ['lowercase', 'starts']},
                    'parts': {'tokenizer': 'whitespace', 'filter': ['word_delimiter_graph', 'lowercase', 'trim']}}}}
                """.formatted(dice.pick("english", "light_english", "porter2", "minimal_english")));
    }

    public ObjectNode mappings() {
        return object(
                "dynamic",
                dice.maybe("false", "strict"),
                "properties",
                object(
                        "n", object("type", "long"),
                        "title", text().put("copy_to", "all").set("fields", object("raw", keyword())),
                        "body", text().put("copy_to", "all"),
                        "all", text(),
                        "brand", keyword(),
                        "tags", keyword(),
                        "stock", number(dice.pick("long", "integer", "short", "byte")),
                        "price",
                                dice.oneIn(3)
                                        ? object(
                                                "type",
                                                "scaled_float",
                                                "scaling_factor",
                                                100,
                                                "null_value",
                                                dice.maybe(1))
                                        : number(dice.pick("double", "float")),
                        "rating", number(dice.pick("float", "double")),
                        "listed",
                                object(
                                        "type",
                                        "date",
                                        "format",
                                        dice.maybe("date_optional_time||epoch_millis"),
                                        "null_value",
                                        dice.maybe("2026-01-01")),
                        "active", object("type", "boolean", "index", dice.maybe(false), "null_value", dice.maybe(true)),
                        "seller.rank", number("integer"),
                        "seller", object("dynamic", dice.maybe("true"), "properties", object("name", keyword()))));
    }

    /** A document that the mapping accepts. Its {@code n} is unique, and breaks ties in sorts. */
    public ObjectNode document(int n) {
        ObjectNode document = object("n", n);
        for (String field : List.of(
                "title", "body", "brand", "tags", "stock", "price", "rating", "listed", "active", "seller.rank")) {
            if (dice.oneIn(20)) document.putNull(field);
            else if (!dice.oneIn(8))
                document.setAll(object(field, dice.oneIn(5) ? dice.some(0, 3, () -> value(field)) : value(field)));
        }
        if (dice.oneIn(2)) document.set("seller", object("name", value("brand")));
        return document;
    }

    /** A document with one value that may not fit, or with a new field. */
    public ObjectNode oddDocument(int n) {
        String field = dice.pick(
                "stock",
                "price",
                "listed",
                "active",
                "brand",
                "title",
                "seller",
                "brand.x",
                "extra" + n,
                "seller.extra" + n,
                "deep" + n + ".er");
        Object value = dice.pick(
                "",
                "12",
                "1.5",
                "x",
                "true",
                true,
                1.5,
                300,
                4000.0,
                // The price may be a scaled float, where OpenSearch indexes another number in place of one that
                // overflows.
                field.equals("price") ? 1e16 : 1e40,
                "2026-02-30",
                "2026-02-03",
                "2026/02/03",
                "2026-02-03T04:05:06.789+02:00",
                object(),
                object("a", 1),
                List.of(),
                List.of(1, "b"),
                List.of(List.of(1)),
                List.of(object("a", "b")));
        return object("n", n, field, value);
    }

    public Object value(String field) {
        return switch (field) {
            case "title", "body", "all" -> words(field.equals("body") ? 12 : 4);
            case "stock", "seller.rank" -> dice.oneIn(8) ? dice.pick("7", 2.5, -2.5) : dice.between(-5, 30);
            case "price", "rating" -> dice.between(0, 60) * 33 / 100.0;
            case "active" -> dice.pick(true, false, "true");
            case "listed" ->
                dice.oneIn(8)
                        ? 1_767_225_600_000L + dice.between(0, 9000) * 1_000_000L
                        : "2026-%02d-%02d%s"
                                .formatted(
                                        dice.between(1, 3),
                                        dice.between(1, 12),
                                        dice.pick(
                                                "",
                                                "",
                                                "T10",
                                                "T10:30",
                                                "T23:59:59.5Z",
                                                "T01:02:03+05:30",
                                                "T01:02:03-0800"));
            default -> dice.among(NAMES);
        };
    }

    String word() {
        return dice.among(WORDS);
    }

    String words(int most) {
        return String.join(" ", dice.some(1, most, this::word));
    }

    private ObjectNode text() {
        String analyzer = dice.pick(
                "standard",
                "standard",
                "english",
                "whitespace",
                "simple",
                "stop",
                "french",
                "stemmed",
                "typeahead",
                "parts");
        return object(
                "type",
                "text",
                "analyzer",
                analyzer,
                "search_analyzer",
                dice.maybe("synonyms", "simple"),
                "norms",
                dice.maybe(false));
    }

    private ObjectNode keyword() {
        return object(
                "type",
                "keyword",
                "normalizer",
                dice.maybe("folded", "lowercase"),
                "ignore_above",
                dice.maybe(8),
                "null_value",
                dice.maybe("none"));
    }

    private ObjectNode number(String type) {
        return object(
                "type",
                type,
                "index",
                dice.maybe(false),
                "null_value",
                dice.maybe(1),
                "ignore_malformed",
                dice.maybe(true));
    }
}
