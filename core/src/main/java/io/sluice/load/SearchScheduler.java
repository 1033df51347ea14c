package io.sluice.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which jobs have a node's search threads. It has no thread or clock of its own. Thread-safe.
 *
 * <p>Jobs wait in {@link Flow}s, by kind, by caller and by what they have cost so far, and the flow that has had least of its share goes
 * next. A job that outruns its allowance is allowed twice as much, behind the cheaper ones, and the costlier flows have smaller shares. So a
 * slow search gives way whoever sent it, and nothing has to foresee its cost.
 */
public final class SearchScheduler {
    /** How often {@link #tick} must be called while jobs wait. */
    public static final Duration TICK = Duration.ofMillis(2);

    private static final int IDLE_TIME_DISCOUNT = 8;
    /** Most jobs end sooner than another could be woken. */
    private static final long LEAST_TURN_NANOS = 1_000_000;
    /** For each thread. Flows that are closer than this do not interrupt each other. */
    private static final long GRAIN_NANOS = 4_000_000;

    /**
     * The paused jobs count as waiting.
     *
     * @param askedNanos the time that jobs have had the threads, and that the refused ones would have had
     */
    public record Totals(int running, int waiting, long completed, double askedNanos) {}

    private final int threads;
    private final LongSupplier nanos;
    private final WaitingJobs line;
    private final RunningSlowJobs seats;
    private final List<QueuedJob> running = new ArrayList<>();
    private int paused;
    /** The furthest clock of a flow that was due. */
    private long clock;

    private long completed;
    private volatile long workedNanos;

    /** The last says whether the jobs under way hold so much memory that few should grow. */
    public SearchScheduler(int threads, LongSupplier nanos, BooleanSupplier shortOfMemory) {
        this.threads = threads;
        this.nanos = nanos;
        HeavyCallers callers = new HeavyCallers();
        this.seats = new RunningSlowJobs(threads, callers, shortOfMemory);
        this.line = new WaitingJobs(threads, callers, seats, nanos.getAsLong());
    }

    public int threads() {
        return threads;
    }

    public synchronized Congestion congestionFor(Caller caller) {
        return line.waiting() == 0 ? Congestion.NONE : line.congestionFor(caller, nanos.getAsLong());
    }

    /** For a search that was refused where it entered, and would have made about so many jobs. */
    public synchronized void countRefusal(SearchJobKind kind, double jobs) {
        line.countRefusal(kind, jobs);
    }

    /** The job gets a turn, now or later, or is refused. */
    public synchronized void add(QueuedJob job) {
        long now = nanos.getAsLong();
        line.reviewIfDue(now);
        job.addedAtNanos = now;
        job.allowedNanos = line.meterOf(job.kind).slowNanos();
        enter(job, line.firstFlowOf(job.kind, job.caller, now), now);
    }

    private void enter(QueuedJob job, Flow flow, long now) {
        if (!line.takes(job, flow, now)) {
            line.countRefusal(job.kind, 1);
            job.state = QueuedJob.State.ENDED;
            job.onRefused(line.reasonFor(flow, now));
            return;
        }
        job.flow = flow;
        flow.jobs++;
        job.ranNanos = 0;
        job.checkAfterNanos = job.allowedNanos;
        if (!hasWaiting()) {
            if (running.size() < threads && job.level() == 0) {
                giveTurn(job, now);
                return;
            }
            forgive(now);
        }
        line.add(job, now);
        if (flow.fresh.size() == 1) rearrange(now);
    }

    /** Time that nobody else wanted counts against no flow. */
    private void forgive(long now) {
        for (QueuedJob job : running) charge(job, now);
        for (Flow flow : line.flows()) flow.clock = Long.MIN_VALUE;
    }

    /** Takes out a job that has not started, and says whether it did. */
    public synchronized boolean withdraw(QueuedJob job) {
        if (job.state != QueuedJob.State.WAITING) return false;
        line.remove(job, false, nanos.getAsLong());
        return true;
    }

    public synchronized void end(QueuedJob job) {
        long now = nanos.getAsLong();
        if (job.state == QueuedJob.State.RUNNING) {
            charge(job, now);
            running.remove(job);
        } else if (job.state == QueuedJob.State.PAUSED) {
            job.flow().paused.remove(job);
            paused--;
        }
        if (job.level() > 0) seats.onEnded(job);
        job.state = QueuedJob.State.ENDED;
        job.flow().jobs--;
        line.meterOf(job.kind).onEnded(job.ranNanos);
        completed++;
        fillTurns(now);
    }

    /** For a job that was evicted. It waits for a seat, or is refused. */
    public synchronized void startOver(QueuedJob job) {
        job.flow().jobs--;
        enter(job, job.flow(), nanos.getAsLong());
    }

    /** Says whether jobs still wait. */
    public synchronized boolean tick() {
        long now = nanos.getAsLong();
        line.reviewIfDue(now);
        if (hasWaiting()) rearrange(now);
        return hasWaiting();
    }

    public synchronized boolean hasWaiting() {
        return paused + line.waiting() > 0;
    }

    private void rearrange(long now) {
        long least = Long.MAX_VALUE;
        for (QueuedJob job : List.copyOf(running)) {
            charge(job, now);
            if (hasOutrun(job)) moveDown(job, now);
        }
        for (Flow flow : line.flows()) {
            if (nextOf(flow) != null) least = Math.min(least, clockOf(flow));
        }
        if (least == Long.MAX_VALUE) return;
        clock = Math.max(clock, least);
        do fillTurns(now);
        while (interruptOne());
    }

