package io.sluice.query;

import static io.sluice.compare.Dice.json;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.mapping.Schema;
import java.io.IOException;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rules mean what their writer meant, whatever editor saved them and whichever steps stand around them. */
final class SynonymsAsWrittenTest {
    private static Set<String> found(
            String edition, String type, String filters, String rules, String query, String... titles)
            throws IOException {
        Schema schema = Schema.of(
                json("""
                {'corrected': '%s', 'analysis': {
                  'filter': {'same': {'type': 'synonym_graph', 'lenient': true, 'synonyms': %s},
                             'parts': {'type': 'dictionary_decompounder', 'word_list': ['tisch', 'lampe']}},
                  'analyzer': {'asking': {'tokenizer': 'standard', 'filter': %s}}}}""".formatted(edition, rules, filters)),
                json("{'properties': {'title': {'type': '%s', 'analyzer': 'standard', 'search_analyzer': 'asking'}}}"
                        .formatted(type)));
        return new MemoryIndex(
                        schema,
                        Stream.of(titles)
                                .map(title -> json("{'title': '" + title + "'}"))
                                .toList())
                .search(json(query))
                .keySet();
    }

    @ParameterizedTest
    @ValueSource(strings = {"\uFEFF# sofas, beds", "  # sofas, beds"})
    void aCommentIsNoRule(String comment) throws IOException {
        assertThat(found(
                        "0.7",
                        "text",
                        "['same']",
                        "['" + comment + "']",
                        "{'match': {'title': 'beds'}}",
                        "beds",
                        "sofas"))
                .containsOnly("d0");
    }

    /** An older index may have indexed its documents by the old reading. */
    @ParameterizedTest
    @CsvSource({"0.7, 2", "0.6, 1"})
    void aCompoundKeepsItsSynonymsAfterADecompounder(String edition, int hits) throws IOException {
        String query = "{'match': {'title': 'leuchte'}}";
        assertThat(found(
                        edition,
                        "text",
                        "['parts', 'same']",
                        "['tischlampe, leuchte']",
                        query,
                        "tischlampe",
                        "leuchte",
                        "tisch"))
                .hasSize(hits)
                .doesNotContain("d2");
    }

    @Test
    void aSynonymCanEndAShingle() throws IOException {
        String query = "{'match': {'title._3gram': 'big red couch'}}";
        assertThat(found(
                        "0.6",
                        "search_as_you_type",
                        "['same']",
                        "['sofa, couch']",
                        query,
                        "big red sofa",
                        "big red bed"))
                .containsOnly("d0");
    }
}
