package io.sluice.search.lucene;

import io.sluice.search.count.IdleThreads;

/** Long work calls {@link #check} now and then. It throws {@link java.util.concurrent.CancellationException} to stop the work. */
@FunctionalInterface
public interface CancellationCheck {
    /** A search begins with the first. */
    enum Step {
        COMPILE,
        COUNT,
        FIND,
        FETCH
    }

    void check();

    /** Says what the search's own thread does from now on, for statistics and profiles. */
    default void enter(Step step) {}

    /** Call it before allocating much. It throws a 429 if the node has no room, and the bytes count until the work ends. Any thread may. */
    default void hold(long bytes) {}

    default void checkAndHold(long bytes) {
        check();
        hold(bytes);
    }

    /** As {@link #hold}, for memory that is free again before the next such call, so that only the largest counts. */
    default void holdBriefly(long bytes) {}

    /** Threads that may share the work, and call this check too. */
    default IdleThreads idleThreads() {
        return IdleThreads.NONE;
    }
}
