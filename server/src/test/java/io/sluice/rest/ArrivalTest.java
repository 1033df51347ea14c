package io.sluice.rest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.runtime.Deadline;
import io.sluice.write.route.RequestAge;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArrivalTest {
    private boolean clientLeft;
    private long unreadMillis;
    private boolean heldBack;
    private boolean followed;

    private Arrival arrival(long stoodMillis, long silentMillis) {
        Arrival arrival = new Arrival(new ArrivalTrace() {
            @Override
            public long stoodMillis() {
                return stoodMillis;
            }

            @Override
            public long silentMillis() {
                return clientLeft ? -1 : silentMillis;
            }

            @Override
            public long unreadMillis() {
                return unreadMillis;
            }

            @Override
            public boolean mayHaveBeenHeldBack() {
                return heldBack;
            }

            @Override
            public boolean sharesSocket() {
                return followed;
            }

            @Override
            public boolean isClosing() {
                return clientLeft;
            }
        });
        arrival.onWhole();
        return arrival;
    }

    @ParameterizedTest
    @CsvSource({"30000, -1, true", "0, 30000, true", "0, -1, false", "15000, 15000, false"})
    void aWaitBeforeTheRequestWasReadCountsOnce(long stoodMillis, long silentMillis, boolean passed) {
        assertThat(arrival(stoodMillis, silentMillis).deadline().hasPassed()).isEqualTo(passed);
    }

    @ParameterizedTest
    @CsvSource({"2000, 2, true", "2000, 30, false", "2000, -1, false", "30000, 300, true", "30000, -1, true"})
    void aTimeoutCanOnlyBringTheDeadlineForward(long waitedMillis, long timeoutSeconds, boolean passed) {
        Deadline deadline = arrival(0, waitedMillis).deadlineWhileAwaited(Duration.ofSeconds(timeoutSeconds));
        assertThat(deadline.hasPassed()).isEqualTo(passed);
    }

    @ParameterizedTest
    @CsvSource({"2000, 0, false", "30000, 0, true", "30000, 300, false", "300000, 300, true"})
    void triesGoOnForAsLongAsTheyWereAskedTo(long waitedMillis, long patienceSeconds, boolean passed) {
        assertThat(arrival(0, waitedMillis)
                        .deadlineOfTries(Duration.ofSeconds(patienceSeconds))
                        .hasPassed())
                .isEqualTo(passed);
    }

    @Test
    void aClientThatGivesUpEndsItsChangeAndNotItsWrite() {
        Arrival arrival = arrival(0, 3_000);
        Deadline ofChange = arrival.deadlineWhileAwaited(Duration.ofSeconds(30));
        clientLeft = true;
        assertThat(ofChange.hasPassed()).isTrue();
        assertThat(arrival.deadline().hasPassed()).isFalse();
    }

    @Test
    void aRequestKeepsItsAgeWhenItsSocketCloses() {
        Arrival arrival = arrival(0, 1_000);
        clientLeft = true;
        assertThat(arrival.age()).isEqualTo(new RequestAge(996, 1_010));
    }

    @ParameterizedTest
    @CsvSource({"-1, false, false, 1200", "0, true, false, 1200", "200, false, true, 1200", "200, false, false, 210"})
    void aRequestThatTheKernelCannotDateMayHaveWaitedOutTheWholePause(
            long silentMillis, boolean heldBack, boolean followed, long mostMillis) {
        this.unreadMillis = 1_200;
        this.heldBack = heldBack;
        this.followed = followed;
        assertThat(arrival(0, silentMillis).age().mostMillis()).isEqualTo(mostMillis);
    }

    @Test
    void aWriteThatWasGivenUpInANeglectedSocketHasNoTimeLeft() {
        unreadMillis = 30_000;
        clientLeft = true;
        assertThat(arrival(0, 0).deadline().hasPassed()).isTrue();
    }

    @Test
    void aWaitThatMayBeJustATickOfTheKernelMayAlsoBeReal() {
        assertThat(arrival(0, 16).age()).isEqualTo(new RequestAge(0, 26));
    }
}
