package io.sluice.node;

import io.sluice.cluster.Registration;
import io.sluice.runtime.Fibers;
import java.util.concurrent.CompletableFuture;

/** The earlier processes with this node's name. One that is only cut off serves on for a while. Any thread may ask. */
final class EarlierRuns {
    private final RollCall roll;
    private final Registration self;

    /** It ends with whether there was one to wait for. */
    private volatile CompletableFuture<Boolean> outlasted;

    private volatile long outlastedAt;

    EarlierRuns(RollCall roll, Registration self) {
        this.roll = roll;
        this.self = self;
        this.outlasted = roll.fibers().supply(() -> {
            boolean waited = roll.outlastPredecessor(self);
            outlastedAt = roll.fibers().millis();
            return waited;
        });
    }

    boolean mayServe() {
        return !outlasted.isDone();
    }

    /** It is -1 while one may serve. */
    long goneForMillis() {
        return mayServe() ? -1 : roll.fibers().millis() - outlastedAt;
    }

    /** The controller has just given this process a name that another had. That one may have come after this one's start. */
    synchronized void onDisplaced() {
        Fibers fibers = roll.fibers();
        CompletableFuture<Boolean> underWay = mayServe() ? outlasted : CompletableFuture.completedFuture(false);
        outlasted = fibers.supply(() -> {
            if (!fibers.await(underWay)) roll.outlastKnownPredecessor(self);
            outlastedAt = fibers.millis();
            return true;
        });
    }
}
