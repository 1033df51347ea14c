package io.sluice.search.highlight;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.compare.Dice;
import java.text.BreakIterator;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;

class SentencesTest {
    private static final List<String> PARTS = List.of(
            "oak", "Oak", " ", " ", ". ", ".", "!", "?", "\"", "(", ")", "7", "\n", "É", "é", "。", "\u2029", "\u0964",
            "\u0301", "😀");

    @Test
    void theyEndWhereTheJdkEndsThem() {
        Dice dice = new Dice(1);
        BreakIterator plain = BreakIterator.getSentenceInstance(Locale.ROOT);
        for (int i = 0; i < 100_000; i++) {
            String text = String.join(
                    "",
                    dice.some(
                            1, 20, () -> dice.oneIn(5) ? Character.toString(dice.between(0, 127)) : dice.among(PARTS)));
            var sentences = new Sentences(text);
            sentences.within(0, text.length());
            plain.setText(text);
            while (plain.next() != BreakIterator.DONE)
                assertThat(sentences.next()).as(text).isEqualTo(plain.current());
        }
    }
}
