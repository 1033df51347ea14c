package io.sluice.replication.publish;

import io.sluice.runtime.Fibers;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * One term's writes that are durable in the log, and whose acknowledgment waits for their checkpoint. A copy has 10 s to get a write
 * that is acknowledged and due, and a throttled store can take most of that to publish it. Writes are acknowledged in their order, and
 * none ever fails here. For fibers only, except {@link #allAcknowledged}.
 */
final class HeldWrites {
    /** A checkpoint that is stuck must not stop the writes. */
    private static final long LONGEST_HOLD_MILLIS = 8_000;

    private record Held(long slot, long maxSeqNo, long deadline, Runnable acknowledge) {}

    private final Fibers fibers;
    private final Deque<Held> held = new ArrayDeque<>();
    private volatile CompletableFuture<Void> lastAcknowledged = CompletableFuture.completedFuture(null);
    private boolean timing;

    HeldWrites(Fibers fibers) {
        this.fibers = fibers;
    }

    /** Runs {@code acknowledge} once a checkpoint has the record in that slot, or it has waited for too long. */
    void hold(long slot, long maxSeqNo, Runnable acknowledge) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        lastAcknowledged = done;
        held.add(new Held(slot, maxSeqNo, fibers.millis() + LONGEST_HOLD_MILLIS, () -> {
            acknowledge.run();
            done.complete(null);
        }));
        if (timing) return;
        timing = true;
        fibers.start(this::releaseAtDeadlines);
    }

    void onPublished(long maxSeqNo) {
        releaseWhile(write -> write.maxSeqNo() <= maxSeqNo);
    }

    void releaseAll() {
        releaseWhile(_ -> true);
    }

    /** The first log slot with a write that is held, or {@link Long#MAX_VALUE}. */
    long firstSlot() {
        return held.isEmpty() ? Long.MAX_VALUE : held.getFirst().slot();
    }

    /** Completes once the writes that are held now are acknowledged. */
    CompletableFuture<Void> allAcknowledged() {
        return lastAcknowledged;
    }

    private void releaseAtDeadlines() {
        while (!held.isEmpty()) {
            fibers.sleep(Math.max(0, held.getFirst().deadline() - fibers.millis()));
            releaseWhile(write -> write.deadline() <= fibers.millis());
        }
        timing = false;
    }

    private void releaseWhile(Predicate<Held> ready) {
        while (!held.isEmpty() && ready.test(held.getFirst()))
            held.removeFirst().acknowledge().run();
    }
}
