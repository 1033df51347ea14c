package io.sluice.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class WildcardsTest {
    private final Random random = new Random(1);

    private String draw(String letters) {
        return random.ints(random.nextInt(8), 0, letters.length())
                .mapToObj(at -> letters.substring(at, at + 1))
                .collect(Collectors.joining());
    }

    @Test
    void matchesAsARegularExpressionDoes() {
        for (int i = 0; i < 100_000; i++) {
            String pattern = draw("ab*");
            String text = draw("ab");
            assertThat(Wildcards.matches(pattern, text + draw("ab"), text.length()))
                    .as("%s on %s", pattern, text)
                    .isEqualTo(text.matches(pattern.replace("*", ".*")));
        }
    }

    @Test
    @Timeout(10)
    void aLongEndingIsComparedOnce() {
        String pattern = "*" + "a".repeat(150_000) + "b";
        assertThat(Wildcards.matches(pattern, "a".repeat(450_000))).isFalse();
    }
}
