package io.sluice.search.count;

import java.util.function.BooleanSupplier;

/** Threads that have nothing else to do. */
@FunctionalInterface
public interface IdleThreads {
    IdleThreads NONE = _ -> false;

    /**
     * Has one repeat the step until that returns false, or until other work needs the thread. Returns false if none is idle.
     * It does not block, and the step throws nothing.
     */
    boolean lend(BooleanSupplier step);
}
