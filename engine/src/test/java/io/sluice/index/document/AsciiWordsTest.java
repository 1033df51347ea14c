package io.sluice.index.document;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The words must be exactly those of the standard analyzer. */
final class AsciiWordsTest {
    private static final String OF_EACH_KIND = "aZ7_:,;.' \"#";

    private final Analyzer standard = new StandardAnalyzer();
    private @Nullable ListedTokens reused;

    @Test
    void everyCharacterBetweenAnyTwoKinds() throws IOException {
        for (char middle = 0; middle < 128; middle++) {
            for (String before : OF_EACH_KIND.splitWithDelimiters("", 0)) {
                for (String after : OF_EACH_KIND.splitWithDelimiters("", 0)) assertSameWords(before + middle + after);
            }
        }
    }

    @Test
    void everyRunOfFiveKinds() throws IOException {
        int kinds = OF_EACH_KIND.length();
        char[] text = new char[5];
        for (int number = 0; number < Math.pow(kinds, text.length); number++) {
            for (int at = 0, rest = number; at < text.length; at++, rest /= kinds)
                text[at] = OF_EACH_KIND.charAt(rest % kinds);
            assertSameWords(new String(text));
        }
    }

    @Test
    void longTexts() throws IOException {
        Random random = new Random(1);
        for (int round = 0; round < 3_000; round++) {
            StringBuilder text = new StringBuilder();
            for (int left = random.nextInt(300); left > 0; left--) {
                if (random.nextInt(100) == 0)
                    text.append(' ')
                            .repeat("x_1".charAt(left % 3), random.nextInt(200))
                            .append(' ');
                else if (random.nextBoolean()) text.append(OF_EACH_KIND.charAt(random.nextInt(OF_EACH_KIND.length())));
                else text.append((char) random.nextInt(128));
            }
            assertSameWords(text.toString());
        }
    }

    @Test
    void otherTextsAreLeftToTheAnalyzer() {
        for (String text : List.of("größe", "a\u0161", "half \uD83D", "x".repeat(256), "_".repeat(300) + "a"))
            assertThat(ListedTokens.ofStandard(text, 0, null)).as(text).isNull();
    }

    private void assertSameWords(String text) throws IOException {
        reused = Objects.requireNonNull(ListedTokens.ofStandard(text, 0, reused), text);
        assertThat(read(reused)).as(text).isEqualTo(read(standard.tokenStream("", text)));
    }

    private static List<String> read(TokenStream tokens) throws IOException {
        List<String> read = new ArrayList<>();
        try (tokens) {
            TermToBytesRefAttribute term = tokens.getAttribute(TermToBytesRefAttribute.class);
            PositionIncrementAttribute increment = tokens.getAttribute(PositionIncrementAttribute.class);
            tokens.reset();
            while (tokens.incrementToken())
                read.add(increment.getPositionIncrement() + " "
                        + term.getBytesRef().utf8ToString());
            tokens.end();
            read.add("then " + increment.getPositionIncrement());
        }
        return read;
    }
}
