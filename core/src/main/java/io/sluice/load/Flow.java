package io.sluice.load;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** Jobs that share one part of the threads, and are served in order. */
final class Flow {
    private static final long UNUSED_AFTER_NANOS = 1_000_000_000;
    private static final int MAX_HALVINGS = 3;
    private static final double KEPT_EACH_PERIOD = 0.75;
    /** It counts as so many starts. */
    private static final int WEIGHT_OF_A_GUESS = 8;

    /**
     * @param caller null in the flows of all who have few jobs waiting
     * @param ofCrowd whether its jobs are of {@link LongJobs the crowd}, or are likely to prove long
     */
    record Key(@Nullable Caller caller, SearchJobKind kind, int level, boolean ofCrowd) {}

    final Key key;
    /** Jobs that have not started. */
    final SequencedSet<QueuedJob> fresh = new LinkedHashSet<>();

    final Deque<QueuedJob> paused = new ArrayDeque<>();
    /** The time that it has had, weighed against its share. */
    long clock = Long.MIN_VALUE;
    /** How many name it as their flow. */
    int jobs;
    /** It counts as so many flows in the division of the threads. */
    double weight = 1;

    private double recentStarts;
    /** Of the same stretch as the starts, the time in which some job waited. */
    private double recentNanos;

    private long countedUntil;
    private long movedAt;

    Flow(Key key, long now) {
        this.key = key;
        this.movedAt = now;
    }

    /** Its share, and its lead, are those of a quick flow halved so often. */
    int halvings() {
        // Most of a crowd's newcomers will be refused, and their work is then lost.
        if (key.ofCrowd()) return key.level() < MAX_HALVINGS ? MAX_HALVINGS : MAX_HALVINGS - 1;
        return Math.min(key.level(), MAX_HALVINGS);
    }

    void add(QueuedJob job, long now) {
        count(now);
        if (fresh.isEmpty()) movedAt = now;
        fresh.add(job);
    }

    void remove(QueuedJob job, boolean starts, long now) {
        count(now);
        fresh.remove(job);
        if (!starts) return;
        recentStarts++;
        movedAt = now;
    }

    private void count(long now) {
        if (!fresh.isEmpty()) recentNanos += (double) (now - countedUntil);
        countedUntil = now;
    }

    /**
     * For a job that finds no free thread now. It goes by how fast the queue has been moving, which takes in the other flows' shares
     * and a shortage of processors. A queue that has stood still is expected to do so as long again.
     *
     * @param guessNanos the time from one start to the next, for a queue that has only just formed
     */
    long waitNanos(double guessNanos, long now) {
        count(now);
        long stoodNanos = fresh.isEmpty() ? 0 : now - movedAt;
        double movingNanos = Math.max(0, recentNanos - (double) stoodNanos);
        double stepNanos = (movingNanos + WEIGHT_OF_A_GUESS * guessNanos) / (recentStarts + WEIGHT_OF_A_GUESS);
        return (long) (stepNanos * (fresh.size() + 1)) + stoodNanos;
    }

    /** Call it once in each of the queue's periods. */
    void endPeriod() {
        recentStarts *= KEPT_EACH_PERIOD;
        recentNanos *= KEPT_EACH_PERIOD;
    }

    boolean isUnused(long now) {
        return jobs == 0 && now - movedAt > UNUSED_AFTER_NANOS;
    }
}
