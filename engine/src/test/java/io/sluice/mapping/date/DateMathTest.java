package io.sluice.mapping.date;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DateMathTest {
    private static final long NOW = Instant.parse("2026-03-31T12:34:56.789Z").toEpochMilli();

    @ParameterizedTest
    @CsvSource(textBlock = """
            date_optional_time, UTC,           now-1M/d,        2026-02-28T00:00:00Z,     2026-02-28T23:59:59.999Z
            date_optional_time, UTC,           now/w,           2026-03-30T00:00:00Z,     2026-04-05T23:59:59.999Z
            date_optional_time, Europe/Berlin, now-2d/d,        2026-03-28T23:00:00Z,     2026-03-29T21:59:59.999Z
            date_optional_time, America/Santiago, 2025-09-07||/d, 2025-09-07T04:00:00Z,   2025-09-08T02:59:59.999Z
            date_optional_time, America/Santiago, 2025-04-05,   2025-04-05T03:00:00Z,     2025-04-06T03:59:59.999Z
            date_optional_time, America/Santiago, 2025-04-05T23:30, 2025-04-06T02:30:00Z, 2025-04-06T02:30:59.999Z
            date_optional_time, America/Havana, 2025-11-02T12||/d, 2025-11-02T04:00:00Z,  2025-11-03T04:59:59.999Z
            date_optional_time, UTC,           2026-1-5||+y+2h, 2027-01-05T02:00:00Z,     2027-01-05T02:00:00Z
            date_optional_time, UTC,           2026-02,         2026-02-01T00:00:00Z,     2026-02-01T23:59:59.999Z
            date_optional_time, +02:00,        2026-02-09T10,   2026-02-09T08:00:00Z,     2026-02-09T08:59:59.999Z
            date_optional_time, +02:00,        2026-02-09T10:00:00.25Z, 2026-02-09T10:00:00.250Z, 2026-02-09T10:00:00.250Z
            dd/MM/yyyy||year,   UTC,           09/02/2026,      2026-02-09T00:00:00Z,     2026-02-09T23:59:59.999Z
            epoch_second,       UTC,           -1,              1969-12-31T23:59:59Z,     1969-12-31T23:59:59.999Z
            """)
    void roundsBothWays(String format, ZoneId zone, String text, Instant down, Instant up) {
        var dates = new DateMath(DateFormat.of(format), zone);
        assertThat(Instant.ofEpochMilli(dates.evaluate(text, false, () -> NOW))).isEqualTo(down);
        assertThat(Instant.ofEpochMilli(dates.evaluate(text, true, () -> NOW))).isEqualTo(up);
    }
}
