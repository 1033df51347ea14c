package io.sluice.tool.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class SeenIdsTest {
    @Test
    void keepsTheLastOfEachIdAsItGrows() throws IOException {
        try (SeenIds seen = new SeenIds()) {
            for (int i = 0; i < 30_000; i++) {
                String id = "é" + i % 20_000;
                assertThat(seen.get(id)).isEqualTo(i < 20_000 ? null : nth(i - 20_000));
                seen.put(id, nth(i));
            }
            for (int i = 10_000; i < 30_000; i++)
                assertThat(seen.get("é" + i % 20_000)).isEqualTo(nth(i));
        }
    }

    private static SeenIds.Seen nth(int line) {
        return new SeenIds.Seen(line % 3 == 0 ? null : "seller ü" + line, line, -line, 7L * line);
    }
}
