package io.sluice.node;

import io.sluice.id.ShardId;
import io.sluice.index.LocalCopies;
import io.sluice.index.LuceneStorage;
import io.sluice.index.ShardView;
import io.sluice.replication.Replication;
import io.sluice.replication.follow.Copy;
import io.sluice.runtime.Fibers;
import io.sluice.shard.Freshness;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Gives searches the copies that replication keeps, each with its proof. */
record ServedCopies(Fibers fibers, Replication replication) implements LocalCopies {
    private static final long LONGEST_WAIT_MILLIS = 60_000;
    private static final long POLL_MILLIS = 100;

    @Override
    public @Nullable ProvenView acquire(ShardId shard) {
        Copy copy = replication.copy(shard);
        // The proof is read first, so that the view is at least as new as what it proves.
        Freshness freshness = copy == null ? null : copy.freshness();
        if (copy == null || freshness == null) return null;
        ShardView view = ((LuceneStorage) copy.storage()).acquire();
        return view == null ? null : new ProvenView(view, freshness);
    }

    @Override
    public @Nullable Freshness freshness(ShardId shard) {
        Copy copy = replication.copy(shard);
        return copy == null ? null : copy.freshness();
    }

    @Override
    public CompletableFuture<Void> awaitSeqNo(ShardId shard, long seqNo) {
        CompletableFuture<Void> reached = new CompletableFuture<>();
        fibers.start(() -> {
            long deadline = fibers.millis() + LONGEST_WAIT_MILLIS;
            while (!reached.isDone() && fibers.millis() < deadline) {
                Copy copy = replication.copy(shard);
                if (copy == null) fibers.sleep(POLL_MILLIS);
                else if (copy.awaitSeqNo(seqNo, POLL_MILLIS)) reached.complete(null);
            }
        });
        return reached;
    }
}
