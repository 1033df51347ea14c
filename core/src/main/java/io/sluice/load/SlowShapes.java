package io.sluice.load;

import java.util.Arrays;

/**
 * Remembers the {@link QueuedJob#shape}s whose jobs have mostly proved long. Finding that out anew
 * for each of a crowd that comes again when it is refused would take all the threads. Shapes that share a slot pass for cheap.
 */
final class SlowShapes {
    private static final int SLOTS = 1_024;
    private static final int ENOUGH_PROOFS = 4;
    private static final int MOST_PROOFS = 16;
    private static final int PROOFS_UNDONE_BY_A_CHEAP_JOB = 2;
    private static final long CHEAP_FOR_NANOS = 10_000_000_000L;

    private final int[] shapes = new int[SLOTS];
    private final int[] proofs = new int[SLOTS];
    private final long[] cheapUntil = new long[SLOTS];

    SlowShapes(long now) {
        Arrays.fill(cheapUntil, now);
    }

    void onCheap(QueuedJob job, long now) {
        int slot = slotOf(job);
        cheapUntil[slot] = now + CHEAP_FOR_NANOS;
        proofs[slot] = Math.max(0, proofs[slot] - PROOFS_UNDONE_BY_A_CHEAP_JOB);
    }

    void onLong(QueuedJob job) {
        int slot = slotOf(job);
        proofs[slot] = shapes[slot] == job.knownShape() ? Math.min(MOST_PROOFS, proofs[slot] + 1) : 1;
        shapes[slot] = job.knownShape();
    }

    boolean isLikelyLong(QueuedJob job) {
        int slot = slotOf(job);
        return shapes[slot] == job.knownShape() && proofs[slot] >= ENOUGH_PROOFS;
    }

    /** Nor has any been cheap for a while. */
    boolean isSurelyLong(QueuedJob job, long now) {
        return isLikelyLong(job) && now - cheapUntil[slotOf(job)] >= 0;
    }

    private static int slotOf(QueuedJob job) {
        return Math.floorMod(job.knownShape() ^ (job.knownShape() >>> 16), SLOTS);
    }
}
