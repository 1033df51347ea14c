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
 * slow search gives way whoever sent it, and nothing has to foresee its cost. When {@link LongJobs} crowd, the oldest end first.
 */
public final class SearchScheduler {
    /** How often {@link #tick} must be called while jobs wait. */
    public static final Duration TICK = Duration.ofMillis(2);

    private static final int IDLE_TIME_DISCOUNT = 8;
    /** While no job is long, the shape of only one in so many is read. */
    private static final int JOBS_FOR_A_SHAPE = 8;
    /** For each thread. */
    private static final int MOST_SET_ASIDE = 256;
    /** For each thread. */
    private static final int MOST_TRIALS_IN_VAIN = 4;
    /** Most jobs end sooner than another could be woken. */
    private static final long LEAST_TURN_NANOS = 1_000_000;
    /** For each thread. Flows that are closer than this do not interrupt each other. */
    private static final long GRAIN_NANOS = 4_000_000;

    /** A trial that has been paused for so long yields only to older ones of its flow, until it ends or proves long. */
    private static final long PASSED_OVER_NANOS = 1_000_000_000;

    /** The same for one that has started over, since all who must do so wait for its seat. */
    private static final long PASSED_OVER_AGAIN_NANOS = 125_000_000;

    /** Quotes for heavy callers are dear to work out, so they are kept for this long. */
    private static final long QUOTES_KEPT_NANOS = 1_000_000;

    private static final String TOO_LATE =
            "too busy: this search is slow, and other slow ones are ahead of it for longer than its timeout allows";

    /**
     * The paused jobs count as waiting.
     *
     * @param askedNanos the time that jobs have had the threads, and that the refused ones would have had
     */
    public record Totals(int running, int waiting, long completed, double askedNanos) {}

    private final int threads;
    /** How many jobs may run at once, if the last of them is not long. */
    private final int turns;

    private final LongSupplier nanos;
    private final HeavyCallers callers = new HeavyCallers();
    private final WaitingJobs line;
    private final RunningSlowJobs seats;
    private final LongJobs longJobs;
    private final SlowShapes slowShapes;
    private final List<QueuedJob> running = new ArrayList<>();
    private int paused;
    /** The furthest clock of a flow that was due. */
    private long clock;

    private long completed;
    private volatile long workedNanos;
    private volatile Quotes quotes = Quotes.NO_WAIT;
    private long quotedAt;

    /** The last says whether the jobs under way hold so much memory that few should grow. */
    public SearchScheduler(int threads, LongSupplier nanos, BooleanSupplier shortOfMemory) {
        this(threads, 0, nanos, shortOfMemory);
    }

    /** @param spareTurns run beside the others, and are given to no long job, since those are to end one after another */
    public SearchScheduler(int threads, int spareTurns, LongSupplier nanos, BooleanSupplier shortOfMemory) {
        this.threads = threads;
        this.turns = threads + spareTurns;
        this.nanos = nanos;
        this.seats = new RunningSlowJobs(threads, callers, shortOfMemory);
        this.line = new WaitingJobs(threads, callers, nanos.getAsLong());
        this.longJobs = new LongJobs(threads, nanos.getAsLong());
        this.slowShapes = new SlowShapes(nanos.getAsLong());
    }

    public int threads() {
        return threads;
    }

    /** It takes no lock. */
    public Congestion congestionFor(Caller caller) {
        return quotes.of(caller).congestion();
    }

    /** How long such a job would wait for its first turn. It takes no lock. */
    public long waitNanos(SearchJobKind kind, Caller caller) {
        return quotes.of(caller).waitNanos(kind);
    }

    /** Whether a job would start at once. It takes no lock. */
    public boolean hasFreeThread() {
        return quotes.threadIsFree();
    }

    /** Every change of the queues ends with this. */
    private void publishQuotes(long now) {
        boolean free = running.size() < turns && !hasWaiting();
        if (free ? hasFreeThread() : now - quotedAt < QUOTES_KEPT_NANOS && quotes.hasHeavyCallers()) return;
        quotes = free ? Quotes.NO_WAIT : line.quotes(now);
        quotedAt = now;
    }

