package io.sluice.rest;

import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Draws request bodies that come near one stated limit or several, or just past them. For one thread. */
final class Extremes {
    private static final int VOCABULARY = 20_000;
    private static final String[] TOKENIZERS = {
        "'standard'", "'standard'", "'keyword'", "{'type': 'ngram', 'min_gram': 3, 'max_gram': 10}"
    };
    private static final String[] FILTERS = {
        "'lowercase'",
        "'unique'",
        "'keyword_repeat'",
        "'remove_duplicates'",
        "'flatten_graph'",
        "{'type': 'word_delimiter_graph', 'catenate_all': true, 'preserve_original': true}",
        "{'type': 'edge_ngram', 'max_gram': 20}",
        "{'type': 'ngram', 'min_gram': 1, 'max_gram': 8}",
        "{'type': 'shingle', 'max_shingle_size': 20}",
        "{'type': 'truncate', 'length': 100}"
    };

    private final Random random;

    Extremes(long seed) {
        random = new Random(seed);
    }

    int below(int bound) {
        return random.nextInt(bound);
    }

    /** Its writes stay in the log, so that a restart replays them. */
    String index() {
        return json("""
                {'settings': {'number_of_shards': %d, 'number_of_replicas': 0, 'refresh_interval': '30s',
                    'max_ngram_diff': 7, 'max_shingle_diff': 20, 'analysis': {'analyzer': {'odd': {%s}}}},
                 'mappings': {'properties': {
                    'text': {'type': 'text', 'analyzer': 'odd', 'fields': {%s}},
                    'tag': {'type': 'keyword', 'store': true, 'fields': {%s}},
                    'place': {'type': 'geo_point'},
                    'blob': {'type': 'object', 'enabled': false}}}}""".formatted(
                        oneOf(1, 1, 4),
                        chain(oneOf(0, 1, 2, 3)),
                        many(oneOf(0, 1, 20), n -> "'t" + n + "': {'type': 'text'}"),
                        many(oneOf(0, 1, 400), n -> "'k" + n + "': {'type': 'keyword'}")));
    }

    String document() {
        return document(oneOf(20_000, 400_000, 3_000_000, 6_000_000));
    }

    private String document(int bytes) {
        return json(
                switch (below(9)) {
                    case 0 -> "{'text': '" + prose(bytes) + "'}";
                    case 1, 2 -> "{'text': '" + noise(bytes, oneOf(5, 32, 30_000)) + "'}";
                    case 3 -> "{'text': [" + many(Math.min(bytes / 12, 100_000), _ -> "'" + word(8) + "'") + "]}";
                    case 4 -> {
                        int length = Math.min(bytes, oneOf(10, 32_766));
                        yield "{'tag': [" + many(bytes / (length + 3) + 1, _ -> "'" + word(length) + "'") + "]}";
                    }
                    case 5 -> "{'blob': [" + below(10) + ",[{}]".repeat(bytes / 5) + "], 'tag': 'x'}";
                    case 6 -> "{'place': [" + "[1,2],".repeat(bytes / 6) + "[3,4]]}";
                    case 7 -> "{'blob': {" + many(bytes / 12, n -> "'" + n + "':0") + "}}";
                    default -> {
                        String name = "n".repeat(oneOf(10, 2_040, 49_000));
                        yield "{'" + name + "': {" + many(Math.min(bytes / 10, 500), n -> "'f" + n + "': 1") + "}}";
                    }
                });
    }

    String bulk() {
        int bytes = oneOf(500, 5_000, 100_000);
        long kind = random.nextLong();
        StringBuilder lines = new StringBuilder();
        while (lines.length() < 2_000_000) {
            String source =
                    below(4) == 0 ? new Extremes(kind).document(bytes) : json("{'text': '" + noise(bytes, 6) + "'}");
            lines.append("{\"index\": {}}\n").append(source).append('\n');
        }
        return lines.toString();
    }

    String analyze() {
        return json("{" + chain(oneOf(1, 5, 19)) + ", 'text': '" + noise(oneOf(1_000, 99_000), oneOf(5, 250)) + "'}");
    }

    String search() {
        String text = noise(oneOf(100, 31_000), oneOf(1, 6));
        return json(
                switch (below(4)) {
                    case 0 -> "{'query': {'match_phrase': {'text': '" + text + "'}}}";
                    case 1 ->
                        "{'query': {'multi_match': {'query': '" + text + "', 'fields': 'text*', 'type': 'phrase'}}}";
                    case 2 ->
                        "{'query': {'match': {'text': 'a b c abc'}}, '_source': false, 'highlight': {'fields': {'text': {}}}}";
                    default ->
                        "{'size': 10000, 'fields': ['*'], 'sort': 'tag', 'aggs': {'t': {'terms': {'field': 'tag', 'size': 65000}}}}";
                });
    }

    /** Words of a language, some far more common than others. */
    String prose(int length) {
        StringBuilder text = new StringBuilder();
        while (text.length() < length) {
            long rank = (long) Math.pow(VOCABULARY, random.nextDouble());
            text.append(Long.toString(rank * 2_654_435_761L % 2_000_000_011L, 36))
                    .append(' ');
        }
        return text.toString();
    }

    /** Words that hardly ever repeat. */
    private String noise(int length, int wordLength) {
        StringBuilder text = new StringBuilder();
        while (text.length() < length)
            text.append(word(Math.min(wordLength, length))).append(' ');
        return text.toString();
    }

    private String word(int length) {
        char[] letters = new char[length];
        for (int i = 0; i < length; i++) letters[i] = Character.forDigit(below(36), 36);
        return new String(letters);
    }

    private String chain(int filters) {
        return "'tokenizer': " + TOKENIZERS[below(TOKENIZERS.length)] + ", 'filter': ["
                + many(filters, _ -> FILTERS[below(FILTERS.length)]) + "]";
    }

    private int oneOf(int... choices) {
        return choices[below(choices.length)];
    }

    private static String many(int count, IntFunction<String> item) {
        return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(","));
    }

    private static String json(String text) {
        return text.replace('\'', '"');
    }
}
