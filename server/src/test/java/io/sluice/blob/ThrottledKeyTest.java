package io.sluice.blob;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.BlobException.Kind;
import io.sluice.blob.BlobStore.Body;
import io.sluice.runtime.Fibers;
import io.sluice.sim.InstantStore;
import io.sluice.sim.SimFibers;
import io.sluice.sim.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** S3 throttles by prefix, so some keys can get nothing but 503s while the others are served. */
final class ThrottledKeyTest {
    private final World world = new World(1);
    private final Fibers fibers = new SimFibers(world);
    private final InstantStore store = new InstantStore();
    private final Bucket bucket = new Bucket(fibers, _ -> store, Bucket.PART_BYTES);
    private final Requests requests = bucket.requests(Priority.URGENT, () -> true);
    private int refusals;

    @BeforeEach
    void throttleOnePrefix() {
        store.fault = (_, key) -> {
            if (!key.startsWith("hot/")) return null;
            refusals++;
            return Kind.THROTTLED;
        };
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 10})
    void otherKeysAreServedAtOnceAndTheRetriesStayFew(int keys) {
        List<CompletableFuture<Boolean>> stuck = IntStream.range(0, keys)
                .mapToObj(i -> writeAndRead(requests, "hot/" + i))
                .toList();
        world.runFor(40_000);
        CompletableFuture<Boolean> other = writeAndRead(requests, "log");
        world.runFor(50);
        assertThat(other).isCompleted();
        assertThat(bucket.budget().underPressure()).isFalse();

        refusals = 0;
        world.runFor(10_000);
        assertThat(refusals).isBetween(5, 41);

        store.fault = (_, _) -> null;
        world.runFor(3_000);
        assertThat(stuck).allSatisfy(write -> assertThat(write).isCompleted());
    }

    @Test
    void aRequestThatMayBeGivenUpIsOnlyOnceItHasStarved() {
        CompletableFuture<Boolean> write = writeAndRead(requests.givingUp(RetryLimit.AT_ONCE), "hot/0");
        world.runFor(5_000);
        assertThat(write).isNotDone();
        world.runFor(3_000);
        assertThat(write).isCompletedExceptionally();
    }

    @Test
    void errorsAndRefusalsInTurnCountAsFailing() {
        Map<String, Integer> tries = new HashMap<>();
        store.fault = (_, key) -> tries.merge(key, 1, Integer::sum) % 2 == 0 ? Kind.THROTTLED : Kind.UNKNOWN;
        var _ = writeAndRead(requests, "head");
        var _ = fibers.supply(() -> requests.get("owner") != null);
        world.runFor(15_000);
        for (int look = 0; look < 50; look++) {
            world.runFor(100);
            assertThat(bucket.health().stuckWrite(5_000)).isNotNull();
            assertThat(bucket.health().failingMillis()).isGreaterThan(5_000);
        }
    }

    @Test
    void writesGiveWayToAStarvedFollowerOnlyIfThisNodeIsRefusedToo() {
        assertThat(millisForTwoWritesWhileAFollowerStarves()).isLessThan(1_000);
        var _ = writeAndRead(requests, "hot/0");
        world.runFor(2_000);
        assertThat(millisForTwoWritesWhileAFollowerStarves()).isBetween(3_000L, 7_000L);
    }

    @Test
    void aFewRefusalsAreNoReasonToGiveWay() {
        AtomicInteger sent = new AtomicInteger();
        store.fault = (_, _) -> sent.incrementAndGet() % 20 == 0 ? Kind.THROTTLED : null;
        for (int i = 0; i < 100; i++) {
            var _ = writeAndRead(requests, "earlier/" + i);
            world.runFor(100);
        }
        assertThat(millisForTwoWritesWhileAFollowerStarves()).isLessThan(1_000);
    }

    @Test
    void norAreThoseOfCleanup() {
        for (int i = 0; i < 8; i++) {
            var _ = writeAndRead(bucket.requests(Priority.CLEANUP, () -> true), "hot/" + i);
        }
        world.runFor(5_000);
        assertThat(millisForTwoWritesWhileAFollowerStarves()).isLessThan(1_000);
    }

    private long millisForTwoWritesWhileAFollowerStarves() {
        long start = world.now();
        CompletableFuture<Boolean> both = fibers.supply(() -> {
            bucket.budget().onFollowerStarved();
            return fibers.await(writeAndRead(requests, "log/0")) && fibers.await(writeAndRead(requests, "log/1"));
        });
        while (!both.isDone() && world.now() - start < 60_000) {
            fibers.start(bucket.budget()::onFollowerStarved);
            world.runFor(100);
        }
        return world.now() - start;
    }

    private CompletableFuture<Boolean> writeAndRead(Requests through, String key) {
        return fibers.supply(() -> {
            through.putWhole(key, Body.of(new byte[] {1}));
            return through.get(key) != null;
        });
    }
}
