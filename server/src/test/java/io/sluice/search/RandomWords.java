package io.sluice.search;

import static io.sluice.compare.Dice.clause;
import static io.sluice.compare.Dice.object;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.compare.Dice;
import io.sluice.compare.RandomIndex;
import java.util.List;

/** Listings whose words are alike, and the searches that go through a dictionary: suggesters, prefixes, lists of ids, synonyms and phrases. */
final class RandomWords {
    private static final String SETTINGS = """
            {'analysis': {
              'filter': {'alike': {'type': 'synonym_graph', 'synonyms': ['aa, ab, ba', 'aaa, b a', 'bb, aab']},
                         'pairs': {'type': 'shingle'}, 'starts': {'type': 'edge_ngram', 'min_gram': 1, 'max_gram': 3}},
              'analyzer': {'alike': {'tokenizer': 'standard', 'filter': ['alike']},
                           'pairs': {'tokenizer': 'standard', 'filter': ['pairs']},
                           'starts': {'tokenizer': 'standard', 'filter': ['starts']}}}}""";

    private static final String MAPPINGS = """
            {'properties': {
              'title': {'type': 'text', 'fields': {'pairs': {'type': 'text', 'analyzer': 'pairs'},
                                                   'starts': {'type': 'text', 'analyzer': 'starts'}}},
              'body': {'type': 'text'}, 'sku': {'type': 'keyword'}, 'tags': {'type': 'keyword'},
              'code': {'type': 'keyword', 'doc_values': false}, 'hint': {'type': 'completion'},
              'price': {'type': 'integer'}, 'sold': {'type': 'boolean'}}}""";

    private static final List<String> LETTERS = List.of("a", "b", "c", "é", "1");
    private static final List<String> FEW_FIELDS = List.of("title^3", "body", "tags^2");
    private static final List<String> MANY_FIELDS = List.of("title^3", "title.starts", "body", "tags^2", "code");
    private static final int SKUS = 4_000;

    private final Dice dice;

    private RandomWords(long seed) {
        this.dice = new Dice(seed);
    }

    static RandomIndex of(long seed) {
        RandomWords words = new RandomWords(seed);
        return new RandomIndex(
                (ObjectNode) SearchRig.json(SETTINGS),
                (ObjectNode) SearchRig.json(MAPPINGS),
                words::listing,
                _ -> words.change(),
                List.of(words::search, words::search, words::search, words::spelling, words::completion));
    }

    private String letters(int least, int most) {
        return String.join("", dice.some(least, most, () -> LETTERS.get(dice.between(0, dice.between(0, 4)))));
    }

    private String words(int least, int most) {
        return String.join(" ", dice.some(least, most, () -> letters(1, dice.pick(2, 3, 6))));
    }

    private ObjectNode listing(int number) {
        return object(
                "title", words(1, 6),
                "body", dice.some(0, 2, () -> String.join(". B", dice.some(1, 3, () -> words(1, 6)))),
                "sku", "s" + number,
                "tags", dice.some(0, 3, () -> letters(1, 4)),
                "code", letters(3, 5),
                "hint",
                        object(
                                "input",
                                dice.some(1, 2, () -> words(1, 2)),
                                "weight",
                                dice.pick(0, 1, 1, dice.between(0, 3), dice.between(0, dice.pick(1, 1, 900)))),
                "price", dice.between(0, 100),
                "sold", dice.oneIn(3));
    }

    private ObjectNode change() {
        return dice.pick(object("price", dice.between(0, 100)), object("sold", dice.oneIn(2)));
    }

    private ObjectNode search() {
        ObjectNode query = clause(
                "bool",
                "must",
                dice.some(0, 2, this::text),
                "should",
                dice.some(0, 2, () -> dice.pick(phrase(), phrase(), set(), text())),
                "filter",
                dice.some(0, 2, () -> dice.pick(set(), set(), clause("term", "sold", false))),
                "must_not",
                dice.oneIn(5) ? set() : null);
        ObjectNode search = object(
                "query",
                dice.pick(query, query, text()),
                "size",
                dice.pick(1, 5, 20),
                "post_filter",
                dice.oneIn(5) ? set() : null,
                "sort",
                dice.oneIn(5) ? List.of("price", "sku") : null,
                "track_total_hits",
                dice.maybe(true, 50),
                "aggs",
                dice.oneIn(5) ? object("tags", clause("terms", "field", "tags", "size", 1_000)) : null);
        ObjectNode marks = object(
                "fields", object("title", object(), "title.starts", object(), "body", object(), "tags", object()),
                "fragment_size", dice.maybe(1, 12),
                "number_of_fragments", dice.maybe(0, 1, 2),
                "order", dice.maybe("score"),
                "require_field_match", dice.maybe(false));
        return dice.oneIn(3) ? search.set("highlight", marks) : search;
    }

    private ObjectNode text() {
        ObjectNode options = object("query", words(1, 4), "fields", dice.pick(FEW_FIELDS, MANY_FIELDS));
        options.setAll(dice.pick(
                object("type", "bool_prefix", "operator", dice.pick("and", "or")),
                object("analyzer", "alike", "operator", dice.pick("and", "or"), "tie_breaker", 0.3),
                object("minimum_should_match", dice.pick("2", "2<75%", "-1"), "tie_breaker", dice.maybe(0.3)),
                object("fuzziness", dice.pick("AUTO", "1"), "operator", "and", "prefix_length", dice.maybe(1))));
        return object("multi_match", options);
    }

    private ObjectNode phrase() {
        return clause(
                "match_phrase",
                dice.pick("title", "body"),
                object("query", words(2, 3), "slop", dice.maybe(1, 3), "boost", dice.maybe(4)));
    }

    private ObjectNode set() {
        int most = dice.pick(30, 1_500);
        return switch (dice.between(0, 4)) {
            case 0 -> clause("terms", "sku", dice.some(17, most, () -> "s" + dice.between(0, SKUS)));
            case 1 -> clause("ids", "values", dice.some(17, most, () -> "d" + dice.between(0, SKUS)));
            case 2 -> clause("terms", dice.pick("tags", "code", "title"), dice.some(20, 60, () -> letters(2, 5)));
            default -> clause("prefix", dice.pick("title", "body", "tags", "code"), letters(0, 3));
        };
    }

    private ObjectNode spelling() {
        ObjectNode speller = object(
                "field", "title",
                "suggest_mode", dice.pick("always", "popular", "missing"),
                "min_word_length", 2,
                "max_term_freq", dice.maybe(0.5),
                "prefix_length", dice.maybe(0, 2));
        ObjectNode suggester = dice.oneIn(2)
                ? object("term", speller)
                : clause("phrase", "field", "title.pairs", "max_errors", 2, "direct_generator", List.of(speller));
        return object("size", 0, "suggest", object("text", letters(3, 6) + " " + words(1, 2), "meant", suggester));
    }

    private ObjectNode completion() {
        ObjectNode fuzzy = object(
                "fuzziness", dice.between(0, 2),
                "prefix_length", dice.maybe(0),
                "min_length", dice.maybe(1),
                "unicode_aware", dice.maybe(true));
        ObjectNode options = object(
                "field", "hint",
                "size", dice.pick(1, 8, 60),
                "skip_duplicates", dice.maybe(true),
                "fuzzy", dice.maybe(fuzzy));
        return object("suggest", object("meant", object("prefix", words(1, 2), "completion", options)));
    }
}