    private void charge(QueuedJob job, long now) {
        long elapsed = now - job.chargedUntilNanos;
        Flow flow = job.flow();
        flow.clock = clockOf(flow) + (elapsed << flow.halvings());
        job.chargedUntilNanos = now;
        job.ranNanos += elapsed;
        seats.onRan(job, elapsed);
        onWorked(elapsed);
    }

    /** A flow that has not used its share keeps only its lead. */
    private long clockOf(Flow flow) {
        return Math.max(flow.clock, clock - ((flow.key.kind().leadNanos * threads) >> flow.halvings()));
    }

    /**
     * By processor time, so that a pause of the node makes no job slow. A part of its time by the clock counts too, so one that
     * waits for a paused job's lock sinks below that job in the end.
     */
    private static boolean hasOutrun(QueuedJob job) {
        if (job.ranNanos < job.checkAfterNanos) return false;
        long left = job.allowedNanos - Math.max(job.cpuNanos(), job.ranNanos / IDLE_TIME_DISCOUNT);
        job.checkAfterNanos = job.ranNanos + left;
        return left <= 0;
    }

    private void moveDown(QueuedJob job, long now) {
        job.doublings++;
        job.allowedNanos *= 2;
        job.flow().jobs--;
        job.flow = line.flowOf(job.kind, job.caller, job.level(), now);
        job.flow().jobs++;
        seats.onOutran(job);
        if (seats.mustLeave(job)) {
            seats.remove(job);
            running.remove(job);
            job.state = QueuedJob.State.STARTING_OVER;
            job.onEvicted();
        } else {
            pause(job);
            job.flow().paused.addLast(job);
        }
    }

    private void pause(QueuedJob job) {
        running.remove(job);
        paused++;
        job.state = QueuedJob.State.PAUSED;
        job.onPause();
    }

    private @Nullable QueuedJob nextOf(Flow flow) {
        QueuedJob first = null;
        for (QueuedJob job : flow.paused) {
            if ((first == null || seats.goesBefore(job, first)) && seats.mayGoOn(job)) first = job;
        }
        if (first != null) return first;
        return !flow.fresh.isEmpty() && seats.mayStart(flow.key) ? flow.fresh.getFirst() : null;
    }

    private @Nullable QueuedJob next() {
        QueuedJob best = null;
        for (Flow flow : line.flows()) {
            QueuedJob job =
                    flow.jobs > 0 && (best == null || clockOf(flow) < clockOf(best.flow())) ? nextOf(flow) : null;
            if (job != null) best = job;
        }
        return best;
    }

    private void fillTurns(long now) {
        while (running.size() < threads && hasWaiting()) {
            QueuedJob job = next();
            if (job == null) return;
            clock = Math.max(clock, clockOf(job.flow()));
            if (job.state == QueuedJob.State.PAUSED) {
                job.flow().paused.remove(job);
                paused--;
            } else {
                line.remove(job, true, now);
                if (job.level() > 0) seats.addForGood(job);
            }
            giveTurn(job, now);
        }
    }

    private void giveTurn(QueuedJob job, long now) {
        job.state = QueuedJob.State.RUNNING;
        job.chargedUntilNanos = now;
        running.add(job);
        job.onTurn();
    }

    /** Pauses the job whose flow is furthest ahead, if another flow is well behind that. */
    private boolean interruptOne() {
        QueuedJob due = next();
        if (due == null) return false;
        QueuedJob ahead = null;
        long furthest = clockOf(due.flow()) + GRAIN_NANOS * threads;
        for (QueuedJob job : running) {
            boolean settled = job.ranNanos >= LEAST_TURN_NANOS;
            if (!settled || clockOf(job.flow()) < furthest) continue;
            ahead = job;
            furthest = clockOf(job.flow());
        }
        if (ahead == null) return false;
        pause(ahead);
        ahead.flow().paused.addFirst(ahead);
        return true;
    }

    /** How long such a job would wait for its first turn. */
    public synchronized long waitNanos(SearchJobKind kind, Caller caller) {
        if (running.size() < threads && !hasWaiting()) return 0;
        long now = nanos.getAsLong();
        return line.waitNanos(line.slowestFlowOf(kind, caller, now), now);
    }

    /** The same for the caller who would wait longest, counting only queues that have formed. */
    public synchronized long longestWaitNanos(SearchJobKind kind) {
        long longest = 0;
        for (Flow flow : line.flows()) {
            if (flow.key.kind().toldAs() == kind && flow.key.level() == 0 && !flow.fresh.isEmpty())
                longest = Math.max(longest, line.waitNanos(flow, nanos.getAsLong()));
        }
        return longest;
    }

    /** Also for the time of a thread that helps a job and has no turn. */
    public synchronized void onWorked(long moreNanos) {
        workedNanos += moreNanos;
    }

    long workedNanos() {
        return workedNanos;
    }

    /** By the clock, for the recent searches of the costliest kind. */
    synchronized double meanJobNanos() {
        return Math.max(line.meanNanos(SearchJobKind.ROUTED), line.meanNanos(SearchJobKind.WIDE));
    }

    /** Those that have not started. */
    public synchronized int queued(SearchJobKind kind) {
        return line.meterOf(kind).waiting;
    }

    public synchronized long refused(SearchJobKind kind) {
        return line.meterOf(kind).refused;
    }

    public synchronized Totals totals() {
        return new Totals(
                running.size(), paused + line.waiting(), completed, (double) workedNanos + line.refusedNanos());
    }
}
