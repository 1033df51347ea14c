package io.sluice.mapping.analysis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.StringReader;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.CharFilter;
import org.apache.lucene.analysis.pattern.PatternReplaceCharFilter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MeteredPatternTest {
    private static final List<String> PIECES = List.of(
            "a",
            "b",
            "é",
            "😀",
            ".",
            "\\d",
            "\\b",
            "\\G",
            "^",
            "$",
            "(",
            "(",
            ")",
            ")",
            "(?:",
            "(?=",
            "(?!",
            "(?<=",
            "(?<!",
            "(?>",
            "(?i)",
            "(?i:",
            "(?<n>",
            "|",
            "*",
            "+",
            "?",
            "*?",
            "++",
            "{2}",
            "{1,2}",
            "[ab]",
            "[^a]",
            "[]|)]",
            "[a[)*]]",
            "[a&&[^]]]",
            "\\)",
            "\\|",
            "\\Q)|*\\E",
            "\\p{L}",
            "\\x{61}",
            "\\1",
            "\\k<n>",
            "]",
            "}",
            " ",
            "\\cA",
            "\\\\");

    @Test
    void replacesAsJavaDoesAndKeepsLucenesOffsets() throws IOException {
        Random random = new Random(1);
        int compared = 0;
        for (int round = 0; round < 100_000; round++) {
            String pattern = draw(random, PIECES, 7);
            String replacement = draw(random, List.of("x", "$0", "$1", "${n}", "\\$", "0"), 3);
            String text = draw(random, List.of("a", "b", "A", "é", "1", " ", ")", "|", "*", "]"), 8);
            String expected;
            try {
                Pattern.compile("|" + pattern).matcher("").replaceFirst(replacement);
                expected = text.replaceAll(pattern, replacement);
            } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
                continue;
            }
            String what = pattern + " -> " + replacement + " in " + text;
            try (CharFilter ours = (CharFilter) replace(pattern, replacement).inText(new StringReader(text));
                    CharFilter lucene = new PatternReplaceCharFilter(
                            Pattern.compile(pattern), replacement, new StringReader(text))) {
                assertThat(ours.readAllAsString()).as(what).isEqualTo(expected).isEqualTo(lucene.readAllAsString());
                for (int at = 0; at <= expected.length(); at++)
                    assertThat(ours.correctOffset(at)).as(what).isEqualTo(lucene.correctOffset(at));
            }
            compared++;
        }
        assertThat(compared).isGreaterThan(10_000);
    }

    /** Each would run for years. All but the first two do so without reading a character. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            (.*a){20}x        ; 1
            ((a+)+)+x         ; 1
            (a?|b?)           ; 60
            (|)               ; 60
            ^?                ; 60
            (((){999}){999}){999} ; 9
            ()\\1?            ; 60
            """)
    @Timeout(60)
    void aPatternThatWouldStallIsRefused(String piece, int times) {
        String pattern = piece.repeat(times) + "(?!)";
        String text = times == 1 ? "a".repeat(60) : "";
        assertThatThrownBy(() -> new MeteredPattern(pattern, 0).matches(text)).hasMessageContaining("too many steps");
        assertThatThrownBy(() ->
                        replace(pattern, "").inText(new StringReader(text)).read())
                .hasMessageContaining("too many steps");
    }

    @Test
    void aLongTextWorksWhateverTheThreadsStack() throws IOException {
        assertThat(replace("(a|b)+", "x")
                        .inText(new StringReader("ab".repeat(8_000)))
                        .readAllAsString())
                .isEqualTo("x");
        assertThat(replace("\\s+", " ")
                        .inText(new StringReader("a  b".repeat(250_000)))
                        .readAllAsString())
                .hasSize(750_000);
        assertThatThrownBy(() -> replace("(a|b)+", "x")
                        .inText(new StringReader("ab".repeat(500_000)))
                        .read())
                .hasMessageContaining("too many steps");
    }

    @Test
    void theTextsOfOneDocumentShareALimit() {
        MeteredPattern pattern = new MeteredPattern("(.*a){20}x", 0);
        assertThat(pattern.matches("a".repeat(9))).isFalse();
        assertThatThrownBy(() -> MeteredPattern.sharingSteps(
                        () -> IntStream.range(0, 100_000).anyMatch(_ -> pattern.matches("a".repeat(9)))))
                .hasMessageContaining("whole document");
    }

    @Test
    void aTextCannotGrowWithoutBound() {
        assertThatThrownBy(() -> replace("(?=(.*))", "$1")
                        .inText(new StringReader("a".repeat(100)))
                        .read())
                .hasMessageContaining("longer than");
    }

    private static PatternReplace replace(String pattern, String replacement) {
        MeteredPattern metered = new MeteredPattern(pattern, 0);
        return new PatternReplace(metered, metered.replacement(replacement), true);
    }

    private static String draw(Random random, List<String> pieces, int most) {
        return random.ints(random.nextInt(most + 1), 0, pieces.size())
                .mapToObj(pieces::get)
                .collect(Collectors.joining());
    }
}
