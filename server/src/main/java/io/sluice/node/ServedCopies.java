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
final class ServedCopies implements LocalCopies {
    private static final long POLL_MILLIS = 100;

    private final Fibers fibers;
    private final Replication replication;
    private final SeqNoWaits waits;

    ServedCopies(Fibers fibers, Replication replication) {
        this.fibers = fibers;
        this.replication = replication;
        this.waits = new SeqNoWaits(fibers, this::awaitPast);
    }

    @Override
    public @Nullable ProvenView acquire(ShardId shard) {
        Copy copy = replication.copy(shard);
        // The proof is read first, so that the view is at least as new as what it proves.
        Freshness freshness = copy == null ? null : copy.freshness();
        if (copy == null) return null;
        if (freshness == null) {
            copy.hasten();
            return null;
        }
        ShardView view = ((LuceneStorage) copy.storage()).acquire();
        return view == null ? null : new ProvenView(view, freshness);
    }

    @Override
    public @Nullable Freshness freshness(ShardId shard) {
        Copy copy = replication.copy(shard);
        return copy == null ? null : copy.freshness();
    }

    @Override
    public boolean isPartial(ShardId shard) {
        Copy copy = replication.copy(shard);
        return copy != null && copy.freshness() != null && copy.storage().isPartial();
    }

    @Override
    public CompletableFuture<Void> awaitSeqNo(ShardId shard, long seqNo) {
        return waits.add(shard, seqNo);
    }

    private long awaitPast(ShardId shard, long seqNo) {
        Copy copy = replication.copy(shard);
        if (copy == null) {
            fibers.sleep(POLL_MILLIS);
            return -1;
        }
        copy.awaitSeqNo(seqNo + 1, POLL_MILLIS);
        return copy.appliedSeqNo();
    }
}
