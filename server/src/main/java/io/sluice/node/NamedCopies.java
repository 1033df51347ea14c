package io.sluice.node;

import io.sluice.id.ShardId;
import io.sluice.index.LocalCopies;
import io.sluice.shard.Freshness;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A head lists copies by their node's name, and any process with that name may confirm a refresh. So a proof is too old for a plain
 * search unless this process has had the name to itself ever since.
 *
 * @param soleForMillis for how long it has, or -1
 */
record NamedCopies(LocalCopies copies, LongSupplier soleForMillis) implements LocalCopies {
    @Override
    public @Nullable ProvenView acquire(ShardId shard) {
        ProvenView proven = copies.acquire(shard);
        return proven == null ? null : new ProvenView(proven.view(), whileNamed(proven.freshness()));
    }

    @Override
    public @Nullable Freshness freshness(ShardId shard) {
        Freshness proof = copies.freshness(shard);
        return proof == null ? null : whileNamed(proof);
    }

    @Override
    public boolean isPartial(ShardId shard) {
        return copies.isPartial(shard);
    }

    @Override
    public CompletableFuture<Void> awaitSeqNo(ShardId shard, long seqNo) {
        return copies.awaitSeqNo(shard, seqNo);
    }

    private Freshness whileNamed(Freshness proof) {
        return () -> {
            long sole = soleForMillis.getAsLong();
            long age = proof.ageMillis();
            return age <= sole ? age : Math.max(age, Freshness.LIMIT_MILLIS + 1);
        };
    }
}
