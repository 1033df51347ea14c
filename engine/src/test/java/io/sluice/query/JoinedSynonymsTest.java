package io.sluice.query;

import static io.sluice.compare.Dice.json;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.mapping.Schema;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Synonyms before shingles without unigrams, so that a text is searched once for each of its forms. */
class JoinedSynonymsTest {
    /** The stem of each second word is not its own stem. */
    @ParameterizedTest
    @CsvSource({"settled, agreed", "pricey, expensive", "college, universities"})
    void aSynonymIsStemmedOnlyOnce(String word, String synonym) throws IOException {
        MemoryIndex index = indexOf(List.of(word + " price", synonym + " price", "low price"));
        for (String type : List.of("match", "match_phrase"))
            assertThat(index.search(json("{'%s': {'title': '%s price'}}".formatted(type, word))))
                    .hasSize(2);
    }

    @Test
    void twoRunsOfAQueryStringTakeTheirFormsInEveryCombination() throws IOException {
        MemoryIndex index = indexOf(Stream.of("tv", "telly", "screen", "radio")
                .flatMap(set -> Stream.of("sofa", "couch", "divan").map(seat -> "big " + set + " and red " + seat))
                .toList());
        assertThat(index.search(json("""
                {'query_string': {'query': 'big tv \\"and red\\" red sofa', 'default_field': 'title',
                  'minimum_should_match': '100%'}}"""))).hasSize(9);
    }

    private static MemoryIndex indexOf(List<String> titles) {
        Schema schema = Schema.of(json("""
                {'corrected': true, 'analysis': {'filter': {'pairs': {'type': 'shingle', 'output_unigrams': false},
                   'same': {'type': 'synonym_graph', 'synonyms': ['settled, agreed', 'pricey, expensive',
                     'college, universities', 'tv, telly, screen', 'sofa, couch, divan']}},
                 'analyzer': {'default': {'tokenizer': 'standard', 'filter': ['porter_stem', 'pairs']},
                   'default_search': {'tokenizer': 'standard', 'filter': ['porter_stem', 'same', 'pairs']}}}}"""), json("{'properties': {'title': {'type': 'text'}}}"));
        return new MemoryIndex(
                schema,
                titles.stream().map(title -> json("{'title': '" + title + "'}")).toList());
    }
}
