package io.sluice.script.library;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.script.runtime.Run;
import java.util.Locale;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class LetterCaseTest {
    @Test
    void piecesGiveWhatTheJdkMakesOfTheWhole() {
        int[] letters = "ΣΣΣΑaσς .1-\u0301İßŉ𐐀".codePoints().toArray();
        Random random = new Random(1);
        for (int round = 0; round < 2_000; round++) {
            int[] drawn = random.ints(random.nextInt(300), 0, letters.length)
                    .map(i -> letters[i])
                    .toArray();
            String text = new String(drawn, 0, drawn.length);
            Run run = new Run(0, _ -> {});
            assertThat(LetterCase.toLowerCase(text, run)).as(text).isEqualTo(text.toLowerCase(Locale.ROOT));
            assertThat(LetterCase.toUpperCase(text, run)).as(text).isEqualTo(text.toUpperCase(Locale.ROOT));
        }
    }
}
