package io.sluice.query;

import static io.sluice.compare.Dice.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.error.SluiceException;
import io.sluice.mapping.AnalyzeRequest;
import io.sluice.mapping.Schema;
import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The analysis that only an index of feature level 3 has. */
class LanguagesTest {
    private static Schema schema(String edition, String analysis, String analyzer) {
        return Schema.of(
                json("{'corrected': '%s', 'analysis': %s}".formatted(edition, analysis)),
                json("{'properties': {'title': {'type': 'text', 'analyzer': '%s'}}}".formatted(analyzer)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'text': '我购买了服装。', 'analyzer': 'smartcn'} | 我 购买 了 服装
            {'text': '购买服装。', 'tokenizer': 'smartcn_tokenizer', 'filter': 'smartcn_stop'} | 购买 服装
            {'text': 'dampfschiff', 'tokenizer': 'standard', 'filter': {'type': 'dictionary_decompounder', 'word_list': ['dampf', 'schiff']}} | dampfschiff dampf schiff
            {'text': '/a/b/c', 'tokenizer': 'path_hierarchy'} | /a /a/b /a/b/c
            {'text': 'a-b-c', 'tokenizer': {'type': 'path_hierarchy', 'delimiter': '-', 'replacement': '/', 'reverse': true}} | a/b/c b/c c
            """)
    void eachStepMakesItsTokens(String request, String expected) {
        assertThat(AnalyzeRequest.answer(schema("0.6", "{}", "standard"), json(request))
                        .get("tokens")
                        .valueStream()
                        .map(token -> token.get("token").asText())
                        .collect(Collectors.joining(" ")))
                .isEqualTo(expected);
        assertThat(AnalyzeRequest.answer(null, json(request)).get("tokens")).hasSize(expected.split(" ", -1).length);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {} | smartcn | 购买服装 | 我购买服装。 | 我购买了电脑
            {'analyzer': {'own': {'type': 'smartcn', 'stopwords': ['_smartcn_', '我']}}} | own | 我购买服装 | 他购买服装 | 我购买电脑
            {'filter': {'parts': {'type': 'dictionary_decompounder', 'word_list': ['schiff']}}, 'analyzer': {'own': {'tokenizer': 'standard', 'filter': 'parts'}}} | own | altes schiff | altes dampfschiff | altes dampfbad
            {'analyzer': {'own': {'tokenizer': 'path_hierarchy'}}} | own | /home/sofas | /home/sofas/red | /home/beds
            """)
    void aTextFindsItsOtherForms(String analysis, String analyzer, String text, String right, String wrong)
            throws IOException {
        var index = new MemoryIndex(
                schema("0.6", analysis, analyzer),
                Stream.of(right, wrong)
                        .map(title -> json("{'title': '" + title + "'}"))
                        .toList());
        assertThat(index.search(json("{'match': {'title': {'query': '" + text + "', 'operator': 'and'}}}")))
                .containsOnlyKeys("d0");
        assertThat(index.search(json("{'match_phrase': {'title': '" + text + "'}}")))
                .containsOnlyKeys("d0");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            0.4 | {} | smartcn | feature level 3
            0.4 | {'analyzer': {'own': {'type': 'smartcn'}}} | own | feature level 3
            0.4 | {'filter': {'f': {'type': 'smartcn_stop'}}} | standard | feature level 3
            0.4 | {'analyzer': {'own': {'tokenizer': 'path_hierarchy'}}} | own | feature level 3
            0.6 | {'tokenizer': {'t': {'type': 'path_hierarchy', 'delimiter': '::'}}} | standard | one character
            0.6 | {'filter': {'f': {'type': 'dictionary_decompounder', 'word_list_path': 'x'}}} | standard | [word_list]
            """)
    void aRefusalNamesItsCause(String edition, String analysis, String analyzer, String cause) {
        assertThatThrownBy(() -> schema(edition, analysis, analyzer))
                .isInstanceOf(SluiceException.class)
                .hasMessageContaining(cause);
    }
}
