package io.sluice.replication.publish;

import static io.sluice.replication.publish.MergeWait.NOTICE_MILLIS;
import static io.sluice.replication.publish.MergeWait.RETURN_MILLIS;
import static io.sluice.replication.publish.MergeWait.STUCK_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.replication.message.MergeReport;
import io.sluice.replication.message.MergeReport.State;
import io.sluice.replication.publish.MergeWait.Replica;
import io.sluice.replication.publish.MergeWait.Standing;
import io.sluice.replication.publish.MergeWait.Verdict;
import java.util.List;
import org.junit.jupiter.api.Test;

final class MergeWaitTest {
    private static final long HOUR = 3_600_000;
    private static final Replica READY = replica("ready", Standing.SERVING, 0, State.READY, 0);
    private static final Replica BAD = replica("bad", Standing.SERVING, 0, State.BAD, 0);

    private MergeWait wait = new MergeWait(6L << 30, true, 0);

    @Test
    void aMergeThatNoReplicaCanFetchGoesAheadOnlyOnceItIsReadBack() {
        assertThat(at(0, fetching(0))).isEqualTo(Verdict.WAIT);
        assertThat(at(STUCK_MILLIS - 1, fetching(0))).isEqualTo(Verdict.WAIT);
        assertThat(at(STUCK_MILLIS, fetching(0))).isEqualTo(Verdict.PROBE);
        wait.onProbed();
        for (long now = HOUR; now < 24 * HOUR; now += HOUR)
            assertThat(at(now, fetching(0))).isEqualTo(Verdict.READ_BACK);
        wait.onReadBack();
        assertThat(at(24 * HOUR, fetching(0))).isEqualTo(Verdict.ADMIT);
    }

    @Test
    void aSlowReplicaIsWaitedForUntilItIsStuck() {
        for (long now = 0; now <= 3 * HOUR; now += 30_000)
            assertThat(at(now, READY, fetching(now))).isEqualTo(Verdict.WAIT);
        assertThat(at(3 * HOUR + 1_000, READY, fetching(0))).isEqualTo(Verdict.WAIT);
        assertThat(at(3 * HOUR + STUCK_MILLIS - 1, READY, fetching(3 * HOUR))).isEqualTo(Verdict.WAIT);
        assertLeftBehind(3 * HOUR + STUCK_MILLIS, READY, fetching(3 * HOUR));
    }

    @Test
    void theWaitForOneThatOnlyTricklesEnds() {
        assertThat(at(4 * HOUR, READY, fetching(1))).isEqualTo(Verdict.ADMIT);
    }

    @Test
    void aDamagedObjectIsStoredAgainUnlessAnotherReplicaFoundItSound() {
        assertThat(at(0, BAD, fetching(1))).isEqualTo(Verdict.STORE_AGAIN);
        assertThat(at(0, BAD, READY)).isEqualTo(Verdict.WAIT);
        assertLeftBehind(STUCK_MILLIS, BAD, READY);
    }

    @Test
    void aShardWithoutReplicasDoesNotWait() {
        assertThat(wait.judge(List.of(), false, 0)).isEqualTo(Verdict.ADMIT);
    }

    @Test
    void aReplicaThatReturnsDuringTheReadBackIsWaitedFor() {
        assertThat(at(0, away(HOUR))).isEqualTo(Verdict.READ_BACK);
        wait.onReadBack();
        assertThat(at(90_000, fetching(0))).isEqualTo(Verdict.WAIT);
    }

    @Test
    void onlyALargeMergeWaitsForAReplicaThatIsAway() {
        assertThat(at(0, READY, away(5_000))).isEqualTo(Verdict.WAIT);
        assertThat(at(RETURN_MILLIS - 5_000, READY, away(RETURN_MILLIS))).isEqualTo(Verdict.ADMIT);
        wait = new MergeWait(5 << 20, false, 0);
        assertThat(at(0, READY, away(5_000))).isEqualTo(Verdict.ADMIT);
    }

    @Test
    void aCopyThatHasLongBeenUnableToServeCostsEachMergeOnlyItsNotice() {
        Replica broken = replica("b", Standing.ALIVE, HOUR, State.FETCHING, 0);
        assertThat(at(0, broken)).isEqualTo(Verdict.WAIT);
        wait.onProbed();
        assertThat(at(NOTICE_MILLIS, broken)).isEqualTo(Verdict.READ_BACK);
        wait = new MergeWait(5 << 20, false, 0);
        assertThat(at(0, READY, broken)).isEqualTo(Verdict.ADMIT);
    }

    @Test
    void nobodyIsLeftBehindForAnOutageThatThePrimaryMeetsToo() {
        at(0, READY, fetching(1));
        assertThat(at(STUCK_MILLIS, READY, fetching(0))).isEqualTo(Verdict.PROBE);
        wait.onStoreFailed(2 * STUCK_MILLIS);
        wait.onProbed();
        assertThat(at(2 * STUCK_MILLIS + 1, READY, fetching(0))).isEqualTo(Verdict.WAIT);
        assertLeftBehind(2 * STUCK_MILLIS + RETURN_MILLIS, READY, fetching(0));
    }

    private void assertLeftBehind(long now, Replica... replicas) {
        assertThat(at(now, replicas)).isEqualTo(Verdict.PROBE);
        wait.onProbed();
        assertThat(at(now, replicas)).isEqualTo(Verdict.ADMIT);
    }

    private Verdict at(long now, Replica... replicas) {
        return wait.judge(List.of(replicas), true, now);
    }

    private static Replica fetching(long progress) {
        return replica("b", Standing.SERVING, 0, State.FETCHING, progress);
    }

    private static Replica away(long millis) {
        return replica("b", Standing.ABSENT, millis, State.FETCHING, 0);
    }

    private static Replica replica(String node, Standing standing, long idleMillis, State state, long progress) {
        return new Replica(node, standing, idleMillis, new MergeReport("k", state, progress));
    }
}
