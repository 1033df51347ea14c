package io.sluice.load;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The jobs of a {@link SearchScheduler} that have not started: which flow each joins, how long it will wait, and whether it is refused. */
final class WaitingJobs {
    private static final long PERIOD_NANOS = 125_000_000;

    private final int threads;
    private final Map<Flow.Key, Flow> flows = new LinkedHashMap<>();
    private final HeavyCallers callers;
    private final List<KindMeter> meters;
    private long reviewedAt;
    private double refusedNanos;
    private volatile boolean sheds;

    WaitingJobs(int threads, HeavyCallers callers, long now) {
        this.callers = callers;
        this.threads = threads;
        this.meters = Stream.of(SearchJobKind.values())
                .map(kind -> new KindMeter(kind, now))
                .toList();
        this.reviewedAt = now;
    }

    Collection<Flow> flows() {
        return flows.values();
    }

    KindMeter meterOf(SearchJobKind kind) {
        return meters.get(kind.ordinal());
    }

    /** What the refused jobs would have cost. */
    double refusedNanos() {
        return refusedNanos;
    }

    /** Whether any flow does. It needs no lock. */
    boolean sheds() {
        return sheds;
    }

    Flow flowOf(SearchJobKind kind, Caller caller, int level, long now) {
        Flow common = flowOf(new Flow.Key(null, kind, level), now);
        Caller name = callers.nameOf(caller, now);
        if (name == null) return common;
        Flow own = flowOf(new Flow.Key(name, kind, level), now);
        // Dividing a short queue would spare nobody much, and hide its length from those who ask for a quote.
        return level > 0 || !own.fresh.isEmpty() || own.sheds(now) || isHalfFull(common, now) ? own : common;
    }

    private boolean isHalfFull(Flow flow, long now) {
        return 2 * waitNanos(flow, now) > flow.key.kind().targetNanos;
    }

    private Flow flowOf(Flow.Key key, long now) {
        Flow known = flows.get(key);
        return known != null ? known : flows.computeIfAbsent(key, _ -> new Flow(key, now));
    }

    Flow firstFlowOf(SearchJobKind kind, Caller caller, long now) {
        return flowOf(kind, caller, 0, now);
    }

    long waitNanos(Flow flow, long now) {
        return flow.waitNanos(guessFor(flow), now);
    }

    private double guessFor(Flow flow) {
        KindMeter meter = meterOf(flow.key.kind());
        int sharing = 1;
        for (Flow other : flows.values()) {
            if (other.key.kind() == flow.key.kind() && !other.fresh.isEmpty() && !other.equals(flow)) sharing++;
        }
        return sharing * Math.min(meter.meanNanos(), (double) meter.slowNanos()) / threads;
    }

    /** A no counts as a refusal. */
    boolean admits(Flow flow, Caller caller, long now) {
        if (flow.isFull() || overflows(flow, now)) flow.keepShedding(now);
        else if (!sheds || !displacesTheOtherKind(flow, caller, now)) return true;
        if (flow.key.level() == 0) meterOf(flow.key.kind()).onArrived();
        countRefusal(flow);
        return false;
    }

    private boolean overflows(Flow flow, long now) {
        if (!flow.sheds(now)) return false;
        SearchJobKind kind = flow.key.kind();
        // Nobody expects a slow job soon, and each that came back would be tried as a quick one again.
        boolean many = flow.key.level() == 0
                ? meterOf(kind).waiting >= kind.alwaysQueued * threads
                : flow.fresh.size() >= SearchJobKind.ROUTED.alwaysQueued * threads;
        return many && flow.isLong(guessFor(flow), now);
    }

    private boolean displacesTheOtherKind(Flow flow, Caller caller, long now) {
        SearchJobKind kind = flow.key.kind();
        if (kind == SearchJobKind.FOLLOW_UP || flow.key.level() > 0) return false;
        SearchJobKind otherKind = SearchJobKind.ofSearch(kind != SearchJobKind.WIDE);
        Flow other = firstFlowOf(otherKind, caller, now);
        // Only while the other has enough waiting to keep the threads busy.
        return other.sheds(now) && isHalfFull(other, now) && meterOf(kind).displaces(meterOf(otherKind), threads, now);
    }

    private void countRefusal(Flow flow) {
        KindMeter meter = meterOf(flow.key.kind());
        meter.refused++;
        refusedNanos += meter.meanNanos();
    }

    String reasonFor(Flow flow, long now) {
        return "too busy: " + flow.fresh.size() + " searches are ahead of this one, for about "
                + waitNanos(flow, now) / 1_000_000 + " ms, and " + waiting() + " wait in all";
    }

    int waiting() {
        int sum = 0;
        for (KindMeter meter : meters) sum += meter.waiting;
        return sum;
    }

    void add(QueuedJob job, long now) {
        job.state = QueuedJob.State.WAITING;
        job.flow().add(job, now);
        meterOf(job.kind).waiting++;
        callers.change(job.caller, 1);
    }

    /** A job that does not start has ended. */
    void remove(QueuedJob job, boolean starts, long now) {
        job.flow().remove(job, starts, now);
        meterOf(job.kind).waiting--;
        callers.change(job.caller, -1);
        if (starts) return;
        job.state = QueuedJob.State.ENDED;
        job.flow().jobs--;
    }

    /** Call it often. When a burst proves to be a gross overload, it refuses the oldest jobs, which would be answered far too late. */
    void reviewIfDue(long now) {
        if (now - reviewedAt < PERIOD_NANOS) return;
        flows.values().removeIf(flow -> flow.isUnused(now));
        boolean calm = true;
        boolean anySheds = false;
        for (Flow flow : flows.values()) {
            boolean shedAlready = flow.sheds(now);
            flow.review(guessFor(flow), now);
            boolean swamped = !shedAlready && meterOf(flow.key.kind()).isSwamped();
            while (swamped && overflows(flow, now)) {
                QueuedJob oldest = flow.fresh.getFirst();
                oldest.onRefused(reasonFor(flow, now));
                remove(oldest, false, now);
                countRefusal(flow);
            }
            anySheds |= flow.sheds(now);
            calm &= flow.key.level() > 0 || !(flow.sheds(now) || flow.isLong(guessFor(flow), now));
        }
        for (KindMeter meter : meters) meter.endPeriod((double) (now - reviewedAt), calm);
        sheds = anySheds;
        reviewedAt = now;
    }
}
