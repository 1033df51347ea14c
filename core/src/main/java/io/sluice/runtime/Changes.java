package io.sluice.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Lets any number of fibers wait for a condition on state that other fibers change. */
public final class Changes {
    private final Fibers fibers;
    private CompletableFuture<Boolean> next = new CompletableFuture<>();

    public Changes(Fibers fibers) {
        this.fibers = fibers;
    }

    public void announce() {
        CompletableFuture<Boolean> waiting = next;
        next = new CompletableFuture<>();
        waiting.complete(true);
    }

    /** Tests the condition after each announcement, and says whether it came true in time. */
    public boolean await(BooleanSupplier condition, long millis) {
        long start = fibers.millis();
        while (!condition.getAsBoolean()) {
            long left = millis == Fibers.FOREVER ? millis : millis - (fibers.millis() - start);
            if (left <= 0) return false;
            fibers.waitFor(next, left);
        }
        return true;
    }
}
