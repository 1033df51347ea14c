package io.sluice.blob;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.sim.SimBucket;
import io.sluice.sim.SimFibers;
import io.sluice.sim.SimStore;
import io.sluice.sim.World;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A conditional write that keeps failing is not sent again once a read has decided it. */
final class StuckConditionalWriteTest {
    private static final String KEY = "catalog";
    private static final byte[] OWN = {1};

    private final World world = new World(1);
    private final SimFibers fibers = new SimFibers(world);
    private final SimBucket objects = new SimBucket();
    private final SimStore.Faults faults = new SimStore.Faults();
    private final SimStore store = new SimStore(world, objects, fibers, faults);
    private final Bucket bucket = new Bucket(fibers, _ -> store, Bucket.PART_BYTES);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itLosesToARivalWithoutTheStoresVerdict(boolean replaces) {
        CompletableFuture<Requests.Outcome> write = stuckWrite(replaces);
        objects.objects().put(KEY, new BlobStore.Blob(new byte[] {2}, "rival"));
        assertThat(outcomeOf(write)).isInstanceOf(Requests.Outcome.Lost.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itWinsIfATryHasLanded(boolean replaces) {
        CompletableFuture<Requests.Outcome> write = stuckWrite(replaces);
        objects.objects().put(KEY, new BlobStore.Blob(OWN, "own"));
        assertThat(outcomeOf(write)).isEqualTo(new Requests.Outcome.Won("own"));
    }

    @Test
    void itDoesNotDependOnReads() {
        faults.refused = KEY::equals;
        CompletableFuture<Requests.Outcome> write = stuckWrite(true);
        faults.unwritable = _ -> false;
        assertThat(outcomeOf(write)).isInstanceOf(Requests.Outcome.Won.class);
    }

    private CompletableFuture<Requests.Outcome> stuckWrite(boolean replaces) {
        if (replaces) objects.objects().put(KEY, new BlobStore.Blob(new byte[1], "old"));
        faults.unwritable = KEY::equals;
        BlobStore.Condition condition = replaces ? new BlobStore.Condition.Matches("old") : BlobStore.Condition.ABSENT;
        CompletableFuture<Requests.Outcome> write =
                fibers.supply(() -> bucket.requests(Priority.URGENT, () -> true).write(KEY, OWN, condition));
        world.runFor(5_000);
        assertThat(write).isNotDone();
        return write;
    }

    private Requests.Outcome outcomeOf(CompletableFuture<Requests.Outcome> write) {
        assertThat(world.runUntil(write::isDone, 3_000)).isTrue();
        return write.join();
    }
}
