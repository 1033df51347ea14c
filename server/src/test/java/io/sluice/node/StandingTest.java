package io.sluice.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.FakeView;
import io.sluice.cluster.Layout;
import io.sluice.cluster.Registration;
import io.sluice.format.Orders;
import io.sluice.format.Roll;
import io.sluice.node.Standing.State;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Moment;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class StandingTest implements Clock {
    private final FakeView view = new FakeView("self");
    private int returns;
    private long now;
    private final Standing standing =
            new Standing(this, view, new Registration("self", "", "", "here:1", 7), () -> returns++);

    private void join() {
        Layout.Member self = new Layout.Member("self", "", "", "here:1", true, false);
        standing.onProbe(false, true, true);
        view.accept(new Layout(1, 5, "other", new TreeMap<>(Map.of("self", self)), new TreeMap<>()));
        standing.onProbe(true, true, true);
    }

    private void readRoll(long version, boolean alive, long incarnation) {
        standing.onRoll(
                new Roll(1, version, List.of(new Roll.Entry("self", "here:1", alive, incarnation)), 0, 0, Orders.NONE),
                Moment.now(this));
    }

    @Test
    void aProbeThatWaitedOutAPauseVouchesForNothing() {
        assertThat(standing.state()).isEqualTo(State.JOINING);
        join();
        assertThat(standing.isLiveMember()).isTrue();
        now += 20_000;
        standing.onProbe(true, true, true);
        assertThat(standing.state()).isEqualTo(State.UNSURE);
        assertThat(standing.holdsItsName()).isFalse();
        int before = returns;
        standing.onProbe(true, true, true);
        assertThat(standing.isLiveMember()).isTrue();
        assertThat(returns).as("it reads the catalog again").isGreaterThan(before);
    }

    @Test
    void anAbsenceShorterThanTheLeaseMakesItReadTheCatalogAgain() {
        join();
        int before = returns;
        now += 200;
        standing.onCountedOut();
        assertThat(standing.isLiveMember()).isFalse();
        standing.onProbe(true, true, true);
        assertThat(standing.isLiveMember()).isTrue();
        assertThat(returns).isEqualTo(before + 1);
    }

    @Test
    void theRollTellsACutFromAMissingController() {
        join();
        now += 20_000;
        readRoll(5, true, 7);
        assertThat(standing.state()).isEqualTo(State.UNLED);
        readRoll(4, false, 0);
        assertThat(standing.state()).as("that roll is older than its layout").isEqualTo(State.UNLED);
        readRoll(6, false, 0);
        assertThat(standing.state()).isEqualTo(State.ABSENT);
        assertThat(standing.isKnown()).isFalse();
        assertThat(standing.holdsItsName()).isTrue();
        readRoll(7, true, 8);
        assertThat(standing.state()).isEqualTo(State.REPLACED);
        assertThat(standing.holdsItsName()).isFalse();
    }

    @Test
    void onlyANodeWhoseNameIsFreeAsksToReturn() {
        join();
        now += 20_000;
        readRoll(6, true, 8);
        assertThat(standing.droppedInEpoch()).isZero();
        standing.onRoll(new Roll(2, 1, List.of(), 0, 0, Orders.NONE), Moment.now(this));
        assertThat(standing.droppedInEpoch()).isEqualTo(2);
    }

    @Test
    void aControllerThatMayHaveARivalDoesNotVouchForTheCatalog() {
        join();
        for (int probes = 0; probes < 10; probes++) {
            now += 200;
            standing.onProbe(true, false, true);
        }
        assertThat(standing.state()).isEqualTo(State.MEMBER);
        assertThat(standing.isLiveMember()).isFalse();

        int before = returns;
        standing.onProbe(true, true, true);
        assertThat(standing.isLiveMember()).isTrue();
        assertThat(returns).as("it reads the catalog again").isGreaterThan(before);
    }

    @Test
    void aNodeThatIsNotProbedKnowsTheMembersOnlyByAFreshRollOfItsOwnLayout() {
        join();
        assertThat(standing.knowsMembers()).isTrue();
        now += 2_000;
        assertThat(standing.knowsMembers()).isFalse();
        readRoll(5, true, 7);
        assertThat(standing.knowsMembers()).isTrue();
        now += 2_000;
        assertThat(standing.knowsMembers()).isFalse();
        readRoll(6, true, 7);
        assertThat(standing.knowsMembers()).isFalse();
    }

    @Test
    void aNodeThatTheRollHasDroppedHoldsNoName() {
        join();
        now += 2_000;
        standing.onRoll(new Roll(1, 6, List.of(), 0, 0, Orders.NONE), Moment.now(this));
        assertThat(standing.holdsItsName()).isFalse();
    }

    private void readAnothersRoll(long epoch, long incarnation, long beat) {
        standing.onRoll(
                new Roll(epoch, 1, List.of(new Roll.Entry("self", "here:1", true, incarnation)), 0, beat, Orders.NONE),
                Moment.now(this));
    }

    private void beProbedFor(long millis, boolean holdsRoll) {
        for (long end = now + millis; now < end; now += 200) standing.onProbe(true, true, holdsRoll);
    }

    @Test
    void aControllerThatHasLostTheRollLeavesTheNameToTheRoll() {
        join();
        beProbedFor(5_000, false);
        assertThat(standing.isMember())
                .as("it stays ready in an outage of the store")
                .isTrue();
        assertThat(standing.holdsItsName()).isFalse();
        assertThat(standing.isKnown()).isFalse();
        assertThat(standing.knowsMembers()).isFalse();
        readRoll(5, true, 7);
        assertThat(standing.holdsItsName()).isTrue();
        for (long epoch : new long[] {0, 2}) {
            readAnothersRoll(epoch, 8, 0);
            assertThat(standing.isLiveMember()).isFalse();
            assertThat(standing.holdsItsName()).isFalse();
            assertThat(standing.isKnown()).isFalse();
        }
    }

    @Test
    void aRollThatWasReadBeforeAControllerCalledIsNoNews() {
        readAnothersRoll(0, 6, 1);
        join();
        beProbedFor(1_000, true);
        now += 2_000;
        assertThat(standing.state()).isEqualTo(State.UNLED);
        assertThat(standing.holdsItsName()).isTrue();
        assertThat(standing.isOverruled()).isFalse();
        readAnothersRoll(0, 0, 1);
        assertThat(standing.isOverruled()).isTrue();
    }

    @Test
    void aControllerIsSupersededOnceAnotherHasKeptTheRollForALease() {
        join();
        for (int seconds = 0; seconds <= 8; seconds++) {
            assertThat(standing.isSuperseded()).isFalse();
            beProbedFor(1_000, false);
            readAnothersRoll(2, 0, 0);
        }
        assertThat(standing.isSuperseded()).isTrue();
        beProbedFor(20_000, false);
        readAnothersRoll(2, 0, 0);
        assertThat(standing.isSuperseded()).as("the store was down for all").isFalse();
    }

    @Override
    public long millis() {
        return now;
    }

    @Override
    public long wallMillis() {
        return now;
    }
}
