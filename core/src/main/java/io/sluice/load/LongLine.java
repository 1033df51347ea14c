package io.sluice.load;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Long jobs that end one after another, oldest first. If many shared the threads evenly, all would run out of time together. So the
 * younger ones are <i>held</i>, and those that could not end in time are refused, by what the older ones have been seen to cost.
 */
final class LongLine {
    /** One that has had this many times less than an older one does not wait for it, since it may be far cheaper. */
    private static final int NEGLIGIBLE = 16;

    private static final long BLOCKED_AFTER_NANOS = 100_000_000;
    private static final int COSTS_REMEMBERED = 32;
    private static final long CROWDED_FOR_NANOS = 10_000_000_000L;
    private static final double LEAST_PACE = 1.0 / 64;
    private static final double PACE_REMEMBERED_NANOS = 8e9;

    /** The forecast is rough. A job that is let in to end at its last moment would mostly waste all its work. */
    private static final double USABLE_PART_OF_TIME_LEFT = 0.8;

    private final int threads;
    private final List<QueuedJob> oldestFirst = new ArrayList<>();
    private final long[] costs = new long[COSTS_REMEMBERED];
    private long ends;
    private long crowdedUntil;
    private long fullUntil;

    /** The part of each thread that it gets while it can use them all, less the work of jobs that it then refuses. */
    private double pace = 1;

    private long ranNanos;
    private long reviewedAt;

    LongLine(int threads, long now) {
        this.threads = threads;
        this.crowdedUntil = now;
        this.fullUntil = now;
    }

    List<QueuedJob> jobs() {
        return oldestFirst;
    }

    /** Whether it has lately had more work than time. */
    boolean isFull(long now) {
        return fullUntil - now > 0;
    }

    private boolean isCrowded(long now) {
        return crowdedUntil - now > 0 || isFull(now);
    }

    void add(QueuedJob job, long now) {
        if (oldestFirst.size() <= threads) {
            reviewedAt = now;
            ranNanos = 0;
        }
        int place = oldestFirst.size();
        while (place > 0 && job.isOlderThan(oldestFirst.get(place - 1))) place--;
        oldestFirst.add(place, job);
        job.line = this;
    }

    void remove(QueuedJob job) {
        oldestFirst.remove(job);
        job.line = null;
        job.isHeld = false;
        if (!oldestFirst.isEmpty()) return;
        // The next crowd may be nothing like this one.
        ends = 0;
        pace = 1;
    }

    void onRan(long nanos) {
        ranNanos += nanos;
    }

    /** Of one that was cut short we know only that it costs more, which is news if few have got so far. */
    void onEnded(QueuedJob job) {
        if (!job.wasCutShort() || oldestFirst.stream().allMatch(other -> other.ranNanos <= 2 * job.ranNanos))
            costs[(int) (ends++ % COSTS_REMEMBERED)] = job.ranNanos;
        remove(job);
    }

    /** Settles which jobs are held, and adds those that are to be refused to the list. */
    void review(long now, List<QueuedJob> hopeless) {
        if (oldestFirst.size() <= threads) {
            for (QueuedJob job : oldestFirst) job.isHeld = false;
            return;
        }
        if (oldestFirst.size() > 2 * threads) crowdedUntil = now + CROWDED_FOR_NANOS;
        measurePace(now);
        hold(now);
        if (isCrowded(now)) {
            forecast(now, hopeless);
            return;
        }
        for (QueuedJob job : oldestFirst) {
            boolean isBehind = job.isHeld || job.state == QueuedJob.State.WAITING;
            if (isBehind && job.standsStill() && job.partOfTimeUsed(now) > 0.9) hopeless.add(job);
        }
    }

    private void measurePace(long now) {
        double elapsed = (double) (now - reviewedAt);
        // After a pause of the node, the time that has passed says nothing.
        if (elapsed > 0 && elapsed < PACE_REMEMBERED_NANOS / 4)
            pace += ((double) ranNanos / threads - pace * elapsed) / PACE_REMEMBERED_NANOS;
        pace = Math.clamp(pace, LEAST_PACE, 1);
        reviewedAt = now;
        ranNanos = 0;
    }

    /** A few may share the threads, until that has taken a third of their time. */
    private void hold(long now) {
        List<QueuedJob> holders = new ArrayList<>();
        for (QueuedJob job : oldestFirst) {
            if (job.state != QueuedJob.State.RUNNING && job.state != QueuedJob.State.PAUSED) continue;
            if (isBlocked(job)) {
                job.isHeld = true;
                continue;
            }
            int ahead = 0;
            for (QueuedJob older : holders) {
                if (older.ranNanos <= NEGLIGIBLE * job.ranNanos) ahead++;
            }
            job.isHeld = ahead >= threads;
            if (!job.isHeld && (isCrowded(now) || job.partOfTimeUsed(now) > 1.0 / 3)) holders.add(job);
        }
    }

    /** Such a job gives way, since the one that it waits for may be held. */
    private static boolean isBlocked(QueuedJob job) {
        if (!job.isBlocked && Math.abs(job.ranNanos - job.ranNanosWhenSeen) < BLOCKED_AFTER_NANOS) return false;
        long cpuNanos = job.cpuNanos();
        job.isBlocked = cpuNanos == job.cpuNanosWhenSeen;
        job.cpuNanosWhenSeen = cpuNanos;
        job.ranNanosWhenSeen = job.ranNanos;
        return job.isBlocked;
    }

    /** A job that need wait for no other is never refused, so one that is merely too slow times out. */
    private void forecast(long now, List<QueuedJob> hopeless) {
        long[] known = knownCosts();
        double[] busyNanos = new double[threads];
        int kept = 0;
        for (QueuedJob job : oldestFirst) {
            int soonest = 0;
            for (int i = 1; i < threads; i++) {
                if (busyNanos[i] < busyNanos[soonest]) soonest = i;
            }
            double endsIn = busyNanos[soonest] + workLeft(job, known) / pace;
            double nanosLeft = (double) job.nanosLeft(now);
            if (kept >= threads && job.standsStill() && endsIn > USABLE_PART_OF_TIME_LEFT * nanosLeft) {
                hopeless.add(job);
                if (job.state == QueuedJob.State.PAUSED) ranNanos -= job.ranNanos;
                fullUntil = now + CROWDED_FOR_NANOS;
            } else {
                busyNanos[soonest] = Math.max(busyNanos[soonest], Math.min(endsIn, nanosLeft));
                kept++;
            }
        }
    }

    /** Those of the last to end, and what the furthest have cost so far. Held ones would only make the crowd look cheap. */
    private long[] knownCosts() {
        long[] soFar =
                oldestFirst.stream().mapToLong(job -> job.ranNanos).sorted().toArray();
        int ended = (int) Math.min(ends, COSTS_REMEMBERED);
        long[] known = Arrays.copyOf(costs, ended + threads);
        System.arraycopy(soFar, soFar.length - threads, known, ended, threads);
        return known;
    }

    /** It goes by the jobs that got further than this one has. */
    private static double workLeft(QueuedJob job, long[] known) {
        long proven = Math.max(job.ranNanos, job.lostNanos);
        double sum = 0;
        int further = 0;
        for (long cost : known) {
            if (cost <= proven) continue;
            sum += (double) cost;
            further++;
        }
        return (further == 0 ? (double) proven : sum / further) - (double) job.ranNanos;
    }
}
