package io.sluice.replication.takeover;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.format.Owner;
import io.sluice.id.ShardId;
import io.sluice.load.Passes;
import io.sluice.runtime.Fibers;
import java.util.List;
import java.util.function.ToLongFunction;

/** Ends a deleted index's shards for good, by a takeover whose owner is the tombstone. */
public final class Retirement {
    /** One failure may be a misreading. */
    private static final int TRIES_BEFORE_DAMAGE = 2;

    private final Fibers fibers;
    private final Requests requests;
    private final Takeover takeover;

    /** The seals that it may set end other shards' logs too, so it needs {@link Witnesses#ask} like any takeover. */
    public Retirement(Fibers fibers, Bucket bucket, ToLongFunction<Head> witnessedSlots) {
        this.fibers = fibers;
        this.requests = bucket.requests(Priority.URGENT, () -> true);
        this.takeover = new Takeover(fibers, bucket, Takeover.LITTLE_MEMORY_BYTES, Passes.USUAL, witnessedSlots);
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
                .map(shard -> fibers.run(() -> retire(shard, order)))
                .toList());
    }

    /** If the owner record or its writer's head is damaged, nobody can be sealed, and nobody else can take the shard either. */
    private void retire(ShardId shard, Takeover.Order order) {
        for (int tries = 1; ; tries++) {
            BlobStore.Blob before = tries < TRIES_BEFORE_DAMAGE ? null : requests.get(Keys.owner(shard));
            try {
                takeover.claim(shard, () -> Owner.TOMBSTONE, order);
                return;
            } catch (CorruptDataException _) {
                if (before != null && bury(shard, before)) return;
            }
        }
    }

    private boolean bury(ShardId shard, BlobStore.Blob record) {
        byte[] tombstone = new Owner(1, Owner.TOMBSTONE, Owner.Base.EMPTY).encode();
        return requests.write(Keys.owner(shard), tombstone, new BlobStore.Condition.Matches(record.etag()))
                instanceof Requests.Outcome.Won;
    }
}
