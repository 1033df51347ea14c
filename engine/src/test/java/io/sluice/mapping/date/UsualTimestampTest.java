package io.sluice.mapping.date;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.ZoneId;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class UsualTimestampTest {
    private static final ZoneId ZONE = ZoneId.of("Asia/Kathmandu");
    private static final String SLIPS = "0123456789-+:.,TZz ٣";

    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itReadsAndRefusesWhatTheGeneralLayoutDoes(boolean padded) {
        DateLayout general = DateLayout.Calendar.optionalTime(padded);
        int read = 0;
        for (int i = 0; i < 20_000; i++) {
            String text = nearlyATimestamp();
            boolean roundUp = i % 10 == 0;
            OptionalLong expected = general.parse(text, ZONE, roundUp);
            assertThat(new UsualTimestamp(general).parse(text, ZONE, roundUp))
                    .as(text)
                    .isEqualTo(expected);
            if (expected.isPresent()) read++;
        }
        assertThat(read).isBetween(5_000, 15_000);
    }

    private String nearlyATimestamp() {
        if (random.nextInt(10) == 0) return Long.toString(random.nextLong() >>> random.nextInt(Long.SIZE));
        StringBuilder text = new StringBuilder(String.format(
                Locale.ROOT,
                "%04d-%02d-%02dT%02d:%02d:%02d.%010d",
                random.nextBoolean() ? random.nextInt(10_000) : 100 * random.nextInt(100),
                random.nextInt(14),
                random.nextBoolean() ? random.nextInt(33) : random.nextInt(28, 32),
                random.nextInt(25),
                random.nextInt(61),
                random.nextInt(61),
                random.nextLong(10_000_000_000L)));
        text.setLength(random.nextInt(18, text.length() + 1));
        text.append('Z');
        if (random.nextInt(5) == 0)
            text.setCharAt(random.nextInt(text.length()), SLIPS.charAt(random.nextInt(SLIPS.length())));
        return text.toString();
    }
}
