package io.sluice.load;

import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides where a search enters whether the cluster takes it. Each search draws a <i>patience</i>, and is refused if the
 * {@link Congestion} of its shards is beyond that. Nodes report theirs with each answer. See journal/admission.md. Thread-safe.
 */
public final class Admission {
    /** With each such rise of the level, the share that enters falls to 1/e. So the control is as steady at any overload. */
    private static final double SPREAD = 0.3;

    /** A recent rate rests on few searches. */
    private static final double MORE_THAN_USUAL = 1.25;

    private static final double SURGE = 2.5;

    private static final Duration SURGE_WINDOW = Duration.ofMillis(150);

    /** A balancer gives a frozen node searches for about this long, and then sends them all to the others at once. */
    private static final Duration HELD_BY_A_FROZEN_NODE = Duration.ofSeconds(2);

    /** After so many nodes are lost, the queues of the first seconds go by themselves, as takeovers end and clients move. */
    private static final double OUTAGE = 0.2;

    private static final long SETTLING_NANOS = 4_000_000_000L;

    private static final long PRESSED_NANOS = 5_000_000_000L;
    private static final long REVIEW_NANOS = 5_000_000;

    private final LongSupplier nanos;
    private final Lenience lenience = new Lenience();
    private final FullShards common = new FullShards(lenience);
    private final Map<Caller, FullShards> ofHeavyCallers = new ConcurrentHashMap<>();
    private final UsualRate arrivals;
    private final UsualRate routedAnswers;
    private final UsualRate wideAnswers;
    private volatile long reviewedAt;
    private volatile long settledAt;
    private volatile double absentShare;
    private volatile double silentShare;
    private volatile long pressedUntil;

    public Admission(LongSupplier nanos) {
        this.nanos = nanos;
        this.reviewedAt = nanos.getAsLong();
        this.settledAt = reviewedAt;
        this.pressedUntil = reviewedAt;
        this.arrivals = new UsualRate(SURGE_WINDOW, reviewedAt);
        this.routedAnswers = new UsualRate(Duration.ofMillis(400), reviewedAt);
        this.wideAnswers = new UsualRate(Duration.ofMillis(400), reviewedAt);
    }

    /** The highest level at which a search enters. The lot is drawn evenly from 0 to below 1. */
    public static double patience(double lot) {
        return 1 - SPREAD * Math.log(1 - lot);
    }

    /** Of the searches, those whose patience reaches that level. */
    static double shareAt(double level) {
        return Math.exp(Math.min(0, 1 - level) / SPREAD);
    }

    /** Call it with each layout. */
    public void setAbsentShare(double share) {
        if (share >= OUTAGE && share > absentShare) settledAt = nanos.getAsLong() + SETTLING_NANOS;
        absentShare = share;
    }

    /** Of the nodes, those that have just stopped answering. What they held will come as one burst, which is no surge. */
    public void setSilentShare(double share) {
        silentShare = share;
    }

    /** Whether nodes are missing and some shard has just been full, so that work which can wait had better. */
    public boolean isPressed() {
        return absentShare > 0 && nanos.getAsLong() - pressedUntil < 0;
    }

    /** The nodes that are left share the clients of the others, which is no surge. */
    private boolean isOver(UsualRate rate, double times) {
        return rate.isOver(times / (1 - absentShare));
    }

    /** About how many searches have entered at this node, or been refused. */
    public long arrived() {
        return arrivals.total();
    }

    public static SluiceException refusal() {
        return SluiceException.rejected("too busy: more searches come than can be answered in good time");
    }

    /** Whether such a search enters whatever shards it needs. Ask it first, for each search that comes. */
    public boolean admitsAny(Caller caller, double patience) {
        long now = nanos.getAsLong();
        arrivals.onEvent(common.worst() <= 1, now);
        if (isCalm()) return true;
        reviewIfDue(now);
        for (FullShards known : knownTo(caller)) {
            if (known.worst() > patience) return false;
        }
        return true;
    }