    /** For a search that was refused where it entered, and would have made about so many jobs. */
    public void countRefusal(SearchJobKind kind, double jobs) {
        line.countRefusal(kind, jobs);
    }

    /** The job gets a turn, now or later, or is refused. */
    public synchronized void add(QueuedJob job) {
        long now = nanos.getAsLong();
        reviewIfDue(now);
        job.addedAtNanos = now;
        callers.onArrival(job.caller, now);
        job.allowedNanos = line.meterOf(job.kind).slowNanos();
        if (isSurelyLong(job, now) && longJobs.lineFor(job).isFull(now)) makeLong(job, now);
        enter(job, flowFor(job, now), now);
        publishQuotes(now);
    }

    private Flow flowFor(QueuedJob job, long now) {
        boolean ofCrowd = job.isLong() ? longJobs.isOfCrowd(job) : isLikelyLong(job);
        return line.flowOf(job.kind, job.caller, job.level(), ofCrowd, now);
    }

    private boolean isLikelyLong(QueuedJob job) {
        return longJobs.size() >= threads && slowShapes.isLikelyLong(job);
    }

    private boolean isSurelyLong(QueuedJob job, long now) {
        return longJobs.size() >= threads && slowShapes.isSurelyLong(job, now);
    }

    /** Spares a job that has not started its trial. */
    private void makeLong(QueuedJob job, long now) {
        job.allowedNanos <<= QueuedJob.LEAST_LONG_DOUBLINGS - job.doublings;
        job.doublings = QueuedJob.LEAST_LONG_DOUBLINGS;
        longJobs.add(job, now);
    }

    private void reviewIfDue(long now) {
        if (!line.endPeriodIfDue(now)) return;
        markPassedOver(now);
        if (longJobs.size() > threads) setAsideLikelyLong(now);
        for (QueuedJob job : longJobs.review(now)) refuseHopeless(job, now);
    }

    /**
     * Each order in a flow passes some jobs over for as long as others keep coming. Those keep their seats meanwhile, so that every
     * newcomer must start over, and goes before them again.
     */
    private void markPassedOver(long now) {
        for (Flow flow : line.flows()) {
            if (flow.key.level() != 1) continue;
            for (QueuedJob job : flow.paused) {
                long stoodNanos = now - job.chargedUntilNanos;
                job.wasPassedOver |= stoodNanos > (job.keepsSeat ? PASSED_OVER_AGAIN_NANOS : PASSED_OVER_NANOS);
            }
        }
    }

    /** A crowd that came all at once is still in the queues of cheaper jobs when its first have proved long. */
    private void setAsideLikelyLong(long now) {
        List<QueuedJob> found = new ArrayList<>();
        for (Flow flow : line.flows()) {
            for (QueuedJob job : flow.fresh) {
                if (!job.isLong() && (flow.key.ofCrowd() ? isSurelyLong(job, now) : isLikelyLong(job))) found.add(job);
            }
        }
        for (QueuedJob job : found) {
            if (longJobs.size() >= MOST_SET_ASIDE * threads) return;
            line.remove(job, false, now);
            if (isSurelyLong(job, now)) makeLong(job, now);
            join(job, flowFor(job, now));
            line.add(job, now);
        }
    }

    private void refuseHopeless(QueuedJob job, long now) {
        if (job.state == QueuedJob.State.WAITING) {
            line.remove(job, false, now);
            refuse(job, TOO_LATE);
            return;
        }
        job.flow().paused.remove(job);
        paused--;
        leaveLine(job);
        job.isHopeless = true;
        evict(job);
    }

    private void refuse(QueuedJob job, String reason) {
        leaveLine(job);
        line.countRefusal(job.kind, 1);
        job.state = QueuedJob.State.ENDED;
        job.onRefused(reason);
    }

    private static void leaveLine(QueuedJob job) {
        if (job.line != null) job.line.remove(job);
    }

