package io.sluice.runtime;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One step of a round of work. If it hangs, the round goes on without it, and later rounds skip it until it ends. */
public final class Chore {
    private final Fibers fibers;
    private final long patienceMillis;
    private @Nullable CompletableFuture<Void> running;

    public Chore(Fibers fibers, long patienceMillis) {
        this.fibers = fibers;
        this.patienceMillis = patienceMillis;
    }

    /** Throws what the work threw, in this round or, if it ended late, in the next. */
    public void run(Runnable work) {
        if (running != null && !running.isDone()) return;
        collect();
        running = fibers.run(work);
        if (fibers.waitFor(running, patienceMillis)) collect();
    }

    private void collect() {
        CompletableFuture<Void> done = running;
        running = null;
        if (done != null) fibers.await(done);
    }
}
