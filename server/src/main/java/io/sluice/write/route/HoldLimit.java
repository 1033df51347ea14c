package io.sluice.write.route;

import io.sluice.runtime.Deadline;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * How long a request may be held on its way to its primaries. Each request needs its own, since {@code lastCall} keeps all that
 * waits for it, answers included.
 *
 * @param time how long each batch may wait for a shard that has none, up to {@link WriteRouter#MAX_WAIT}
 * @param deadline of the whole request. No batch is sent after it, and no primary begins one.
 * @param lastCall completes when this node is stopping, and the request must be answered with what is known by now
 */
public record HoldLimit(Duration time, Deadline deadline, CompletableFuture<Void> lastCall) {
    public HoldLimit(Duration time, Deadline deadline) {
        this(time, deadline, new CompletableFuture<>());
    }

    /** A read does no harm, however late it is. */
    public static HoldLimit forReads() {
        return new HoldLimit(WriteRouter.MAX_WAIT, Deadline.NONE);
    }

    /** Throws a 503 once the deadline has passed. It is for a write of which nothing has been sent. */
    public void requireTimeLeft() {
        if (deadline.hasPassed()) throw Delivery.unavailable("the write was not saved: " + Delivery.OUT_OF_TIME);
    }
}