    private static void join(QueuedJob job, Flow flow) {
        job.flow = flow;
        flow.jobs++;
        job.lostNanos = Math.max(job.lostNanos, job.ranNanos);
        job.ranNanos = 0;
        job.checkAfterNanos = job.allowedNanos;
        job.isHeld = false;
    }

    private void enter(QueuedJob job, Flow flow, long now) {
        if (!line.takes(flow, now) || isTrialInVain(job, flow, now)) {
            refuse(job, line.reasonFor(flow, now));
            return;
        }
        join(job, flow);
        if (!hasWaiting()) {
            if (running.size() < turns && job.level() == 0) {
                giveTurn(job, now);
                return;
            }
            forgive(now);
        }
        line.add(job, now);
        if (flow.fresh.size() == 1) rearrange(now);
    }

    /** A few are tried all the same, which shows when their shape has become cheap. */
    private boolean isTrialInVain(QueuedJob job, Flow flow, long now) {
        return flow.key.ofCrowd()
                && !job.isLong()
                && flow.fresh.size() >= MOST_TRIALS_IN_VAIN * threads
                && longJobs.lineFor(job).isFull(now);
    }

    /** Time that nobody else wanted counts against no flow. */
    private void forgive(long now) {
        for (QueuedJob job : running) charge(job, now);
        for (Flow flow : line.flows()) flow.clock = Long.MIN_VALUE;
    }

    /** Takes out a job that has not started, and says whether it did. */
    public synchronized boolean withdraw(QueuedJob job) {
        if (job.state != QueuedJob.State.WAITING) return false;
        long now = nanos.getAsLong();
        line.remove(job, false, now);
        leaveLine(job);
        job.state = QueuedJob.State.ENDED;
        publishQuotes(now);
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
        if (isOfNoteAsCheap(job)) slowShapes.onCheap(job, now);
        if (job.line != null) job.line.onEnded(job);
        job.state = QueuedJob.State.ENDED;
        job.flow().jobs--;
        line.meterOf(job.kind).onEnded(job.ranNanos);
        completed++;
        fillTurns(now);
        publishQuotes(now);
    }

    /** One that was spared its trial may have been cheap after all. */
    private boolean isOfNoteAsCheap(QueuedJob job) {
        return (longJobs.size() > 0 || completed % JOBS_FOR_A_SHAPE == 0)
                && (!job.isLong() || job.ranNanos < job.allowedNanos / 2)
                && job.state != QueuedJob.State.STARTING_OVER
                && !job.wasCutShort();
    }

    /** For a job that was evicted. It waits for a seat, or is refused. */
    public synchronized void startOver(QueuedJob job) {
        job.flow().jobs--;
        long now = nanos.getAsLong();
        if (job.isHopeless) refuse(job, TOO_LATE);
        else enter(job, flowFor(job, now), now);
        publishQuotes(now);
    }

