package io.sluice.load;

import java.util.concurrent.TimeUnit;

/** What a search thread's job is for, which says how long somebody is willing to wait for it. What it costs is measured. */
public enum SearchJobKind {
    /** A search of a few shards. */
    ROUTED(100, 100, 100, 8),
    /** One node's part of a search of many shards. */
    WIDE(250, 12, 25, 64),
    /** A later step of a search. Refusing it would waste the earlier ones. */
    FOLLOW_UP(100, 4_096, 100, 8),
    /**
     * A search of all of a large index that has only a few shards. It costs what a wide one does, so it has a queue of its own, which
     * routed ones pass. Other nodes know it as routed.
     */
    UNROUTED(100, 100, 100, 8);

    /** The expected wait that is a {@link Congestion} of 1. */
    final long targetNanos;
    /** So many for each thread are a level of 1 at most. A queue that short is slow because the node is cold or starved. */
    final int alwaysQueued;
    /** How much of each thread it may use before any flow with no lead runs again. */
    final long leadNanos;
    /** One that has used more is slow, whatever the others take. */
    final long surelySlowNanos;

    SearchJobKind(int targetMillis, int alwaysQueued, int leadMillis, int surelySlowMillis) {
        this.targetNanos = TimeUnit.MILLISECONDS.toNanos(targetMillis);
        this.alwaysQueued = alwaysQueued;
        this.leadNanos = TimeUnit.MILLISECONDS.toNanos(leadMillis);
        this.surelySlowNanos = TimeUnit.MILLISECONDS.toNanos(surelySlowMillis);
    }

    public static SearchJobKind ofSearch(boolean wide) {
        return wide ? WIDE : ROUTED;
    }

    /** The kind that other nodes know it as, and whose quote and level it counts in. */
    SearchJobKind toldAs() {
        return this == UNROUTED ? ROUTED : this;
    }

    /** The level of {@link Congestion} that such a wait is. */
    public double levelOf(long waitNanos) {
        return (double) waitNanos / (double) targetNanos;
    }

    public long waitNanosAt(double level) {
        return (long) (level * (double) targetNanos);
    }
}
