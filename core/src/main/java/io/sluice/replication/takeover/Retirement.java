package io.sluice.replication.takeover;

import io.sluice.blob.Bucket;
import io.sluice.format.Owner;
import io.sluice.id.ShardId;
import io.sluice.runtime.Fibers;
import java.util.List;
import java.util.function.ToLongFunction;

/** Ends a deleted index's shards for good, by a takeover whose owner is the tombstone. */
public final class Retirement {
    private final Fibers fibers;
    private final Takeover takeover;

    /** The seals that it may set end other shards' logs too, so it needs {@link Witnesses#ask} like any takeover. */
    public Retirement(Fibers fibers, Bucket bucket, ToLongFunction<String> witnessedSlots) {
        this.fibers = fibers;
        this.takeover = new Takeover(fibers, bucket, Takeover.LITTLE_MEMORY_BYTES, witnessedSlots);
    }

    /** The shards are out of the catalog, so their primaries are releasing them, which spares their writers a seal. */
    public void retire(List<ShardId> shards) {
        Takeover.Order order = new Takeover.Order() {
            @Override
            public void check(long ownerTerm) {}

            @Override
            public long knownTerm() {
                return 0;
            }

            @Override
            public boolean isFirst() {
                return false;
            }

            @Override
            public boolean needsItsData() {
                return false;
            }

            @Override
            public boolean awaitsRelease() {
                return true;
            }

            @Override
            public void awaitNews(long millis) {
                // No hints come here. More shards mean longer pauses, so that the polling stays within the budget.
                fibers.sleep(Math.min(4 * millis, 20L * shards.size()));
            }
        };
        fibers.awaitAll(shards.stream()
                .map(shard -> fibers.supply(() -> takeover.claim(shard, () -> Owner.TOMBSTONE, order)))
                .toList());
    }
}
