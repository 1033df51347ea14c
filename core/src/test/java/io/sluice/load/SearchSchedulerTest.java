package io.sluice.load;

import static io.sluice.load.SearchJobKind.ROUTED;
import static io.sluice.load.SearchJobKind.WIDE;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.load.QueueRig.Client;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rig also fails if a thread is ever idle while a job waits. */
class SearchSchedulerTest {
    private final QueueRig rig = new QueueRig();
    private final Client routed = rig.client(ROUTED, 0.5);
    private final Client wide = rig.client(WIDE, 4);

    private void load(double busy, double routedShare) {
        routed.sending(busy * routedShare * 3_800);
        wide.sending(busy * (1 - routedShare) * 497);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.05, 0.3, 0.6, 0.9})
    void threeTimesTooMuchLeavesEachKindItsPeakInGoodTimeFromTheFirstSecond(double routedShare) {
        load(0.6, routedShare);
        rig.run(20);
        load(3, routedShare);
        rig.run(20);
        for (Client client : List.of(routed, wide))
            assertThat(client.answered() / 20.0).isGreaterThan(0.9 * client.perSecond / 3);
        assertThat(routed.millis(99)).isLessThan(250);
        assertThat(wide.millis(99)).isLessThan(600);
        load(0.6, routedShare);
        rig.run(2);
        rig.run(5);
        assertThat(routed.refused + wide.refused).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKindThatComesAsOftenAsUsualIsSparedTheOthersSurge(boolean routedSurge) {
        load(0.6, 0.5);
        rig.run(10);
        Client surging = routedSurge ? routed : wide;
        surging.perSecond *= 8;
        rig.run(10);
        Client other = routedSurge ? wide : routed;
        assertThat(surging.refused).isPositive();
        assertThat(other.refused).isLessThanOrEqualTo(other.answered() / 100);
    }

    @Test
    void routedSearchesPassThoseOfAWholeIndexOfFewShardsWhichAreStillRationed() {
        routed.sending(200);
        Client unrouted = rig.client(SearchJobKind.UNROUTED, 1.1).sending(1_650);
        rig.run(10);
        assertThat(routed.millis(99)).isLessThan(unrouted.millis(99) / 3);
        unrouted.sending(5_000);
        rig.run(5);
        rig.run(5);
        assertThat(unrouted.refused).isPositive();
        assertThat(unrouted.millis(99)).isLessThan(250);
    }

    @Test
    void nothingIsRefusedOnABusyNodeOrInAShortBurst() {
        for (double[] busyAndSeconds : new double[][] {{0.85, 30}, {0.6, 1}, {3, 0.08}, {0.6, 10}}) {
            load(busyAndSeconds[0], 0.3);
            rig.run(busyAndSeconds[1]);
            assertThat(routed.refused + wide.refused).isZero();
        }
    }

    @ParameterizedTest
    @CsvSource({"ROUTED, 500, 16", "WIDE, 500, 16", "ROUTED, 500, 64", "ROUTED, 60000, 4"})
    void slowSearchesGiveWayThoughNothingTellsTheirCallerApart(SearchJobKind kind, int millis, int connections) {
        load(0.5, 0.3);
        rig.run(5);
        rig.client(kind, millis).on(connections);
        rig.run(3);
        rig.run(20);
        assertThat(routed.refused + wide.refused).isZero();
        assertThat(routed.millis(99)).isLessThan(25);
        assertThat(wide.millis(99)).isLessThan(150);
        assertThat(rig.mostStarted).isLessThan(30);
    }

    @Test
    void aCrowdOfSlowSearchesIsRefusedLongBeforeItWouldTimeOut() {
        Client crowd = rig.client(ROUTED, 4_000).crowdOf(130);
        rig.run(8);
        assertThat(crowd.refused).isGreaterThan(65);
        rig.run(22);
        assertThat(rig.queue.queued(ROUTED)).isLessThan(15);
    }

    /** One that costs a little more than most is set aside with the slow ones, and must not share their fate. */
    @Test
    void noOrdinarySearchWaitsAlongWithACrowdOfSlowOnes() {
        load(0.5, 0.3);
        rig.run(5);
        rig.client(ROUTED, 2_000).on(64);
        rig.run(3);
        rig.run(120);
        assertThat(routed.refused + wide.refused).isZero();
        assertThat(Math.max(routed.longestMillis(), wide.longestMillis())).isLessThan(5_000);
        assertThat(routed.millis(99)).isLessThan(25);
        assertThat(wide.millis(99)).isLessThan(150);
    }

    /** So it is on a cold node, whose first searches are mostly slow. */
    @Test
    void noTrialIsPassedOverForAsLongAsOthersMustStartOver() {
        Client ordinary = rig.client(SearchJobKind.UNROUTED, 12)
                .spreadBy(0)
                .givingUpAfter(10)
                .on(16);
        rig.client(SearchJobKind.UNROUTED, 300).on(48);
        rig.run(20);
        assertThat(ordinary.timedOut + ordinary.refused).isZero();
    }

    /** If they were, cheaper ones would keep entering, and they would queue where no admission sees it. */
    @Test
    void theCostlyEndOfOrdinarySearchesIsNotTakenForACrowd() {
        Client uneven = rig.client(SearchJobKind.UNROUTED, 5).spreadBy(1.5).sending(800);
        rig.run(30);
        assertThat(uneven.millis(99)).isLessThan(2_000);
    }

    @Test
    void aCrowdThatCanBeAnsweredInTimeIs() {
        Client crowd = rig.client(ROUTED, 250).crowdOf(130);
        rig.run(30);
        assertThat(crowd.answered()).isEqualTo(130);
    }

    @Test
    void slowSearchesAreNotStarved() {
        load(3, 0.3);
        Client slow = rig.client(ROUTED, 200).sending(2);
        slow.caller = () -> new Caller("", "", "report");
        rig.run(30);
        assertThat(slow.answered()).isGreaterThan(15);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyTheCallerWhoFloodsIsRefused(boolean newIdEachTime) {
        load(0.3, 1);
        routed.caller = () -> new Caller("shop", "proxy", "request " + rig.now);
        Client flood = rig.client(ROUTED, 0.5).sending(12_000);
        flood.caller = () ->
                newIdEachTime ? new Caller("shop", "laptop", "flood " + rig.now) : new Caller("shop", "proxy", "flood");
        rig.run(3);
        rig.run(10);
        assertThat(routed.refused).isZero();
        assertThat(routed.millis(99)).isLessThan(25);
        assertThat(flood.refused).isPositive();
    }

    /** As when several servers of one shop send its searches. Eight of them are each just about heavy. */
    @ParameterizedTest
    @ValueSource(ints = {5, 8, 9})
    void equalCallersWaitAlike(int callers) {
        QueueRig large = new QueueRig(8);
        Random lots = new Random(3);
        Client shop = large.client(WIDE, 2.2).sending(2_000);
        shop.caller = () -> new Caller("shop", "server " + lots.nextInt(callers), "");
        large.run(5);
        shop.sending(4_400);
        large.run(10);
        assertThat(shop.answered()).isGreaterThan(10 * 3_400);
        assertThat(shop.millis(50)).as("none passes the others").isGreaterThan(50);
        assertThat(shop.millis(99)).isLessThan(600);
    }

    @ParameterizedTest
    @CsvSource({"1, 200", "4, 8", "3, 60"})
    void aCallerWithOneConnectionPassesFloodsWhoseQueuesAreSecondsLong(int floods, int connections) {
        for (int i = 0; i < floods; i++) {
            Caller flood = new Caller("shop", "proxy", "flood " + i);
            rig.client(ROUTED, 7).alike().on(connections).caller = () -> flood;
        }
        rig.run(2);
        Client light = rig.client(ROUTED, 7).alike().sending(3);
        light.caller = () -> new Caller("shop", "proxy", "light");
        rig.run(20);
        assertThat(light.millis(50)).isLessThan(60);
    }

    @Test
    void spareTurnsGoToOrdinarySearchesAndNotToLongOnes() {
        QueueRig large = new QueueRig(8, 3);
        Client ordinary = large.client(WIDE, 2).on(40);
        large.run(1);
        assertThat(large.queue.totals().running()).isEqualTo(11);
        assertThat(ordinary.answered()).isGreaterThan(5_000);

        QueueRig crowded = new QueueRig(8, 3);
        Client crowd = crowded.client(WIDE, 3_000).alike().crowdOf(20);
        crowded.run(2);
        assertThat(crowded.queue.totals().running()).isEqualTo(8);
        crowded.run(10);
        assertThat(crowd.answered()).isEqualTo(20);
    }

    @Test
    void fewSlowSearchesAreUnderWayWhileMemoryIsShort() {
        rig.shortOfMemory = true;
        Client slow = rig.client(WIDE, 500).on(16);
        rig.run(20);
        assertThat(rig.mostStarted).isLessThanOrEqualTo(3 * QueueRig.THREADS);
        assertThat(slow.answered()).isGreaterThan(50);
    }

    @Test
    void aLaterStepOfASearchIsNotRefused() {
        load(3, 0.3);
        Client fetches = rig.client(SearchJobKind.FOLLOW_UP, 0.2).sending(300);
        rig.run(5);
        assertThat(fetches.refused).isZero();
        assertThat(fetches.millis(99)).isLessThan(10);
    }
}