    public boolean admits(SearchJobKind kind, List<ShardId> shards, Caller caller, double patience) {
        for (FullShards known : knownTo(caller)) {
            double level = kind == SearchJobKind.WIDE
                    ? known.levelForWide(shards, isOver(wideAnswers, MORE_THAN_USUAL))
                    : known.levelForRouted(shards, isOver(routedAnswers, MORE_THAN_USUAL));
            if (level > patience) return false;
        }
        return true;
    }

    /** What such a search has to wait on any copy of a shard that is full, or else 0. */
    public long usualWaitNanos(SearchJobKind kind, ShardId shard, Caller caller) {
        if (isCalm()) return 0;
        double level = 0;
        for (FullShards known : knownTo(caller)) {
            Congestion own = known.of(shard);
            level = Math.max(level, kind == SearchJobKind.WIDE ? own.wide() : own.routed());
        }
        return kind.waitNanosAt(level);
    }

    /** The higher of a shard's levels for most callers, or 0 if it is not full. */
    public double levelOf(ShardId shard) {
        Congestion known = common.of(shard);
        return Math.max(known.routed(), known.wide());
    }

    /** Whether no shard is full, for any caller. */
    public boolean isCalm() {
        return common.isEmpty() && ofHeavyCallers.isEmpty();
    }

    private List<FullShards> knownTo(Caller caller) {
        if (ofHeavyCallers.isEmpty()) return List.of(common);
        FullShards ofId = ofHeavyCallers.get(caller);
        FullShards ofClient = caller.opaqueId().isEmpty() ? null : ofHeavyCallers.get(caller.withoutId());
        if (ofId == null) return ofClient == null ? List.of(common) : List.of(common, ofClient);
        return ofClient == null ? List.of(common, ofId) : List.of(common, ofId, ofClient);
    }

    /** For an answer from the best copy that these shards had. They are asked for only if some shard is full. */
    public void onAnswered(
            SearchJobKind kind, String node, Supplier<List<ShardId>> answered, Caller caller, Congestion congestion) {
        long now = nanos.getAsLong();
        (kind == SearchJobKind.WIDE ? wideAnswers : routedAnswers).onEvent(common.worst() <= 1, now);
        if (isCalm() && !congestion.isFull()) return;
        if (congestion.isFull()) pressedUntil = now + PRESSED_NANOS;
        List<ShardId> shards = answered.get();
        FullShards named = namedBy(congestion, caller);
        for (FullShards known : knownTo(caller)) {
            // A queue of the caller's own that the node does not name has gone.
            if (known.equals(named)) known.add(node, shards, congestion.atMost(Congestion.LIMIT), now);
            else if (!known.equals(common)) known.add(node, shards, Congestion.NONE, now);
        }
        reviewIfDue(now);
    }

    private @Nullable FullShards namedBy(Congestion congestion, Caller caller) {
        if (congestion.scope() == Congestion.Scope.EVERYBODY) return common;
        if (!congestion.isFull()) return null;
        Caller name = congestion.scope() == Congestion.Scope.ID ? caller : caller.withoutId();
        return ofHeavyCallers.computeIfAbsent(name, _ -> new FullShards(lenience));
    }

    private Lenience.Times timesAt(long now) {
        if (now - settledAt < 0) return Lenience.Times.SETTLING;
        double resent = silentShare * (double) HELD_BY_A_FROZEN_NODE.dividedBy(SURGE_WINDOW);
        if (isOver(arrivals, SURGE + resent)) return Lenience.Times.SURGE;
        return absentShare >= OUTAGE ? Lenience.Times.OUTAGE : Lenience.Times.USUAL;
    }

    private void reviewIfDue(long now) {
        long elapsed = now - reviewedAt;
        if (elapsed < REVIEW_NANOS) return;
        reviewedAt = now;
        double routed = common.worstRouted();
        double wide = common.worstWide();
        for (FullShards known : ofHeavyCallers.values()) {
            routed = Math.max(routed, known.worstRouted());
            wide = Math.max(wide, known.worstWide());
        }
        lenience.review(timesAt(now), elapsed, routed, wide);
        common.review(now);
        ofHeavyCallers.values().forEach(known -> known.review(now));
        ofHeavyCallers.values().removeIf(FullShards::isEmpty);
    }
}
