package io.sluice.node;

import io.sluice.id.ShardId;
import io.sluice.index.LocalCopies;
import io.sluice.shard.Freshness;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A head lists copies by their node's name, so a proof is too old for a plain search unless this process still has that name. */
record NamedCopies(LocalCopies copies, BooleanSupplier holdsName) implements LocalCopies {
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
    public CompletableFuture<Void> awaitSeqNo(ShardId shard, long seqNo) {
        return copies.awaitSeqNo(shard, seqNo);
    }

    private Freshness whileNamed(Freshness proof) {
        return () -> Math.max(proof.ageMillis(), holdsName.getAsBoolean() ? 0 : Freshness.LIMIT_MILLIS + 1);
    }
}
