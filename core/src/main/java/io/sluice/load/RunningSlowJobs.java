package io.sluice.load;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** The slow jobs that have started. Each keeps a thread and its memory while it is paused, so their number is limited. */
final class RunningSlowJobs {
    private static final int SPARE_SEATS = 8;

    private final int threads;
    private final HeavyCallers callers;
    private final BooleanSupplier shortOfMemory;
    private final List<QueuedJob> seated = new ArrayList<>();

    RunningSlowJobs(int threads, HeavyCallers callers, BooleanSupplier shortOfMemory) {
        this.callers = callers;
        this.threads = threads;
        this.shortOfMemory = shortOfMemory;
    }

    void add(QueuedJob job) {
        seated.add(job);
        callers.change(job.caller, 1);
    }

    void remove(QueuedJob job) {
        if (seated.remove(job)) callers.change(job.caller, -1);
    }

    private int limit() {
        return shortOfMemory.getAsBoolean() ? threads : 2 * threads + SPARE_SEATS;
    }

    private boolean areTaken() {
        return seated.size() >= limit();
    }

    private boolean areTakenForLong() {
        return shortOfMemory.getAsBoolean() || negligibleDoublings() > 0;
    }

    /** A job with no more has cost an eighth of what most seated ones have, so its work is worth losing. */
    private int negligibleDoublings() {
        return seated.stream().mapToInt(job -> job.doublings).sorted().toArray()[seated.size() / 2] - 3;
    }

    /**
     * Whether a seated job that has outrun its allowance must start over, so that quick ones need not wait for a seat. It stays as long
     * as it can, since it may be an ordinary search that is nearly done.
     */
    boolean mustLeave(QueuedJob job) {
        if (job.startedOver || seated.size() <= limit()) return false;
        if (shortOfMemory.getAsBoolean()) return seated.indexOf(job) >= threads;
        int negligible = negligibleDoublings();
        return job.doublings == negligible || (job.doublings < negligible && seated.size() > 2 * limit());
    }

    /** A job may turn out to be slow, so none starts while jobs of its kind that will soon end have the seats. */
    boolean mayStart(Flow.Key flow) {
        if (flow.level() > 0) return !areTaken();
        return seated.size() < 2 * limit()
                || areTakenForLong()
                || seated.stream().filter(job -> job.kind == flow.kind()).count() < threads;
    }

    /** While memory is short only the oldest go on, or all might grow until none could finish. */
    boolean mayGoOn(QueuedJob job) {
        return job.level() == 0 || !shortOfMemory.getAsBoolean() || seated.indexOf(job) < threads;
    }
}
