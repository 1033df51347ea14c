package io.sluice.node;

import io.sluice.id.ShardId;
import io.sluice.runtime.Fibers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Searches that wait for a copy to reach an operation. However many there are, a shard has one fiber, since every fiber takes its
 * turns from replication. Any thread may call it.
 */
final class SeqNoWaits {
    /** What a shard's fiber waits on. */
    @FunctionalInterface
    interface Progress {
        /** Waits a short while for the copy to pass that operation, and returns the newest that it has, or -1. */
        long awaitPast(ShardId shard, long seqNo);
    }

    private record Wait(long seqNo, CompletableFuture<Void> reached) {}

    private final Fibers fibers;
    private final Progress progress;
    private final Map<ShardId, List<Wait>> waiting = new HashMap<>();

    SeqNoWaits(Fibers fibers, Progress progress) {
        this.fibers = fibers;
        this.progress = progress;
    }

    /** The caller cancels it to stop waiting. */
    synchronized CompletableFuture<Void> add(ShardId shard, long seqNo) {
        if (!waiting.containsKey(shard)) fibers.start(() -> watch(shard));
        Wait wait = new Wait(seqNo, new CompletableFuture<>());
        waiting.computeIfAbsent(shard, _ -> new ArrayList<>()).add(wait);
        return wait.reached();
    }

    private void watch(ShardId shard) {
        long applied = -1;
        do {
            applied = progress.awaitPast(shard, applied);
        } while (release(shard, applied));
    }

    /** Says whether any are left. */
    private synchronized boolean release(ShardId shard, long applied) {
        List<Wait> waits = Objects.requireNonNull(waiting.get(shard));
        List<Wait> due = waits.stream().filter(wait -> wait.seqNo() <= applied).toList();
        // The searches go on from there, which must not take the fibers' turn.
        if (!due.isEmpty())
            fibers.offload(() -> due.forEach(wait -> wait.reached().complete(null)));
        waits.removeIf(wait -> wait.seqNo() <= applied || wait.reached().isDone());
        if (waits.isEmpty()) waiting.remove(shard);
        return !waits.isEmpty();
    }
}
