package io.sluice.write.primary;

import io.sluice.runtime.HelperPool;
import io.sluice.runtime.Scheduler;

/** The threads that help a node's primaries through large batches. Those of a {@link WriteLoadDetector busy} shard yield as its turns do. */
record WriteHelpers(HelperPool usual, HelperPool yielding) implements AutoCloseable {
    static WriteHelpers of(Scheduler scheduler) {
        return new WriteHelpers(
                new HelperPool(scheduler.threads("write-helper"), scheduler.processors()),
                new HelperPool(WriteLoadDetector.threads(scheduler, "write-helper-busy"), scheduler.processors()));
    }

    HelperPool forShard(boolean busy) {
        return busy ? yielding : usual;
    }

    @Override
    public void close() {
        usual.close();
        yielding.close();
    }
}
