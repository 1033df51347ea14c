package io.sluice.mapping;

import static io.sluice.compare.Dice.json;
import static io.sluice.mapping.SchemaTest.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.Json;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AnalyzeRequestTest {
    @Test
    void explainShowsWhatEachStepMakes() {
        JsonNode detail = AnalyzeRequest.answer(null, json("""
                {'text': '<b>The</b> Cats', 'explain': true, 'attributes': ['keyword'], 'char_filter': ['html_strip'],
                 'tokenizer': 'standard', 'filter': ['lowercase', {'type': 'stop'}, 'porter_stem']}""")).get("detail");
        assertThat(detail.at("/charfilters/0/filtered_text/0").asText()).isEqualTo("The Cats");
        assertThat(detail.findValuesAsText("name"))
                .containsExactly("html_strip", "standard", "lowercase", "__anonymous__stop", "porter_stem");
        assertThat(detail.findValuesAsText("token")).containsExactly("The", "Cats", "the", "cats", "cats", "cat");
        assertThat(detail.at("/tokenfilters/2/tokens/0").fieldNames())
                .toIterable()
                .containsExactly("token", "start_offset", "end_offset", "type", "position", "keyword");
    }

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
            {'text': 'Oak-Desk, the', 'analyzer': 'pattern'}                                          | oak@0 desk@1 the@2
            {'text': ',a,,b c,', 'tokenizer': {'type': 'pattern', 'pattern': ','}}                    | a@0 b c@1
            {'text': '<a> b <> <c>', 'tokenizer': {'type': 'pattern', 'pattern': '<(.*?)>', 'group': 1}} | a@0 c@1
            {'text': 'ab12cd x !', 'tokenizer': 'whitespace', 'filter': {'type': 'pattern_capture', 'patterns': ['([0-9]+)', '([a-z]+)']}} | ab12cd@0 ab@0 12@0 cd@0 x@1 !@2
            {'text': 'ab12 !', 'tokenizer': 'whitespace', 'filter': {'type': 'pattern_capture', 'patterns': ['([a-z]+)(x)?([0-9]+)'], 'preserve_original': false}} | ab@0 12@0 !@1
            {'text': 'cats 4cats', 'tokenizer': 'whitespace', 'filter': [{'type': 'keyword_marker', 'keywords_pattern': '.*[0-9].*'}, 'porter_stem']} | cat@0 4cats@1
            {'text': '1,5-l', 'tokenizer': 'whitespace', 'filter': {'type': 'word_delimiter_graph', 'type_table': [', => DIGIT']}} | 1,5@0 l@1
            {'text': 'Wi-Fi x', 'tokenizer': 'whitespace', 'filter': {'type': 'word_delimiter', 'catenate_all': true}} | Wi@0 WiFi@0 Fi@1 x@2
            {'text': 'ISI İZ', 'filter': {'type': 'lowercase', 'language': 'turkish'}}                | ısı iz@0
            {'text': '東京都 tv', 'tokenizer': 'standard', 'filter': 'cjk_bigram'}                      | 東京@0 京都@1 tv@2
            {'text': 'ＴＶ 東京都', 'analyzer': 'cjk'}                                                   | tv@0 東京@1 京都@2
            {'text': 'Straße Ｃafé', 'analyzer': 'icu_analyzer'}                                      | strasse@0 cafe@1
            {'text': 'Åä', 'filter': {'type': 'icu_folding', 'unicode_set_filter': '[^ä]'}}           | aä@0
            {'text': '㎏ Ａ', 'char_filter': {'type': 'icu_normalizer', 'name': 'nfkc'}, 'tokenizer': 'icu_tokenizer'} | kg@0 A@1
            {'text': 'стол', 'filter': {'type': 'icu_transform', 'id': 'Any-Latin'}}                  | stol@0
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
            {'analyzer': {'a': {'tokenizer': 'standard', 'filter': ['hunspell']}}}  | [hunspell]
            {'filter': {'s': {'type': 'word_delimiter', 'type_table': ['ab => DIGIT']}}} | [type_table]
            {'filter': {'s': {'type': 'pattern_capture', 'patterns': ['(']}}}       | invalid [patterns]
            {'filter': {'s': {'type': 'icu_transform', 'id': 'Any-Hex; Any-Hex'}}}  | [Hex]
            {'filter': {'s': {'type': 'icu_transform', 'id': 'Oak-Elm'}}}           | invalid [id]
            {'tokenizer': {'s': {'type': 'pattern', 'pattern': '(a)', 'group': 2}}} | no [group] 2
            {'normalizer': {'n': {'filter': ['stop']}}}                             | stop
            {'char_filter': {'c': {'type': 'mapping', 'mappings': 'a=>aaaaaa'}}, 'normalizer': {'n': {'char_filter': ['c', 'c']}}} | 32 times
            """)
    void settingsAreRefusedByName(String analysis, String reason) {
        assertRefused(
                () -> Schema.of(json("{'analysis': " + analysis + "}"), Json.object()), "illegal_argument", reason);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            a      | 'tokenizer': {'type': 'pattern', 'pattern': '(.*a){20}x'}                                | too many steps
            a      | 'tokenizer': 'keyword', 'filter': {'type': 'pattern_capture', 'patterns': '(.*a){20}x'}  | too many steps
            a      | 'tokenizer': 'keyword', 'filter': {'type': 'keyword_marker', 'keywords_pattern': '(.*a){20}x'} | too many steps
            \u0301 | 'tokenizer': 'keyword', 'filter': 'icu_folding'                                          | in a row
            \u0301 | 'tokenizer': 'keyword', 'char_filter': 'icu_normalizer'                                  | in a row
            a      | 'analyzer': 'oak'                                                                        | analyzer [oak] not found
            """)
    void textsAreRefusedWithTheReason(String character, String steps, String reason) {
        assertRefused(
                () -> AnalyzeRequest.answer(null, json("{'text': '" + character.repeat(300) + "', " + steps + "}")),
                "illegal_argument",
                reason);
    }

    @ParameterizedTest
    @CsvSource({
        "field, inherits, 8",
        "analyzer, close, 8",
        "field, near, 4",
        "field, tag, 1",
        "normalizer, lowercase, 1",
        "analyzer, standard, 101",
        "tokenizer, standard, 101"
    })
    void inAnIndexTheGapBetweenValuesIsThatOfWhatIsNamed(String option, String name, int position) {
        Schema schema = Schema.of(
                json("{'analysis': {'analyzer': {'close': {'tokenizer': 'standard', 'position_increment_gap': 7}}}}"),
                json(
                        "{'properties': {'inherits': {'type': 'text', 'analyzer': 'close'}, 'near': {'type': 'text', 'position_increment_gap': 3}, 'tag': {'type': 'keyword'}}}"));
        assertThat(AnalyzeRequest.answer(schema, json("{'text': ['a', 'b']}").put(option, name))
                        .at("/tokens/1/position")
                        .asInt())
                .isEqualTo(position);
    }
}
