package io.sluice.blob;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.BlobException.Kind;
import io.sluice.blob.BlobStore.Body;
import io.sluice.runtime.Fibers;
import io.sluice.sim.InstantStore;
import io.sluice.sim.SimFibers;
import io.sluice.sim.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
        CompletableFuture<Boolean> write = writeAndRead(requests.givingUp(GiveUp.AT_ONCE), "hot/0");
        world.runFor(5_000);
        assertThat(write).isNotDone();
        world.runFor(3_000);
        assertThat(write).isCompletedExceptionally();
    }

    private CompletableFuture<Boolean> writeAndRead(Requests through, String key) {
        return fibers.supply(() -> {
            through.putWhole(key, Body.of(new byte[] {1}));
            return through.get(key) != null;
        });
    }
}
