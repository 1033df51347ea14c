package io.sluice.mapping.date;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneOffset;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DateFormatTest {
    @Test
    void threadsReadAndPrintWeeksAlike() {
        DateFormat format = DateFormat.of("YYYY-'W'ww-e");
        long wednesday = Instant.parse("2026-03-04T00:00:00Z").toEpochMilli();
        assertThat(IntStream.range(0, 200_000)
                        .parallel()
                        .filter(_ -> format.parse("2026-W10-3", ZoneOffset.UTC, false) != wednesday
                                || !format.print(wednesday, ZoneOffset.UTC).equals("2026-W10-3"))
                        .count())
                .isZero();
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            YYYY-MM-dd,                       2024-03-15,               2024-03-15T00:00:00Z
            YYYY-MM-DD,                       2020-03-05,               2020-03-05T00:00:00Z
            yyyy-MM-DD HH:mm,                 2020-12-31 10:11,         2020-12-31T10:11:00Z
            yyyy-DDD,                         2020-005,                 2020-01-05T00:00:00Z
            yyyy-QQ,                          2020-03,                  2020-07-01T00:00:00Z
            YYYY-ww,                          2024-10,                  2024-03-04T00:00:00Z
            YYYY-ww,                          2021-01,                  2021-01-04T00:00:00Z
            YYYY-ww-e,                        2024-10-3,                2024-03-06T00:00:00Z
            yyyy-MM-dd hh:mm,                 2024-01-31 03:04,         2024-01-31T03:04:00Z
            yyyy-MM-dd hh:mm a,               2024-01-31 03:04 PM,      2024-01-31T15:04:00Z
            date_time_no_millis,              2024-03-05T10:11:12+0100, 2024-03-05T09:11:12Z
            date_time_no_millis,              2024-03-05T10:11:12,      2024-03-05T10:11:12Z
            date_time,                        2024-03-05T10:11:12.1+01, 2024-03-05T09:11:12.100Z
            basic_date_time,                  20240305T101112.1-05:30,  2024-03-05T15:41:12.100Z
            date_optional_time||epoch_second, 170000000,                1975-05-22T14:13:20Z
            """)
    void reads(String format, String text, Instant expected) {
        assertThat(Instant.ofEpochMilli(DateFormat.of(format).parse(text, ZoneOffset.UTC, false)))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            YYYY-MM-DD,       2020-03-05T00:00:00Z, 2020-03-05
            YYYY-MM-dd,       2024-12-30T00:00:00Z, 2024-12-30
            YYYY-ww,          2024-12-30T00:00:00Z, 2025-01
            MM DDD,           2020-03-05T00:00:00Z, 03 065
            DD 'DD of' MM,    2020-03-05T00:00:00Z, 05 DD of 03
            YYYY-DD 'M',      2020-03-05T00:00:00Z, 2020-65 M
            """, quoteCharacter = '"')
    void printsWhatASlipMeans(String format, Instant instant, String expected) {
        assertThat(DateFormat.of(format).print(instant.toEpochMilli(), ZoneOffset.UTC))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            YYYY-ww e EEE MMM,         1999-12-27T00:00:00Z, 1999-52 1 Mon Dec
            YYYY-ww e,                 2021-01-03T00:00:00Z, 2020-53 7
            basic_date_time,           2024-03-05T10:11:12Z, 20240305T101112.000Z
            date_time_no_millis,       2024-03-05T10:11:12Z, 2024-03-05T10:11:12Z
            """)
    void prints(String format, Instant instant, String expected) {
        assertThat(DateFormat.of(format).print(instant.toEpochMilli(), ZoneOffset.UTC))
                .isEqualTo(expected);
    }
}
