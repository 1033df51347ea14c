package io.sluice.query;

import static io.sluice.compare.Dice.json;
import static io.sluice.compare.Dice.object;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.compare.Dice;
import io.sluice.mapping.Schema;
import io.sluice.mapping.analysis.Edition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Seeded analyzers for indexing and for searching, a text to search, and products that have it or nearly do. */
final class RandomShop {
    static final ObjectNode MAPPING = json("{'properties': {'title': {'type': 'text'}, 'body': {'type': 'text'}}}");

    /** No two rules share a word, so a text has one way to be split into entries. Each has stop words of some language. */
    private static final List<List<String>> VOCABULARIES = List.of(
            List.of("new", "york", "city", "the", "y"),
            List.of("flat", "wide", "screens", "de", "it"),
            List.of("tee", "shirt", "t", "die", "t-shirt"));

    /** The words of a list differ in one part. */
    private static final List<List<String>> CODES = List.of(
            List.of("2TB", "4TB", "16TB", "TB"),
            List.of("USB-C", "USB-A", "USB", "USBC"),
            List.of("AB-1-CD", "AB-2-CD", "CD-1-AB", "AB-CD"),
            List.of("Wi-Fi", "Hi-Fi", "WiFi", "Wi Fi"),
            List.of("e-book", "book", "ebook", "x-book"));

    private static final List<String> WORDS =
            List.of("oak", "teak", "cables", "Red", "café", "fresh", "for", "la", "am", "&");

    /** @param forms its own words and their synonyms by the first list */
    record Item(String own, List<String> forms) {}

    final List<String> searching;
    final List<String> indexing;
    final List<Item> items = new ArrayList<>();
    final List<ObjectNode> products = new ArrayList<>();
    final String tokenizer;

    private final Dice dice;
    private final List<List<String>> rules;
    private final ObjectNode filters;

    RandomShop(long seed) {
        dice = new Dice(seed);
        rules = VOCABULARIES.stream().map(this::rule).toList();
        tokenizer = dice.oneIn(4) ? "standard" : "whitespace";
        filters = filters();
        List<String> chain = chain();
        boolean onlyIndexed = dice.oneIn(6);
        searching = onlyIndexed
                ? without(chain, "same", "plain", "other", "flatten_graph", dice.pick("split", "edges"))
                : chain;
        indexing = onlyIndexed || dice.oneIn(3) ? chain : flattened(without(chain, "same", "plain", "other"));
        for (int left = dice.between(1, 4); left > 0; left--) addItem();
        products.add(object("title", text(), "body", "lamp"));
        for (int n = 0; n < 40; n++) products.add(product());
    }

    String text() {
        return items.stream().map(Item::own).collect(Collectors.joining(" "));
    }

    /** OpenSearch refuses such an analyzer, and so finds nothing that could be missed. */
    boolean splitsBeforeSynonyms() {
        return String.join(" ", searching).matches(".*split.*(same|plain|other).*");
    }

    ObjectNode settings(List<String> indexed, List<String> searched) {
        return object(
                "analysis",
                object(
                        "filter",
                        filters,
                        "analyzer",
                        object(
                                "default", object("tokenizer", tokenizer, "filter", indexed),
                                "default_search", object("tokenizer", tokenizer, "filter", searched))));
    }

    Schema schema(List<String> indexed, List<String> searched) {
        // Only an older index may have shingles without unigrams after the synonyms of its documents.
        Edition edition = indexed.contains("pairs") ? Edition.SINCE_0_4 : Edition.NEWEST;
        return Schema.of(settings(indexed, searched).put(Edition.SETTING, edition.stored()), MAPPING);
    }

    static List<String> without(List<String> chain, String... steps) {
        return chain.stream().filter(step -> !List.of(steps).contains(step)).toList();
    }

    @Override
    public String toString() {
        return "[%s] by %s, indexed by %s and searched by %s, with %s, %s and %s"
                .formatted(
                        text(),
                        tokenizer,
                        indexing,
                        searching,
                        rules,
                        filters.get("stops").get("stopwords"),
                        filters.get("split"));
    }

