package io.sluice.replication.follow;

import io.sluice.id.CheckpointId;
import io.sluice.runtime.Moment;
import io.sluice.shard.Freshness;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Turns reads of the bucket into a copy's freshness. A read shows that some checkpoint was the latest when it was
 * sent; that counts once the copy has applied the checkpoint. Any thread may call {@link #proven}.
 */
final class Proofs {
    /** Beyond this many, the oldest is so old that it would prove nothing useful. */
    private static final int MAX_WAITING = 32;

    private static final long ASKS_UNTIL_MILLIS = 2 * Freshness.LIMIT_MILLIS;
    private static final long ASKS_EVERY_MILLIS = 6 * ASKS_UNTIL_MILLIS;

    private record Proof(CheckpointId latest, Moment sentAt) {}

    private final Deque<Proof> waiting = new ArrayDeque<>();
    private final long openedAt;
    private CheckpointId applied = CheckpointId.NONE;
    private CheckpointId floor = CheckpointId.NONE;
    private volatile @Nullable Moment proven;

    Proofs(long openedAt) {
        this.openedAt = openedAt;
    }

    void onRead(CheckpointId latest, Moment sentAt) {
        // Until the copy was opened, its node told every refresh that there was nothing to wait for.
        if (sentAt.millis() < openedAt) return;
        if (waiting.size() == MAX_WAITING) waiting.removeFirst();
        waiting.add(new Proof(latest, sentAt));
        redeem();
    }

    /** Called after the reader is swapped, so that whoever sees a proof also sees its checkpoint. */
    void onApplied(CheckpointId checkpoint) {
        applied = checkpoint;
        redeem();
    }

    /** No further proof counts until the copy has applied this checkpoint. */
    void raiseFloor(CheckpointId checkpoint) {
        if (checkpoint.isAfter(floor)) floor = checkpoint;
    }

    /** The last instant at which the applied checkpoint, or an earlier one, is known to have been the latest. */
    @Nullable
    Moment proven() {
        return proven;
    }

    boolean serving() {
        Moment moment = proven;
        return moment != null && moment.ageMillis() <= Freshness.LIMIT_MILLIS;
    }

    /** Whether its proof has half of its life left. */
    boolean isRecent() {
        Moment moment = proven;
        return moment != null && moment.ageMillis() < Freshness.LIMIT_MILLIS / 2;
    }

    /**
     * Whether the next proof is overdue, and its writer should make room for it. If that has not helped for long, the cause
     * is likely this node's own, and it asks only now and then.
     */
    boolean needsRoom() {
        Moment moment = proven;
        return moment != null && !isRecent() && moment.ageMillis() % ASKS_EVERY_MILLIS < ASKS_UNTIL_MILLIS;
    }

    /** Whether it cannot serve without a new proof. The wall clock is left out, since it may jump back. */
    boolean lapsed(long now) {
        Moment moment = proven;
        return moment == null || now - moment.millis() > Freshness.LIMIT_MILLIS;
    }

    boolean anyWaiting() {
        return !waiting.isEmpty();
    }

    private void redeem() {
        if (floor.isAfter(applied)) return;
        waiting.removeIf(proof -> {
            if (proof.latest().isAfter(applied)) return false;
            Moment best = proven;
            if (best == null || proof.sentAt().millis() >= best.millis()) proven = proof.sentAt();
            return true;
        });
    }
}
