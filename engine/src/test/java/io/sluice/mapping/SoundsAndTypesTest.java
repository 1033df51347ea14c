package io.sluice.mapping;

import static io.sluice.compare.Dice.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The filters {@code phonetic} and {@code keep_types}. */
class SoundsAndTypesTest {
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            'phonetic'                                                         ; phone fone 42 ; FN@0 FN@1 42@2
            {'type': 'phonetic', 'replace': false}                             ; joe bloggs    ; J@0 joe@0 BLKS@1 bloggs@1
            {'type': 'phonetic', 'encoder': 'double_metaphone'}                ; smith         ; SM0@0 XMT@0
            {'type': 'phonetic', 'encoder': 'soundex'}                         ; robert café   ; R163@0 café@1
            {'type': 'keep_types', 'types': ['<NUM>']}                         ; size 42       ; 42@1
            {'type': 'keep_types', 'types': ['<NUM>'], 'mode': 'exclude'}      ; size 42       ; size@0
            """)
    void makes(String filter, String text, String expected) {
        assertThat(tokens("standard", filter, text)).containsExactly(expected.split(" "));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "metaphone",
                "double_metaphone",
                "soundex",
                "refined_soundex",
                "caverphone1",
                "caverphone2",
                "cologne",
                "nysiis",
                "beider_morse"
            })
    void everyEncoderHearsNoDoubleLetterAndKeepsAnyWord(String encoder) {
        String filter = "{'type': 'phonetic', 'encoder': '" + encoder + "'}";
        assertThat(tokens("keyword", filter, "ballon")).containsAnyElementsOf(tokens("keyword", filter, "balon"));
        for (String odd : List.of(" ", "-", "h", "ß", "机", "😀", "de la ".repeat(10), "ab".repeat(200)))
            assertThat(tokens("keyword", filter, odd)).as(odd).isNotEmpty();
    }

    @Test
    void anUnknownLanguageIsRefused() {
        String filter = "{'type': 'phonetic', 'encoder': 'beider_morse', 'languageset': '%s'}";
        assertThat(tokens("keyword", filter.formatted("french"), "chapeau"))
                .containsAnyElementsOf(tokens("keyword", filter.formatted("french"), "chapo"));
        assertThatThrownBy(() -> tokens("keyword", filter.formatted("elvish"), "a"))
                .hasMessageContaining("[languageset]");
    }

    private static List<String> tokens(String tokenizer, String filter, String text) {
        return AnalyzeRequest.answer(
                        null,
                        json("{'tokenizer': '%s', 'filter': [%s], 'text': '%s'}".formatted(tokenizer, filter, text)))
                .path("tokens")
                .valueStream()
                .map(token -> token.path("token").asText() + "@" + token.path("position"))
                .toList();
    }
}
