package io.sluice.runtime;

import java.util.concurrent.CompletableFuture;

/** Wakes the one fiber that waits on it. A signal raised while it is busy is kept for its next wait. */
public final class Signal {
    private final Fibers fibers;
    private volatile CompletableFuture<Boolean> raised = new CompletableFuture<>();

    public Signal(Fibers fibers) {
        this.fibers = fibers;
    }

    /** Any thread may call it, after changing the state that the waiter reads. */
    public void raise() {
        raised.complete(true);
    }

    public void await(long millis) {
        if (fibers.waitFor(raised, millis)) raised = new CompletableFuture<>();
    }
}
