package io.sluice.job.branch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class TriesTest {
    @Test
    void aLaterRunnerKnowsWhichShardsEachTryWasUnsureOf() {
        byte[] saved = Tries.decode(new byte[0])
                .with("first")
                .withClockWentBack("first", List.of(0, 12))
                .with("second")
                .encode();

        Tries tries = Tries.decode(saved);

        assertThat(tries.uuids()).containsExactly("first", "second");
        assertThat(tries.clockWentBack("first")).containsExactly(0, 12);
        assertThat(tries.clockWentBack("second")).isEmpty();
    }
}
