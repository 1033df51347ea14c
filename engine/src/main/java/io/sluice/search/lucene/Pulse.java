package io.sluice.search.lucene;

import io.sluice.search.count.Helpers;

/** Long work beats this now and then. It throws {@link java.util.concurrent.CancellationException} to stop the work. */
@FunctionalInterface
public interface Pulse {
    /** A search begins with the first. */
    enum Step {
        COMPILE,
        COUNT,
        FIND,
        FETCH
    }

    void beat();

    /** Says what the search's own thread does from now on, for statistics and profiles. */
    default void enter(Step step) {}

    /** Call it before allocating much. It throws a 429 if the node has no room, and the bytes count until the work ends. Any thread may. */
    default void hold(long bytes) {}

    default void beatAndHold(long bytes) {
        beat();
        hold(bytes);
    }

    /** As {@link #hold}, for memory that is free again before the next such call, so that only the largest counts. */
    default void holdBriefly(long bytes) {}

    /** Threads that may share the work, and beat this too. */
    default Helpers helpers() {
        return Helpers.NONE;
    }
}
