package io.sluice.search.gather;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/** Repeats a chore only while there is work for it, so that a node with no searches is not woken. Any thread may call it. */
final class Ticker {
    private final Executor nextTick;
    private final Runnable chore;
    private final BooleanSupplier hasWork;
    private final AtomicBoolean scheduled = new AtomicBoolean();

    /** The executor runs a task one tick later. */
    Ticker(Executor nextTick, Runnable chore, BooleanSupplier hasWork) {
        this.nextTick = nextTick;
        this.chore = chore;
        this.hasWork = hasWork;
    }

    /** Call it after adding work. */
    void wake() {
        if (!scheduled.get() && scheduled.compareAndSet(false, true)) nextTick.execute(this::tick);
    }

    private void tick() {
        try {
            chore.run();
        } finally {
            scheduled.set(false);
            if (hasWork.getAsBoolean()) wake();
        }
    }
}
