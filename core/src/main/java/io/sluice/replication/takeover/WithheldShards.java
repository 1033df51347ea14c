package io.sluice.replication.takeover;

import io.sluice.format.Head;
import io.sluice.format.Stored;
import io.sluice.id.ShardId;
import io.sluice.runtime.Fibers;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The shards that one sealed head still withholds, as far as this node knows. None may be claimed before a write of that head has freed
 * it, so their copies need no owner record for their proofs. {@code model/withheld.pml} checks this. For fibers only.
 */
final class WithheldShards {
    private final Fibers fibers;
    private final Seals seals;
    private final Supplier<Collection<ShardId>> upcoming;
    private final Set<ShardId> wanted = new HashSet<>();
    private CompletableFuture<Void> freeing = CompletableFuture.completedFuture(null);
    private Stored<Head> head;

    /** @param upcoming the shards that this node will soon take, which one write frees together */
    WithheldShards(Fibers fibers, Seals seals, Stored<Head> sealed, Supplier<Collection<ShardId>> upcoming) {
        this.fibers = fibers;
        this.seals = seals;
        this.head = sealed;
        this.upcoming = upcoming;
    }

    /** Returns once the shard may be claimed. A head never withholds one again. */
    void free(ShardId shard) {
        while (head.value().withholds(shard)) {
            wanted.add(shard);
            if (freeing.isDone()) freeing = fibers.run(this::freeWanted);
            fibers.await(freeing);
        }
    }

    private void freeWanted() {
        Set<ShardId> shards = new HashSet<>(upcoming.get());
        shards.addAll(wanted);
        wanted.clear();
        head = seals.tryFree(head, shards);
    }
}
