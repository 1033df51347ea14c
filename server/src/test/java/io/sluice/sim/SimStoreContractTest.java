package io.sluice.sim;

import io.sluice.blob.BlobStore;
import io.sluice.blob.BlobStoreContract;
import java.util.concurrent.CompletableFuture;

/** The simulator's store must behave as the real ones do, or what it shows of the protocol is worth nothing. */
final class SimStoreContractTest extends BlobStoreContract {
    private final World world = new World(1);
    private final SimStore store = new SimStore(world, new SimBucket(), new SimFibers(world), new SimStore.Faults());

    @Override
    protected BlobStore store() {
        return store;
    }

    @Override
    protected <T> T await(CompletableFuture<T> request) {
        if (!world.runUntil(request::isDone, 60_000)) throw new AssertionError("no answer");
        return request.join();
    }
}
