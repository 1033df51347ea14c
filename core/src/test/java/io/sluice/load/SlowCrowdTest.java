package io.sluice.load;

import static io.sluice.load.QueueRig.THREADS;
import static io.sluice.load.SearchJobKind.ROUTED;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.load.QueueRig.Client;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** More slow searches than the threads can finish before they time out. */
class SlowCrowdTest {
    private final QueueRig rig = new QueueRig();

    private Client slow(int millis) {
        return rig.client(ROUTED, millis).alike().givingUpAfter(30);
    }

    private static double couldFinish(double seconds, int millis) {
        return THREADS * Math.floor(seconds * 1_000 / millis);
    }

    @ParameterizedTest
    @CsvSource({
        "ROUTED, 20, 8000, 30", "WIDE, 20, 8000, 30", "ROUTED, 400, 2000, 30", "WIDE, 400, 2000, 30",
        "ROUTED, 60, 3000, 30", "ROUTED, 10, 20000, 30", "ROUTED, 20, 1500, 5", "ROUTED, 40, 8000, 120"
    })
    void mostOfWhatCanBeFinishedIsAndTheRestIsRefused(SearchJobKind kind, int searches, int millis, int timeout) {
        Client crowd = rig.client(kind, millis).alike().givingUpAfter(timeout).crowdOf(searches);
        rig.run(0.1 + 0.4 * timeout);
        int refusedEarly = crowd.refused;
        int answeredEarly = crowd.answered();
        rig.run(0.7 * timeout);
        assertThat((double) answeredEarly + crowd.answered()).isGreaterThan(0.6 * couldFinish(timeout, millis));
        assertThat(refusedEarly).isGreaterThanOrEqualTo(crowd.refused);
        assertThat(crowd.timedOut).isLessThanOrEqualTo(THREADS);
    }

    @Test
    void soItIsIfNoTwoLookAlike() {
        Client crowd = slow(8_000).crowdOf(20);
        crowd.shape = new Random(3)::nextInt;
        rig.run(31);
        assertThat(crowd.answered()).isGreaterThanOrEqualTo(4);
        assertThat(crowd.timedOut).isLessThanOrEqualTo(THREADS);
    }

    @Test
    void aFewThatWouldAllTimeOutTogetherDoNot() {
        Client few = slow(17_000).crowdOf(2 * THREADS);
        rig.run(31);
        assertThat(few.answered()).isEqualTo(THREADS);
    }

    @Test
    void theOldestDoNotHoldBackOneWhoseLockTheyWaitFor() {
        Client crowd = slow(1_000).crowdOf(8).lockedBy(7);
        rig.run(20);
        assertThat(crowd.answered()).isEqualTo(8);
    }

    @Test
    void aSearchThatWaitsForNoOtherIsLeftToTimeOut() {
        Client endless = slow(60_000).crowdOf(THREADS);
        rig.run(31);
        assertThat(endless.timedOut).isEqualTo(THREADS);
    }

    @ParameterizedTest
    @ValueSource(ints = {64, 400})
    void aCrowdThatComesAgainAtOnceLeavesOthersAloneAndIsStillServed(int connections) {
        Client cheap = rig.client(ROUTED, 0.5).sending(200);
        Client middling = rig.client(ROUTED, 150).alike().sending(0.5);
        rig.run(5);
        Client crowd = slow(2_000).on(connections);
        rig.run(5);
        assertThat(cheap.longestMillis()).isLessThan(500);
        rig.run(60);
        assertThat(cheap.refused + middling.refused).isZero();
        assertThat(cheap.millis(99)).isLessThan(25);
        assertThat(cheap.longestMillis()).isLessThan(250);
        assertThat(middling.longestMillis()).isLessThan(1_000);
        assertThat((double) crowd.answered()).isGreaterThan(0.7 * couldFinish(60, 2_000));
        assertThat(crowd.timedOut).isLessThanOrEqualTo(THREADS);
    }

    @Test
    void cheapSearchesThatLookLikeTheCrowdAreStillTried() {
        Client crowd = slow(2_000);
        Client cheap = rig.client(ROUTED, 0.5).sending(20);
        cheap.shape = crowd.shape;
        rig.run(5);
        crowd.sending(20);
        rig.run(60);
        assertThat(cheap.refused).isZero();
        assertThat(cheap.millis(99)).isLessThan(25);
        assertThat(crowd.answered()).isGreaterThan(20);
    }

    @Test
    void aCrowdThatLooksLikeAFewCheapSearchesLeavesOthersAlone() {
        Client cheap = rig.client(ROUTED, 0.5).sending(200);
        Client crowd = slow(2_000);
        Client alike = rig.client(ROUTED, 0.5).sending(2);
        alike.shape = crowd.shape;
        rig.run(20);
        crowd.sending(400);
        rig.run(3);
        rig.run(60);
        assertThat(cheap.refused).isLessThan(cheap.answered() / 100);
        assertThat(cheap.millis(99)).isLessThan(100);
        assertThat(crowd.answered()).isGreaterThan(Math.max(15, 2 * crowd.timedOut));
    }

    @Test
    void anotherCallersSlowSearchDoesNotWaitForTheCrowd() {
        slow(4_000).on(64).caller = () -> new Caller("shop", "laptop", "");
        rig.run(10);
        Client other = slow(4_000).crowdOf(1);
        other.caller = () -> new Caller("reports", "server", "");
        rig.run(20);
        assertThat(other.answered()).isOne();
    }

    @Test
    void aCrowdOfUnevenCostsIsMostlyAnsweredOrRefused() {
        Client crowd = rig.client(ROUTED, 2_000).givingUpAfter(30).on(100);
        rig.run(120);
        assertThat(crowd.answered()).isGreaterThan(80);
        assertThat(crowd.timedOut).isLessThan(crowd.answered() / 5);
    }
}
