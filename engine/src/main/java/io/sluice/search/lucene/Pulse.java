package io.sluice.search.lucene;

import io.sluice.search.count.Helpers;

/** Long work beats this now and then. It throws {@link java.util.concurrent.CancellationException} to stop the work. */
@FunctionalInterface
public interface Pulse {
    void beat();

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
