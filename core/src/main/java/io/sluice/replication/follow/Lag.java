package io.sluice.replication.follow;

import io.sluice.id.CheckpointId;
import java.util.ArrayDeque;
import java.util.Deque;

/** For how long a copy has known of a checkpoint that it has not applied. */
final class Lag {
    /** A copy that is this far behind jumps to the newest, so the times between are of no use. */
    private static final int MAX_KEPT = 1_024;

    private record Heard(CheckpointId checkpoint, long atMillis) {}

    private final Deque<Heard> unapplied = new ArrayDeque<>();

    /** For each checkpoint that is newer than all before it. */
    void onHeard(CheckpointId checkpoint, long nowMillis) {
        long at = unapplied.size() == MAX_KEPT ? unapplied.removeLast().atMillis() : nowMillis;
        unapplied.add(new Heard(checkpoint, at));
    }

    void onApplied(CheckpointId checkpoint) {
        unapplied.removeIf(heard -> !heard.checkpoint().isAfter(checkpoint));
    }

    long millis(long nowMillis) {
        return unapplied.isEmpty() ? 0 : nowMillis - unapplied.element().atMillis();
    }
}
