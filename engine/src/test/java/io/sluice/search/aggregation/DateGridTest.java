package io.sluice.search.aggregation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.json.Json;
import io.sluice.search.syntax.Options;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DateGridTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            calendar_interval | month   | Z                 | 0  | 2024-02-29T23:59:59Z | 2024-02-01T00:00:00Z | 2024-03-01T00:00:00Z
            calendar_interval | 1q      | -05:00            | 0  | 2024-04-01T01:00:00Z | 2024-01-01T05:00:00Z | 2024-04-01T05:00:00Z
            calendar_interval | week    | Z                 | 6h | 1969-12-29T05:00:00Z | 1969-12-22T06:00:00Z | 1969-12-29T06:00:00Z
            calendar_interval | day     | Europe/Berlin     | 0  | 2024-10-27T22:30:00Z | 2024-10-26T22:00:00Z | 2024-10-27T23:00:00Z
            calendar_interval | day     | America/Sao_Paulo | 0  | 2017-10-15T12:00:00Z | 2017-10-15T03:00:00Z | 2017-10-16T02:00:00Z
            calendar_interval | hour    | Europe/Berlin     | 0  | 2024-10-27T00:30:00Z | 2024-10-27T00:00:00Z | 2024-10-27T01:00:00Z
            fixed_interval    | 12h     | Europe/Berlin     | 0  | 2024-03-31T05:00:00Z | 2024-03-30T23:00:00Z | 2024-03-31T10:00:00Z
            fixed_interval    | 2h      | Europe/Berlin     | 0  | 2024-03-31T01:30:00Z | 2024-03-31T01:00:00Z | 2024-03-31T02:00:00Z
            """)
    void bucketsFollowTheZonesClocks(
            String kind, String interval, String zone, String offset, Instant value, Instant key, Instant next) {
        Grid grid = DateGrid.parse(Options.of(
                "date_histogram",
                Json.object().put(kind, interval).put("time_zone", zone).put("offset", offset)));
        double step = grid.stepOf((double) value.toEpochMilli());
        assertThat(Instant.ofEpochMilli((long) grid.keyOf(step))).isEqualTo(key);
        assertThat(Instant.ofEpochMilli((long) grid.keyOf(grid.after(step)))).isEqualTo(next);
    }
}
