package io.sluice.rest.admin.indices;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.catalog.SnapshotEntry;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapshotNamesTest {
    private static final List<SnapshotEntry> ALL = Stream.of("daily-1", "monthly-1", "monthly-2")
            .map(name -> new SnapshotEntry(name, name, List.of(), 1, "{}", 0, 0, SnapshotEntry.State.SUCCESS, "", true))
            .toList();

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            *,-monthly-*; daily-1
            _all,-monthly-1,-absent; daily-1,monthly-2
            *,-monthly-*,monthly-2; daily-1,monthly-2
            """)
    void anExclusionTakesItsMatchesAway(String names, String expected) {
        assertThat(SnapshotNames.matching(ALL, List.of(names.split(",", -1)), false))
                .extracting(SnapshotEntry::name)
                .containsExactly(expected.split(",", -1));
    }
}
