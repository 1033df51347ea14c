package io.sluice.mapping;

import static io.sluice.compare.Dice.json;
import static io.sluice.mapping.SchemaTest.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.json.Json;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AnalyzeRequestTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'text': ['The Shoes', 'x']}                                                              | the@0 shoes@1 x@2
            {'text': 'The running shoes', 'analyzer': 'english'}                                      | run@1 shoe@2
            {'text': 'Café Noir', 'filter': ['lowercase', 'asciifolding']}                            | cafe noir@0
            {'text': '<b>Wi-Fi</b>', 'char_filter': 'html_strip', 'tokenizer': 'whitespace', 'filter': 'word_delimiter_graph'} | Wi@0 Fi@1
            {'text': 'a&b', 'char_filter': {'type': 'mapping', 'mappings': ['& => _and_']}, 'tokenizer': 'letter'} | a@0 and@1 b@2
            {'text': 'sofa 4', 'tokenizer': {'type': 'edge_ngram', 'max_gram': 2, 'token_chars': ['letter']}} | s@0 so@1
            {'text': 'TV', 'tokenizer': 'standard', 'filter': ['lowercase', {'type': 'synonym_graph', 'synonyms': ['Tv => Flat Screen']}]} | flat@0 screen@1
            {'text': 'tv', 'tokenizer': 'standard', 'filter': {'type': 'synonym', 'lenient': true, 'synonyms': ['tv, & => telly, !']}} | telly@0
            {'text': 'cafe', 'tokenizer': 'standard', 'filter': [{'type': 'asciifolding', 'preserve_original': true}, {'type': 'synonym', 'synonyms': ['café => bar']}]} | bar@0
            {'text': 'sofa', 'tokenizer': 'standard', 'filter': 'edge_ngram'}                         | s@0
            {'text': 'sofa', 'tokenizer': 'standard', 'filter': {'type': 'edge_ngram'}}               | s@0 so@0
            {'text': 'the new sofa', 'tokenizer': 'standard', 'filter': {'type': 'stop', 'stopwords': 'the, new'}} | sofa@2
            {'text': '1,5 l', 'tokenizer': 'whitespace', 'filter': {'type': 'stop', 'stopwords': ['1,5']}} | l@1
            """)
    void listsTokensWithTheirPositions(String request, String expected) {
        assertThat(AnalyzeRequest.answer(null, json(request))
                        .get("tokens")
                        .valueStream()
                        .map(token -> token.get("token").asText() + "@" + token.get("position"))
                        .collect(Collectors.joining(" ")))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'filter': {'s': {'type': 'synonym', 'synonyms_path': 'words.txt'}}}    | [synonyms_path]
            {'filter': {'s': {'type': 'stop', 'stopwords_path': 'words.txt'}}}      | [stopwords_path]
            {'filter': {'s': {'type': 'stemmer', 'language': 'x.Y'}}}               | [x.y]
            {'filter': {'s': {'type': 'ngram', 'max_gram': 9}}}                     | max_ngram_diff
            {'analyzer': {'a': {'tokenizer': 'standard', 'filter': ['phonetic']}}}  | [phonetic]
            {'normalizer': {'n': {'filter': ['stop']}}}                             | stop
            {'char_filter': {'c': {'type': 'mapping', 'mappings': 'a=>aaaaaa'}}, 'normalizer': {'n': {'char_filter': ['c', 'c']}}} | 32 times
            """)
    void settingsAreRefusedByName(String analysis, String reason) {
        assertRefused(
                () -> Schema.of(json("{'analysis': " + analysis + "}"), Json.object()), "illegal_argument", reason);
    }

    @ParameterizedTest
    @CsvSource({
        "field, near, 4",
        "field, tag, 1",
        "normalizer, lowercase, 1",
        "analyzer, standard, 101",
        "tokenizer, standard, 101"
    })
    void inAnIndexTheGapBetweenValuesIsThatOfWhatIsNamed(String option, String name, int position) {
        Schema schema = Schema.of(
                Json.object(),
                json(
                        "{'properties': {'near': {'type': 'text', 'position_increment_gap': 3}, 'tag': {'type': 'keyword'}}}"));
        assertThat(AnalyzeRequest.answer(schema, json("{'text': ['a', 'b']}").put(option, name))
                        .at("/tokens/1/position")
                        .asInt())
                .isEqualTo(position);
    }
}
