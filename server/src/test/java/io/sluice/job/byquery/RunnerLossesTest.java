package io.sluice.job.byquery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.schema.Records;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each runner starts at the first match again, as if none had got a round written. */
class RunnerLossesTest {
    private static final int MATCHES = 1_000;
    private static final int NOWHERE = -1;

    private final Random random = new Random(1);
    private byte[] saved = new byte[0];
    private long reached;

    /** One runner, with rounds of its own sizes. It is lost while it computes on that match, or else while it waits after the last. */
    private void runnerIsLostAt(int match) {
        RunnerLosses losses = new RunnerLosses();
        if (saved.length > 0) losses.restore(Records.fromBytes(saved, RunnerLosses.Saved.class));
        losses.watchFrom(0, () -> saved = Records.toBytes(losses.saved()));
        for (reached = 0; reached < MATCHES; reached++) {
            losses.enter(reached);
            if (reached == match) return;
            if (random.nextInt(100) == 0) losses.leave();
        }
        losses.leave();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 249, 250, 617, 999})
    void aMatchThatEndsEveryRunnerIsBlamed(int poison) {
        for (int runner = 0; runner < RunnerLosses.MOST; runner++) runnerIsLostAt(poison);
        assertThatThrownBy(() -> runnerIsLostAt(poison)).hasMessageContaining("3 nodes in a row went away");
        assertThat(reached).isEqualTo(poison);
    }

    @Test
    void runnersThatAreLostWhileTheyWaitCountForNothing() {
        for (int runner = 0; runner < 20; runner++) runnerIsLostAt(NOWHERE);
        assertThat(reached).isEqualTo(MATCHES);
    }

    @Test
    void aMatchThatOneRunnerGetsThroughIsClearedAgain() {
        for (int runner = 1; runner <= 21; runner++) runnerIsLostAt(runner % 3 == 0 ? NOWHERE : 7);
        assertThat(reached).isEqualTo(MATCHES);
    }

    @Test
    void killsAmongTheSameFewMatchesBlameNone() {
        int match = 0;
        for (int runner = 0; runner < 2_000; runner++) {
            match = (match + 1 + random.nextInt(4)) % 5;
            runnerIsLostAt(match);
        }
        runnerIsLostAt(NOWHERE);
        assertThat(reached).isEqualTo(MATCHES);
    }
}