    /** Says whether jobs still wait. */
    public synchronized boolean tick() {
        long now = nanos.getAsLong();
        reviewIfDue(now);
        if (hasWaiting()) rearrange(now);
        publishQuotes(now);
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
            if (nextOf(flow, false) != null) least = Math.min(least, clockOf(flow));
        }
        if (least != Long.MAX_VALUE) clock = Math.max(clock, least);
        do fillTurns(now);
        while (interruptOne());
    }

    private void charge(QueuedJob job, long now) {
        long elapsed = now - job.chargedUntilNanos;
        Flow flow = job.flow();
        flow.clock = clockOf(flow) + (long) ((double) (elapsed << flow.halvings()) / flow.weight);
        job.chargedUntilNanos = now;
        job.ranNanos += elapsed;
        if (job.line != null) job.line.onRan(elapsed);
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
        if (job.doublings == QueuedJob.LEAST_LONG_DOUBLINGS) {
            job.wasPassedOver = false;
            slowShapes.onLong(job);
            longJobs.add(job, now);
        }
        job.flow().jobs--;
        job.flow = flowFor(job, now);
        job.flow().jobs++;
        seats.onOutran(job);
        if (seats.mustLeave(job)) {
            running.remove(job);
            evict(job);
        } else {
            pause(job);
            job.flow().paused.addLast(job);
        }
    }

    private void evict(QueuedJob job) {
        seats.remove(job);
        job.state = QueuedJob.State.STARTING_OVER;
        job.onEvicted();
    }

    private void pause(QueuedJob job) {
        running.remove(job);
        paused++;
        job.state = QueuedJob.State.PAUSED;
        job.onPause();
    }

    private @Nullable QueuedJob nextOf(Flow flow, boolean held) {
        QueuedJob oldest = flow.key.level() == 1 && !held ? oldestPassedOver(flow) : null;
        if (oldest != null) return oldest;
        QueuedJob first = null;
        for (QueuedJob job : flow.paused) {
            if (job.isHeld == held && (first == null || seats.goesBefore(job, first)) && seats.mayGoOn(job))
                first = job;
        }
        if (first != null || held || flow.fresh.isEmpty()) return first;
        first = flow.fresh.getFirst();
        if (!seats.mayStart(first)) return null;
        if (!first.isLong()) return first;
        for (QueuedJob job : flow.fresh) {
            if (job.isOlderThan(first)) first = job;
        }
        return first;
    }

    /** Those that must start over count too. In a flood some newcomer is always paused, so they would never have their trial. */
    private @Nullable QueuedJob oldestPassedOver(Flow flow) {
        QueuedJob oldest =
                flow.fresh.isEmpty() || !seats.mayStart(flow.fresh.getFirst()) ? null : flow.fresh.getFirst();
        for (QueuedJob job : flow.paused) {
            if (job.wasPassedOver
                    && (oldest == null || job.addedAtNanos - oldest.addedAtNanos < 0)
                    && seats.mayGoOn(job)) oldest = job;
        }
        return oldest;
    }

    private @Nullable QueuedJob next() {
        QueuedJob best = null;
        for (Flow flow : line.flows()) {
            QueuedJob job = flow.jobs > 0 && (best == null || clockOf(flow) < clockOf(best.flow()))
                    ? nextOf(flow, false)
                    : null;
            if (job != null) best = job;
        }
        return best;
    }

    private @Nullable QueuedJob oldestHeld() {
        QueuedJob oldest = null;
        for (Flow flow : line.flows()) {
            QueuedJob job = nextOf(flow, true);
            if (job != null && (oldest == null || job.isOlderThan(oldest))) oldest = job;
        }
        return oldest;
    }

    private void fillTurns(long now) {
        while (running.size() < turns && hasWaiting()) {
            QueuedJob job = next();
            if (running.size() >= threads && (job == null || job.isLong())) return;
            if (job != null) clock = Math.max(clock, clockOf(job.flow()));
            else job = oldestHeld();
            if (job == null) return;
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

    /** Pauses a held job, or the one whose flow is furthest ahead if another flow is well behind that. */
    private boolean interruptOne() {
        QueuedJob due = next();
        if (due == null) return false;
        QueuedJob ahead = null;
        long furthest = clockOf(due.flow()) + GRAIN_NANOS * threads;
        for (QueuedJob job : running) {
            if (job.isHeld) {
                ahead = job;
                break;
            }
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

    /** How long the caller who would wait longest would wait, counting only queues that have formed. */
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
    double meanJobNanos() {
        return Math.max(line.meanNanos(SearchJobKind.ROUTED), line.meanNanos(SearchJobKind.WIDE));
    }

    /** Those that have not started. */
    public synchronized int queued(SearchJobKind kind) {
        return line.meterOf(kind).waiting;
    }

    public long refused(SearchJobKind kind) {
        return line.meterOf(kind).refused.sum();
    }

    public synchronized Totals totals() {
        return new Totals(
                running.size(), paused + line.waiting(), completed, (double) workedNanos + line.refusedNanos());
    }
}
