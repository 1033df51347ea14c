package io.sluice.query;

import static io.sluice.compare.Dice.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.mapping.Schema;
import io.sluice.query.limit.RequestWork;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FurtherReadingTest {
    /** Each count is the most that the clauses of the usual reading allow. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            parts flatten_graph        ; parts         ; match               ; ab-#            ; 512
            parts flatten_graph        ; parts         ; match_phrase        ; ab-#            ; 256
            parts flatten_graph        ; lowercase     ; match_phrase        ; ab-# hub        ; 1024
            parts flatten_graph starts ; lowercase     ; match_phrase_prefix ; ab-# router     ; 512
            units screens              ; units screens ; match               ; x# tv stand     ; 256
            stop screens               ; stop screens  ; match_phrase        ; x# stand for tv ; 341
            """)
    void onlyTheUsualReadingUsesUpClauses(String indexing, String searching, String type, String text, int most)
            throws IOException {
        var index = new MemoryIndex(
                schema(indexing, searching),
                List.of(json("{'title': '%s'}".formatted(text.replace("#", "7"))), json("{'title': 'oak'}")));
        assertThat(index.search(anyOf(type, text, most))).containsOnlyKeys("d0");
        assertThat(index.count(anyOf(type, text, most))).isOne();
        assertThatThrownBy(() -> index.search(anyOf(type, text, most + 1))).hasMessageContaining("1024");
    }

    @Test
    void readingsBeyondTheLimitAreClaimed() {
        Schema schema = schema("parts flatten_graph", "parts");
        assertThat(QueryCompiler.compile(schema, anyOf("match", "ab-#", 300), 0).phraseBytes())
                .isZero();
        assertThat(QueryCompiler.compile(schema, anyOf("match", "ab-#", 500), 0).phraseBytes())
                .isGreaterThan(500 * 3 * 4_000);
    }

    @Test
    void soAreTheEndingsThatTheyHideFromIt() throws IOException {
        Schema schema = Schema.of(json("""
                {'corrected': true, 'analysis': {'filter': {'names': {'type': 'synonym_graph', 'synonyms': ['usa, u a s']}},
                 'analyzer': {'default': {'tokenizer': 'standard', 'filter': ['names', 'stop']}}}}"""), json("{'properties': {'title': {'type': 'text'}}}"));
        var index = new MemoryIndex(
                schema,
                IntStream.range(0, 900)
                        .mapToObj(n -> json("{'title': 'x of usa s%d'}".formatted(n)))
                        .toList());
        var claimed = new LongAdder();

        RequestWork.reportingTo(
                claimed::add,
                () -> index.search(
                        json("{'match_phrase_prefix': {'title': {'query': 'x of usa', 'max_expansions': 1000}}}")));

        assertThat(claimed.sum()).isGreaterThan(900 * 2_000);
    }

    @Test
    void soAreThoseOfAPlainPhrase() throws IOException {
        var index = new MemoryIndex(
                schema("parts flatten_graph", "lowercase"),
                IntStream.range(0, 900)
                        .mapToObj(n -> json("{'title': 'ab-7 s%d'}".formatted(n)))
                        .toList());
        var claimed = new LongAdder();

        RequestWork.reportingTo(
                claimed::add,
                () -> index.count(
                        json("{'match_phrase_prefix': {'title': {'query': 'ab-7 s', 'max_expansions': 1000}}}")));

        assertThat(claimed.sum()).isGreaterThan(800 * 400);
    }

    @Test
    void oneWordIsNotEnoughForAMinimumOfTwo() throws IOException {
        var index = new MemoryIndex(schema("parts flatten_graph", "parts"), List.of(json("{'title': 'wi-fi hub'}")));
        String query = "{'match': {'title': {'query': '%s', 'minimum_should_match': 2}}}";
        assertThat(index.count(json(query.replace("%s", "wi-fi")))).isZero();
        assertThat(index.count(json(query.replace("%s", "wi-fi hub")))).isOne();
    }

    @Test
    void inAQueryStringTheTextAsIndexedLowersNoMinimum() throws IOException {
        var index = titles(
                schema("parts flatten_graph", "parts"), "wi-fi hub stand", "oak table", "oak hub", "oak hub stand");
        String query =
                "{'query_string': {'query': 'wi-fi hub stand title:oak', 'default_field': 'title', 'minimum_should_match': '%s'}}";
        for (String minimum : List.of("75%", "-1", "3"))
            assertThat(index.search(json(query.replace("%s", minimum))))
                    .as(minimum)
                    .containsOnlyKeys("d0", "d3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"stop", "unique", "shingle"})
    void aTextWhoseOwnWordIsReplacedDoesNotFindItself(String filter) throws IOException {
        var index = titles(schema(filter, "boxes " + filter), "the tv of oak", "the tv of apple");
        // Under the other two filters OpenSearch misses it too.
        if (filter.equals("unique"))
            assertThat(index.search(json("{'match_phrase': {'title': 'the tv of oak'}}")))
                    .containsOnlyKeys("d0");
        assertThat(index.search(json("{'match_phrase': {'title': 'the tv of apple'}}")))
                .isEmpty();
    }

    private static MemoryIndex titles(Schema schema, String... titles) {
        return new MemoryIndex(
                schema,
                Stream.of(titles)
                        .map(title -> json("{'title': '" + title + "'}"))
                        .toList());
    }

    private static JsonNode anyOf(String type, String text, int count) {
        return json("{'bool': {'should': %s}}"
                .formatted(IntStream.range(0, count)
                        .mapToObj(n -> "{'%s': {'title': '%s'}}".formatted(type, text.replace("#", "" + n)))
                        .toList()));
    }

    private static Schema schema(String indexing, String searching) {
        return Schema.of(
                json("""
                {'corrected': true, 'analysis': {'filter': {
                   'parts': {'type': 'word_delimiter_graph', 'preserve_original': true},
                   'starts': {'type': 'edge_ngram', 'min_gram': 1, 'max_gram': 15},
                   'units': {'type': 'synonym_graph', 'synonyms': ['tv stand, media unit']},
                   'boxes': {'type': 'synonym', 'synonyms': ['the tv, television set', 'apple => iphone']},
                   'screens': {'type': 'synonym_graph', 'synonyms': ['tv, television']}},
                 'analyzer': {'default': {'tokenizer': 'whitespace', 'filter': ['%s']},
                   'default_search': {'tokenizer': 'whitespace', 'filter': ['%s']}}}}""".formatted(indexing.replace(" ", "', '"), searching.replace(" ", "', '"))),
                json("{'properties': {'title': {'type': 'text'}, 'body': {'type': 'text'}}}"));
    }
}
