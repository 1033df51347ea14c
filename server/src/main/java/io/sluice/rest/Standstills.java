package io.sluice.rest;

import io.sluice.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.LongSupplier;

/**
 * Notices when a network thread has stood still, alone or with its process. A request that it finds on waking may have lain in a socket all that time, while
 * its client gave up and went on through another node. Nothing tells it from a new one. Thread-safe.
 */
final class Standstills {
    private static final long TICK_MILLIS = 500;

    /** A shorter gap is within the slack that a client should leave. */
    static final long LEAST_MILLIS = 2_000;

    /** Running time for a node that wakes to read the headers that are waiting for it. */
    private static final long BACKLOG_MILLIS = 3_000;

    private record Standstill(long ranBeforeMillis, long stoodBeforeMillis) {}

    private final Scheduler scheduler;
    private final Executor loop;
    private final Deque<Standstill> recent = new ArrayDeque<>();
    private long runningAtMillis;
    private long ranMillis;
    private long stoodMillis;

    /** It watches for as long as the loop takes tasks. */
    Standstills(Scheduler scheduler, Executor loop) {
        this.loop = loop;
        this.scheduler = scheduler;
        this.runningAtMillis = scheduler.millis();
        scheduleTick();
    }

    /** For a request whose headers the loop has just read. Gives at most how long the loop has stood still since that came. */
    synchronized LongSupplier onRequest() {
        onRunning();
        long before = recent.isEmpty() ? stoodMillis : recent.getFirst().stoodBeforeMillis();
        return () -> stoodMillis() - before;
    }

    /** Other threads ask too, which shows nothing of the loop. */
    private synchronized long stoodMillis() {
        long gap = scheduler.millis() - runningAtMillis;
        return stoodMillis + (gap > LEAST_MILLIS ? gap : 0);
    }

    private synchronized void onRunning() {
        long now = scheduler.millis();
        long gap = now - runningAtMillis;
        runningAtMillis = now;
        if (gap > LEAST_MILLIS) {
            recent.add(new Standstill(ranMillis, stoodMillis));
            stoodMillis += gap;
        } else {
            ranMillis += gap;
        }
        while (!recent.isEmpty() && ranMillis - recent.getFirst().ranBeforeMillis() >= BACKLOG_MILLIS)
            recent.removeFirst();
    }

    private void scheduleTick() {
        scheduler.after(TICK_MILLIS, () -> {
            try {
                loop.execute(() -> {
                    onRunning();
                    scheduleTick();
                });
            } catch (RejectedExecutionException _) {
                // The loop has ended, and reads no more requests.
            }
        });
    }
}
