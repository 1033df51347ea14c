package io.sluice.bench;

import io.sluice.bench.measure.Meter;
import io.sluice.bench.measure.Timing;
import io.vertx.core.Context;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/**
 * Calls a lane at random instants, a Poisson process, whatever became of the earlier calls. It has a thread of its own
 * because an event loop's timers round to milliseconds, which would be counted as latency.
 *
 * @param rampNanos for how long the rate rises, evenly from nothing
 */
record Pacer(Context lane, double perSecond, long fromNanos, long rampNanos, long untilNanos, LongConsumer action) {

    /** Returns after the last call has run. */
    void run(RandomGenerator random, Meter meter) throws InterruptedException {
        if (perSecond <= 0) return;
        // A lane that cannot keep up holds the pacer back, and the delay shows in every latency.
        int limit = 10_000;
        Semaphore queued = new Semaphore(limit);
        for (long next = fromNanos + gap(random); next - untilNanos < 0; next += gap(random)) {
            long due = next;
            if (due - fromNanos < rampNanos && random.nextLong(rampNanos) > due - fromNanos) continue;
            sleepUntil(due);
            queued.acquire();
            lane.runOnContext(_ -> {
                try {
                    meter.time(Timing.GENERATOR_DELAY, due, System.nanoTime() - due);
                    action.accept(due);
                } finally {
                    queued.release();
                }
            });
        }
        queued.acquire(limit);
    }

    /** The extra traffic of a burst on a share of this pacer's. */
    Pacer extra(Burst burst, double share, long windowStartNanos, LongConsumer extraAction) {
        long from = windowStartNanos + TimeUnit.SECONDS.toNanos(burst.startSecond());
        long length = Math.min(TimeUnit.SECONDS.toNanos(burst.seconds()), untilNanos - from);
        return new Pacer(lane, perSecond * share * (burst.factor() - 1), from, 0, from + length, extraAction);
    }

    static void sleepUntil(long nanos) throws InterruptedException {
        for (long left; (left = nanos - System.nanoTime()) > 0; ) {
            LockSupport.parkNanos(left);
            if (Thread.interrupted()) throw new InterruptedException();
        }
    }

    private long gap(RandomGenerator random) {
        return (long) Math.min(1e18, random.nextExponential() * 1e9 / perSecond);
    }
}
