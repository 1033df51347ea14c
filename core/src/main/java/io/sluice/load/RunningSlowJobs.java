package io.sluice.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * The slow jobs that have started. Each keeps a thread and its memory while it is paused, so their number is limited.
 *
 * <p>A job of the first level is <i>on trial</i>: most such are ordinary searches that cost a little more than usual. They have seats of
 * their own, so that none waits for the <i>long</i> ones of the higher levels.
 */
final class RunningSlowJobs {
    private static final int SPARE_SEATS = 7;
    private static final double KEPT_EACH_TRIAL = 15.0 / 16;

    private final int threads;
    private final HeavyCallers callers;
    private final BooleanSupplier shortOfMemory;
    private final List<QueuedJob> seated = new ArrayList<>();
    private int onTrial;
    /** The work of recent trials that found a long job, less that of those which ended. */
    private double crowdNanos;

    RunningSlowJobs(int threads, HeavyCallers callers, BooleanSupplier shortOfMemory) {
        this.callers = callers;
        this.threads = threads;
        this.shortOfMemory = shortOfMemory;
    }

    /** For one that has waited for its seat. */
    void addForGood(QueuedJob job) {
        job.keepsSeat = true;
        add(job);
    }

    private void add(QueuedJob job) {
        seated.add(job);
        if (!job.isLong()) onTrial++;
        callers.change(job.caller, 1);
    }

    void remove(QueuedJob job) {
        if (!seated.remove(job)) return;
        if (!job.isLong()) onTrial--;
        callers.change(job.caller, -1);
    }

    /** Call it once the job's doublings have risen. */
    void onOutran(QueuedJob job) {
        if (job.doublings == 1) add(job);
        if (job.doublings != QueuedJob.LEAST_LONG_DOUBLINGS) return;
        onTrial--;
        job.keepsSeat &= shortOfMemory.getAsBoolean();
        crowdNanos = KEPT_EACH_TRIAL * crowdNanos + (double) job.allowedNanos / 2;
    }

    void onEnded(QueuedJob job) {
        remove(job);
        // If it counted for less, the costly end of ordinary searches would pass for a crowd, as on a cold node.
        if (!job.isLong()) crowdNanos = KEPT_EACH_TRIAL * crowdNanos - (double) job.allowedNanos;
        // The next crowd may be nothing like this one.
        if (seated.isEmpty()) crowdNanos = 0;
    }

    /** For jobs on trial, and as many for each {@link LongLine}. */
    private int limit() {
        return 2 * threads + SPARE_SEATS;
    }

    private long count(Predicate<QueuedJob> which) {
        return seated.stream().filter(which).count();
    }

    private static boolean hasLongSeat(QueuedJob job) {
        return job.keepsSeat && job.isLong();
    }

    private boolean hasSeatForLongJob(QueuedJob job) {
        int taken = 0;
        for (QueuedJob other : seated) {
            if (hasLongSeat(other) && Objects.equals(other.line, job.line)) taken++;
        }
        return taken < limit();
    }

    /** Whether the seats for trials go mostly to long jobs. */
    private boolean hasCrowd() {
        return crowdNanos > 0;
    }

    /** While their seats are all taken, the trial that is furthest goes on first. That frees a seat, and soon shows a crowd. */
    boolean goesBefore(QueuedJob job, QueuedJob other) {
        if (job.isHeld) return job.isOlderThan(other);
        return (!job.isLong() && onTrial >= limit())
                ? job.doublings > other.doublings
                : job.doublings < other.doublings;
    }

    /**
     * Whether a job that has outrun its allowance must start over, so that cheaper ones need not wait for a seat. A long one with no seat
     * stays for a while, since it may be far cheaper than the rest.
     */
    boolean mustLeave(QueuedJob job) {
        if (job.keepsSeat) return false;
        if (shortOfMemory.getAsBoolean()) return seated.indexOf(job) >= threads;
        // One that took each seat as it came free would keep the queue for them waiting for ever.
        boolean othersWait = !job.flow().fresh.isEmpty();
        if (!job.isLong()) return hasCrowd() && (onTrial > limit() || (othersWait && job.doublings > 1));
        job.keepsSeat = !othersWait && hasSeatForLongJob(job);
        return !job.keepsSeat
                && (!isNegligible(job) || count(it -> it.isLong() && !it.keepsSeat && it.kind == job.kind) > threads);
    }

    /** Whether it has cost under an eighth of what most long jobs have, so that it can lose its work later as well as now. */
    private boolean isNegligible(QueuedJob job) {
        return 2 * count(it -> hasLongSeat(it) && it.allowedNanos > 8 * job.allowedNanos)
                > count(RunningSlowJobs::hasLongSeat);
    }

    /** Any job may come to need a trial. So none starts while jobs of its kind that will soon end have those seats. */
    boolean mayStart(QueuedJob first) {
        Flow.Key flow = first.flow().key;
        if (shortOfMemory.getAsBoolean()) return flow.level() == 0 || seated.size() < threads;
        if (flow.level() > 1) return hasSeatForLongJob(first);
        if (flow.level() == 1) return count(job -> job.keepsSeat && !job.isLong()) < threads;
        return onTrial < limit() || hasCrowd() || count(job -> job.kind == flow.kind() && !job.isLong()) < threads;
    }

    /** While memory is short only the oldest go on, or all might grow until none could finish. */
    boolean mayGoOn(QueuedJob job) {
        return job.level() == 0 || !shortOfMemory.getAsBoolean() || seated.indexOf(job) < threads;
    }
}
