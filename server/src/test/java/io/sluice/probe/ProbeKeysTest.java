package io.sluice.probe;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.sim.SimBucket;
import io.sluice.sim.SimFibers;
import io.sluice.sim.SimStore;
import io.sluice.sim.World;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Runs of {@code sluice check} are too short to see this cleanup, so it runs here on a simulated clock. */
final class ProbeKeysTest {
    private static final long MINUTE = 60_000;

    private final World world = new World(1);
    private final SimFibers fibers = new SimFibers(world);
    private final SimStore store = new SimStore(world, new SimBucket(), fibers, new SimStore.Faults());

    @Test
    void whatATestOfTheStoreLeavesIsGoneInTwentyMinutesAndNothingElseIs() {
        ProbeKeys keys = new ProbeKeys(fibers, new Bucket(fibers, _ -> store, Bucket.PART_BYTES));
        world.every(10_000, keys::sweepIfDue);
        await(store.put("probes/object", BlobStore.Body.of(new byte[1]), BlobStore.Condition.NONE));
        await(store.startUpload("probes/upload"));
        await(store.startUpload("shards/index.0/segments/1-1"));

        world.runFor(15 * MINUTE);
        assertThat(await(store.listUploads())).hasSize(2);

        world.runFor(5 * MINUTE + 20_000);
        assertThat(await(store.list("probes/", null)).entries()).isEmpty();
        assertThat(await(store.listUploads()))
                .extracting(BlobStore.Upload::key)
                .containsExactly("shards/index.0/segments/1-1");
    }

    private <T> T await(CompletableFuture<T> request) {
        assertThat(world.runUntil(request::isDone, MINUTE)).isTrue();
        return request.join();
    }
}