    private ObjectNode filters() {
        List<String> synonyms =
                rules.stream().map(rule -> String.join(", ", rule)).toList();
        return object(
                "same", object("type", "synonym_graph", "lenient", true, "synonyms", synonyms),
                "plain", object("type", "synonym", "lenient", true, "synonyms", synonyms),
                "other",
                        json(
                                "{'type': 'synonym_graph', 'lenient': true, 'synonyms': ['new, fresh', 'wide, very broad', 'oak => teak']}"),
                "split",
                        object(
                                "type",
                                "word_delimiter_graph",
                                "preserve_original",
                                !dice.oneIn(3),
                                "catenate_words",
                                dice.oneIn(3),
                                "catenate_all",
                                dice.oneIn(3)),
                "stops",
                        object(
                                "type",
                                "stop",
                                "stopwords",
                                dice.pick("_english_", "_french_", "_german_", "_spanish_")),
                "long", object("type", "length", "min", dice.between(2, 3)),
                "fold", object("type", "asciifolding", "preserve_original", dice.oneIn(2)),
                "stem", object("type", "stemmer", "language", dice.pick("english", "light_french", "light_german")),
                "edges", object("type", "edge_ngram", "min_gram", dice.between(1, 3), "max_gram", 5),
                "grams", json("{'type': 'ngram', 'min_gram': 2, 'max_gram': 3}"),
                "pairs", object("type", "shingle", "output_unigrams", !dice.oneIn(4)));
    }

    /** In the order that shops mostly use, and now and then with two steps swapped. */
    private List<String> chain() {
        List<String> chain = new ArrayList<>();
        maybe(chain, 2, "split");
        chain.add("lowercase");
        maybe(chain, 5, "fold");
        maybe(chain, 5, "stops");
        if (!dice.oneIn(4)) chain.add(dice.oneIn(5) ? "plain" : "same");
        maybe(chain, 6, "other");
        maybe(chain, 8, "flatten_graph");
        maybe(chain, 2, "stops");
        maybe(chain, 3, "long");
        maybe(chain, 6, "keyword_repeat");
        maybe(chain, 3, "stem");
        maybe(chain, 5, "remove_duplicates");
        maybe(chain, 10, "unique");
        if (dice.oneIn(3))
            Collections.swap(chain, dice.between(0, chain.size() - 1), dice.between(0, chain.size() - 1));
        maybe(chain, 4, dice.pick("edges", "edges", "grams", "pairs"));
        return chain;
    }

    private void maybe(List<String> chain, int oneIn, String step) {
        if (dice.oneIn(oneIn)) chain.add(step);
    }

    private List<String> flattened(List<String> chain) {
        List<String> steps = new ArrayList<>(chain);
        if (steps.contains("split") && dice.oneIn(2)) steps.add(steps.indexOf("split") + 1, "flatten_graph");
        return steps;
    }

    private List<String> rule(List<String> words) {
        return Stream.generate(() -> Stream.generate(() -> dice.among(words))
                        .limit(dice.between(1, 3))
                        .collect(Collectors.joining(" ")))
                .distinct()
                .limit(dice.between(2, 3))
                .toList();
    }

    /** No rule is used twice, or the words of one entry could stand in for those of the other. */
    private void addItem() {
        List<String> rule = dice.among(rules);
        if (dice.oneIn(2) && items.stream().noneMatch(item -> item.forms().equals(rule))) {
            items.add(new Item(dice.among(rule), rule));
        } else {
            String word = dice.oneIn(2) ? dice.among(WORDS) : dice.among(CODES).get(dice.between(0, 1));
            items.add(new Item(word, List.of(word)));
        }
    }

    private ObjectNode product() {
        List<String> words = new ArrayList<>();
        for (Item item : items) words.addAll(List.of((dice.oneIn(2) ? item.own() : sibling(item)).split(" ", -1)));
        for (int changes = dice.between(0, 2); changes > 0 && !words.isEmpty(); changes--) {
            int at = dice.between(0, words.size() - 1);
            switch (dice.between(0, 3)) {
                case 0 -> words.remove(at);
                case 1 -> words.add(at, dice.among(WORDS));
                case 2 -> words.set(at, dice.among(dice.oneIn(2) ? WORDS : dice.among(VOCABULARIES)));
                default -> Collections.swap(words, at, dice.between(0, words.size() - 1));
            }
        }
        int cut = dice.oneIn(5) ? dice.between(0, words.size()) : words.size();
        return object(
                "title",
                dice.pick("", "lamp ") + String.join(" ", words.subList(0, cut)),
                "body",
                String.join(" ", words.subList(cut, words.size())));
    }

    private String sibling(Item item) {
        return dice.among(CODES.stream()
                .filter(codes -> codes.contains(item.own()))
                .findAny()
                .orElse(item.forms()));
    }
}
