package io.sluice.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.id.ShardId;
import io.sluice.warmup.SlowStart.OwnCopy;
import io.sluice.warmup.SlowStart.Service;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class SlowStartTest {
    private static final ShardId FIRST = new ShardId("a", 0);
    private static final ShardId SECOND = new ShardId("a", 1);

    private final SlowStart start = new SlowStart(Duration.ofMinutes(1));

    @Test
    void aNodeIsColdUntilItsCopiesAreWarmed() throws InterruptedException {
        assertThat(observe(0, loading(FIRST))).containsExactly(FIRST);
        assertThat(observe(600, loading(FIRST))).containsExactly(FIRST);
        assertThat(start.awaitDue(0)).isEmpty();
        assertThat(observe(601, waiting(FIRST))).containsExactly(FIRST);
        assertThat(start.awaitDue(0)).containsExactly(FIRST);
        assertThat(start.isWarm()).isFalse();
        start.onWarmed(Set.of(FIRST));
        assertThat(observe(602, waiting(FIRST))).isEmpty();
        assertThat(start.awaitDue(0)).isEmpty();
        assertThat(observe(603, loading(FIRST))).isEmpty();
        assertThat(start.isWarm()).isTrue();
    }

    @Test
    void theLimitHoldsIfNobodyWarmsIt() {
        observe(0, waiting(FIRST));
        assertThat(observe(59, loading(FIRST))).containsExactly(FIRST);
        assertThat(observe(60, loading(FIRST))).isEmpty();
        assertThat(start.isWarm()).isTrue();
        assertThat(start.isCold(Set.of(FIRST))).isFalse();
    }

    @Test
    void aColdNodeIsCarriedOnlyWhileACopyThatKeepsUpWaits() {
        observe(0, loading(FIRST));
        assertThat(start.isCarried()).isFalse();
        observe(1, waiting(FIRST));
        assertThat(start.isCarried()).isTrue();
        observe(2, new OwnCopy(FIRST, true, Service.REPLICA, 0));
        assertThat(start.isCarried()).isFalse();
        observe(61, waiting(FIRST));
        assertThat(start.isCarried()).isFalse();
    }

    @Test
    void aColdNodeOnlyCatchesUpUntilSomeCopyHasWork() {
        assertThat(start.isOnlyCatchingUp()).isTrue();
        observe(0, loading(FIRST), loading(SECOND));
        assertThat(start.isOnlyCatchingUp()).isTrue();
        observe(1, loading(FIRST), new OwnCopy(SECOND, true, Service.PRIMARY, 0));
        assertThat(start.isOnlyCatchingUp()).isFalse();
        start.onWarmed(Set.of(SECOND));
        observe(2, loading(FIRST));
        assertThat(start.isOnlyCatchingUp()).isFalse();
    }

    @Test
    void catchingUpComesFirstForAWhile() throws InterruptedException {
        observe(0, waiting(FIRST), loading(SECOND));
        assertThat(start.awaitDue(0)).isEmpty();
        observe(10, waiting(FIRST), loading(SECOND));
        assertThat(start.awaitDue(0)).containsExactly(FIRST);
    }

    @Test
    void aWarmNodeWarmsEachLargeCopyThatComesAndNoSmallOne() throws InterruptedException {
        start.onWarmed(Set.of(FIRST));
        observe(0);
        assertThat(observe(1, waiting(FIRST), new OwnCopy(SECOND, true, Service.WAITING, 1_000)))
                .containsExactly(FIRST);
        assertThat(start.awaitDue(0)).containsExactly(FIRST);
    }

    @Test
    void withNoLimitNothingWaits() {
        SlowStart none = new SlowStart(Duration.ZERO);
        assertThat(none.isWarm()).isTrue();
        assertThat(none.observe(List.of(waiting(FIRST)), 0)).isEmpty();
    }

    @Test
    void aNodeHasSettledOnceItsCompilersAndBuildersRest() {
        WarmUpMonitor monitor = new WarmUpMonitor(1_000, 0, 0);
        assertThat(monitor.isOver(false, 900, 1_000)).isFalse();
        assertThat(monitor.isOver(false, 900, 2_000)).isFalse();
        assertThat(monitor.isOver(false, 2_500, 3_000)).isFalse();
        assertThat(monitor.isOver(false, 2_600, 4_000)).isFalse();
        assertThat(monitor.isOver(true, 2_700, 5_000)).isFalse();
        assertThat(monitor.isOver(false, 2_700, 5_050)).isTrue();
    }

    private Set<ShardId> observe(int seconds, OwnCopy... copies) {
        return start.observe(List.of(copies), seconds * 1_000L);
    }

    private static OwnCopy loading(ShardId shard) {
        return new OwnCopy(shard, false, Service.WAITING, 0);
    }

    private static OwnCopy waiting(ShardId shard) {
        return new OwnCopy(shard, true, Service.WAITING, SlowStart.LEAST_BYTES_TO_WARM);
    }
}
