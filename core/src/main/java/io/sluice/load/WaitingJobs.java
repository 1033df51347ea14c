package io.sluice.load;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The jobs of a {@link SearchScheduler} that have not started: which flow each joins, how long it will wait, and whether it is refused. */
final class WaitingJobs {
    private static final long PERIOD_NANOS = 125_000_000;

    /** For each thread, whatever the wait. They take memory. */
    private static final int MANY_JOBS = 1_024;

    /** For each thread. Nobody expects a slow job soon, and each that came back would be tried as a quick one again. */
    private static final int MOST_SLOW_JOBS = 64;

    private final int threads;
    private final Map<Flow.Key, Flow> flows = new LinkedHashMap<>();
    private final HeavyCallers callers;
    private final List<KindMeter> meters;
    private long reviewedAt;
    private final DoubleAdder refusedNanos = new DoubleAdder();

    WaitingJobs(int threads, HeavyCallers callers, long now) {
        this.callers = callers;
        this.threads = threads;
        this.meters = Stream.of(SearchJobKind.values()).map(KindMeter::new).toList();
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
        return refusedNanos.sum();
    }

    Flow flowOf(SearchJobKind kind, Caller caller, int level, boolean ofCrowd, long now) {
        return flowByName(kind, callers.nameOf(caller, now), level, ofCrowd, now);
    }

    /** The name is a heavy caller's, or null for all others. */
    private Flow flowByName(SearchJobKind kind, @Nullable Caller name, int level, boolean ofCrowd, long now) {
        Flow common = flowOf(new Flow.Key(null, kind, level, ofCrowd), now);
        if (name == null) return common;
        Flow own = flowOf(new Flow.Key(name, kind, level, ofCrowd), now);
        // Dividing a short queue would spare nobody much, and hide its length from those who ask for a quote.
        return level > 0 || !own.fresh.isEmpty() || isHalfFull(common, now) ? own : common;
    }

    private boolean isHalfFull(Flow flow, long now) {
        return 2 * waitNanos(flow, now) > flow.key.kind().targetNanos;
    }

    private Flow flowOf(Flow.Key key, long now) {
        Flow known = flows.get(key);
        return known != null ? known : flows.computeIfAbsent(key, _ -> new Flow(key, now));
    }

    /** For a time when no thread is free. */
    Quotes quotes(long now) {
        Set<Caller> names = new LinkedHashSet<>();
        for (Flow flow : flows.values()) {
            Caller name = flow.key.caller();
            if (name != null && name.equals(callers.nameOf(name, now))) names.add(name);
        }
        Map<Caller, Quotes.Quote> ofHeavyCallers = new HashMap<>();
        for (Caller name : names) ofHeavyCallers.put(name, quoteFor(name, now));
        return new Quotes(false, quoteFor(null, now), ofHeavyCallers);
    }

    private Quotes.Quote quoteFor(@Nullable Caller name, long now) {
        Flow routed = slowestRoutedFlowOf(name, now);
        Flow wide = flowByName(SearchJobKind.WIDE, name, 0, false, now);
        double ofRouted = levelOf(routed, now);
        double ofWide = levelOf(wide, now);
        Congestion.Scope scope = Congestion.Scope.of((ofRouted > ofWide ? routed : wide).key.caller());
        return new Quotes.Quote(waitNanos(routed, now), waitNanos(wide, now), new Congestion(ofRouted, ofWide, scope));
    }

    /** Of those that a call which other nodes know as routed may join. */
    private Flow slowestRoutedFlowOf(@Nullable Caller name, long now) {
        Flow routed = flowByName(SearchJobKind.ROUTED, name, 0, false, now);
        if (meterOf(SearchJobKind.UNROUTED).meanNanos() == 0) return routed;
        Flow unrouted = flowByName(SearchJobKind.UNROUTED, name, 0, false, now);
        return waitNanos(unrouted, now) > waitNanos(routed, now) ? unrouted : routed;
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

    private double levelOf(Flow flow, long now) {
        if (flow.fresh.isEmpty()) return 0;
        SearchJobKind kind = flow.key.kind();
        double byWait = kind.levelOf(waitNanos(flow, now));
        double byNumber = (double) meterOf(kind).waiting / (kind.alwaysQueued * threads);
        return Math.max(Math.min(byWait, byNumber), (double) flow.fresh.size() / (MANY_JOBS * threads));
    }

    /** Quick jobs are rationed where their searches enter. This only stops what gets past that. */
    boolean takes(Flow flow, long now) {
        if (flow.key.level() == 0) return levelOf(flow, now) < Congestion.LIMIT;
        return flow.fresh.size() < MOST_SLOW_JOBS * threads;
    }

    /** It needs no lock. */
    void countRefusal(SearchJobKind kind, double jobs) {
        meterOf(kind).refused.increment();
        refusedNanos.add(jobs * meanNanos(kind));
    }

    /** Of the costliest kind that other nodes know as this one. */
    double meanNanos(SearchJobKind kind) {
        double own = meterOf(kind).meanNanos();
        return kind == SearchJobKind.ROUTED
                ? Math.max(own, meterOf(SearchJobKind.UNROUTED).meanNanos())
                : own;
    }

    String reasonFor(Flow flow, long now) {
        return flow.key.level() > 0
                ? "too busy: this search is slow, and " + flow.fresh.size() + " other slow ones are ahead of it"
                : "too busy: " + flow.fresh.size() + " searches are ahead of this one, for about "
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

    void remove(QueuedJob job, boolean starts, long now) {
        job.flow().remove(job, starts, now);
        meterOf(job.kind).waiting--;
        callers.change(job.caller, -1);
        if (!starts) job.flow().jobs--;
    }

    /** Call it often. Says whether a period has ended. */
    boolean endPeriodIfDue(long now) {
        if (now - reviewedAt < PERIOD_NANOS) return false;
        reviewedAt = now;
        flows.values().removeIf(flow -> flow.isUnused(now));
        for (Flow flow : flows.values()) {
            flow.endPeriod();
            if (flow.key.caller() == null && flow.key.level() == 0) flow.weight = weightOfCommon(flow);
        }
        return true;
    }

    /** It may hold several callers who are nearly heavy. With one share among them, they would wait longer than those who are. */
    private double weightOfCommon(Flow common) {
        double ofHeavyCaller = flows.values().stream()
                .filter(flow -> flow.key.caller() != null && !flow.fresh.isEmpty())
                .filter(flow -> flow.key.kind() == common.key.kind() && flow.key.level() == 0)
                .mapToInt(flow -> flow.fresh.size())
                .average()
                .orElse(Double.MAX_VALUE);
        return Math.clamp(common.fresh.size() / ofHeavyCaller, 1, HeavyCallers.MOST_CALLERS);
    }
}
