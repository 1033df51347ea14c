package io.sluice.rest;

import io.sluice.runtime.Clock;
import io.sluice.runtime.Moment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Notices when a network thread has stood still, alone or with its process. A request that it finds on waking may have lain in a socket all that time, while
 * its client gave up and went on through another node. Nothing tells it from a new one. It reads both clocks, since only the wall
 * clock shows that the machine was suspended. Thread-safe.
 */
final class LoopStalls {
    private static final long TICK_MILLIS = 500;

    /** Only for a loop that has clients, since sixteen at this pace take 3% of a core. */
    private static final long QUICK_TICK_MILLIS = 50;

    private static final long LATE_MILLIS = 20;

    /** A shorter gap is within the slack that a client should leave. */
    static final long LEAST_MILLIS = 2_000;

    /** Running time for a node that wakes to read the headers that are waiting for it. */
    private static final long BACKLOG_MILLIS = 3_000;

    private record Standstill(long ranBeforeMillis, long stoodBeforeMillis) {}

    private record Gap(long fromMillis, long caughtUpMillis) {}

    /** The loop's own, so that a tick wakes no other thread. */
    interface Timer {
        void after(long millis, Runnable onLoop);
    }

    private final Clock clock;
    private final Timer timer;
    private final Deque<Standstill> recent = new ArrayDeque<>();
    private final Deque<Gap> gaps = new ArrayDeque<>();
    private final Supplier<OptionalLong> bootClock;
    private OptionalLong bootLead;
    private Moment runningAt;
    private int connections;
    private Executor afterPoll = Runnable::run;
    private long polledAtMillis;
    private long tickMillis;
    private long earlierTickMillis;
    private long promptMillis;
    private long ranMillis;
    private long stoodMillis;

    /** It watches for as long as the loop takes tasks. */
    LoopStalls(Clock clock, Timer timer, Supplier<OptionalLong> bootClock) {
        this.bootClock = bootClock;
        this.timer = timer;
        this.clock = clock;
        this.runningAt = Moment.now(clock);
        this.bootLead = bootLead();
        scheduleTick();
    }

    /** For a request whose headers the loop has just read. Gives at most how long the loop has stood still since that came. */
    synchronized LongSupplier onRequest() {
        onRunning();
        long before = recent.isEmpty() ? stoodMillis : recent.getFirst().stoodBeforeMillis();
        return () -> stoodMillis() - before;
    }

    /** How long ago the loop last kept up with its sockets, or 0 if it seems to do so now. */
    synchronized long behindMillis() {
        onRunning();
        return gaps.isEmpty() ? 0 : ranMillis + stoodMillis - gaps.getFirst().fromMillis();
    }

    /**
     * A shorter pause may hide in the wait for a tick. A loop that wakes may run that tick before it reads its sockets, and one that is
     * never out of tasks may run many.
     */
    synchronized long unseenMillis() {
        long unpolled = ranMillis + stoodMillis - polledAtMillis;
        return Math.max(unpolled, Math.max(tickMillis, earlierTickMillis)) + LATE_MILLIS;
    }

    /** Other threads ask too, which shows nothing of the loop. */
    private synchronized long stoodMillis() {
        long gap = gapUntil(Moment.now(clock));
        return stoodMillis + (gap > LEAST_MILLIS ? gap : 0);
    }

    private synchronized void onRunning() {
        Moment now = Moment.now(clock);
        long gap = gapUntil(now);
        if (gap > now.millis() - runningAt.millis()) bootLead = bootLead();
        runningAt = now;
        noteGap(gap);
        if (gap > LEAST_MILLIS) {
            recent.add(new Standstill(ranMillis, stoodMillis));
            stoodMillis += gap;
        } else {
            ranMillis += gap;
        }
        while (!recent.isEmpty() && ranMillis - recent.getFirst().ranBeforeMillis() >= BACKLOG_MILLIS)
            recent.removeFirst();
    }

    /** The clocks round at different instants, so always taking the larger step would make time run fast. */
    private long gapUntil(Moment now) {
        long byWall = now.wallMillis() - runningAt.wallMillis();
        long awake = now.millis() - runningAt.millis();
        return byWall > Math.max(awake, tickMillis + LATE_MILLIS) && mayHaveSlept() ? byWall : awake;
    }

    /** If not, a wall clock that has run ahead was only set. */
    private boolean mayHaveSlept() {
        OptionalLong lead = bootLead();
        return lead.isEmpty() || bootLead.isEmpty() || lead.getAsLong() - bootLead.getAsLong() > LATE_MILLIS;
    }

    /** Over the monotonic clock. It grows only while the machine is suspended. */
    private OptionalLong bootLead() {
        OptionalLong sinceBoot = bootClock.get();
        return sinceBoot.isEmpty() ? sinceBoot : OptionalLong.of(sinceBoot.getAsLong() - clock.millis());
    }

    /** The loop gets as long to catch up as it was away. */
    private void noteGap(long millis) {
        if (millis > tickMillis + LATE_MILLIS) {
            gaps.add(new Gap(ranMillis + stoodMillis, promptMillis + Math.min(millis, BACKLOG_MILLIS)));
            // So that a loop which is always late still forgets.
            promptMillis++;
        } else {
            promptMillis += millis;
        }
        gaps.removeIf(gap -> gap.caughtUpMillis() <= promptMillis);
    }

    /** @param afterPoll runs a task on the loop once that has next looked at its sockets */
    synchronized void onConnected(Executor afterPoll) {
        this.afterPoll = afterPoll;
        if (connections++ == 0) polledAtMillis = ranMillis + stoodMillis;
    }

    synchronized void onDisconnected() {
        connections--;
    }

    private synchronized void onTick() {
        onRunning();
        long now = ranMillis + stoodMillis;
        if (connections > 0) afterPoll.execute(() -> onPolledSince(now));
    }

    private synchronized void onPolledSince(long millis) {
        polledAtMillis = Math.max(polledAtMillis, millis);
    }

    private synchronized long nextTickMillis() {
        earlierTickMillis = tickMillis;
        tickMillis = connections > 0 ? QUICK_TICK_MILLIS : TICK_MILLIS;
        return tickMillis;
    }

    private void scheduleTick() {
        try {
            timer.after(nextTickMillis(), () -> {
                onTick();
                scheduleTick();
            });
        } catch (RejectedExecutionException _) {
            // The loop has ended, and reads no more requests.
        }
    }
}
