package io.sluice.load;

import io.sluice.id.ShardId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What one node has heard of the shards whose copies have queues, for one {@link Congestion.Scope}. Its levels are those that a search's
 * patience is held against. Thread-safe: a race only loses a report, and the next answer brings another.
 */
final class FullShards {
    /**
     * Levels are divided by this at first, so that a burst can queue. It falls while they refuse searches, since a queue that stands only
     * makes answers late. In a surge it falls at once: queues grow by many times the time that it takes to hear of them.
     */
    private static final double FIRST_LENIENCE = 1.6;

    private static final double FIRST_LENIENCE_IN_AN_OUTAGE = 2.4;
    private static final double SURGE_LENIENCE = 0.6;

    /** Only for routed searches, whose wait is twice what its level says while a node collects garbage or compiles. */
    private static final double LAST_LENIENCE = 0.35;

    /** For a change of 1, if all are refused. */
    private static final double FALL_NANOS = 0.5e9;

    private static final double RISE_NANOS = 4e9;

    /**
     * Clients have only so many connections. Once waiting searches hold them all, the queue stops growing short of an outage's lenience,
     * nothing is refused, and every other search waits for a connection. So lenience also falls while wide searches wait this long.
     */
    private static final double STANDING_LEVEL = 0.8;

    private static final double STANDING_FALL_NANOS = 1.5e9;

    /** Among hundreds of nodes, one hears from another about once a second. */
    private static final double LONG_MEMORY_NANOS = 3e9;

    /** Above this level most searches are refused. So the queue is soon gone, and few answers come that would say so. */
    private static final double LASTING_LEVEL = 1.4;

    private static final double SHORT_MEMORY_NANOS = 0.2e9;

    enum Times {
        USUAL,
        SURGE,
        /** A zone is missing, so that late answers are expected. */
        OUTAGE,
        /** Nothing is refused where it enters. */
        SETTLING
    }

    /** What a node said last, and what is left of that. */
    private static final class Report {
        volatile Congestion said = Congestion.NONE;
        volatile long saidAt;
        volatile Congestion left = Congestion.NONE;
    }

    private final Map<String, Report> byNode = new ConcurrentHashMap<>();

    /** A shard goes by the node that answered for it last, so one that is seldom searched still has fresh news. */
    private final Map<ShardId, Report> byShard = new ConcurrentHashMap<>();

    private volatile double lenience = FIRST_LENIENCE;
    private volatile double worstRouted;
    private volatile double worstWide;

    boolean isEmpty() {
        return byShard.isEmpty();
    }

    void add(String node, List<ShardId> shards, Congestion congestion, long now) {
        Report report = congestion.isFull() ? byNode.computeIfAbsent(node, _ -> new Report()) : byNode.get(node);
        if (report != null) {
            report.saidAt = now;
            report.said = congestion;
            report.left = congestion;
        }
        for (ShardId shard : shards) {
            if (report != null && congestion.isFull()) byShard.put(shard, report);
            else byShard.remove(shard);
        }
    }

    /** As the node reported it. */
    Congestion of(ShardId shard) {
        Report report = byShard.isEmpty() ? null : byShard.get(shard);
        return report == null ? Congestion.NONE : report.left;
    }

    double worst() {
        return Math.max(worstRouted / lenience, worstWide / wideLenience());
    }

    private double wideLenience() {
        return Math.max(lenience, SURGE_LENIENCE);
    }

    /** Once they have surged, a full shard gives them no greater share than wide ones get anywhere. They would crowd those out. */
    double levelForRouted(List<ShardId> shards, boolean surged) {
        double level = 0;
        for (ShardId shard : shards) {
            Congestion own = of(shard);
            if (own.isFull())
                level = Math.max(level, Math.max(own.routed() / lenience, surged ? worstWide / wideLenience() : 0));
        }
        return level;
    }

    /** Once they have surged, they give way to routed searches that queue everywhere, but not to those of one hot shard. */
    double levelForWide(List<ShardId> shards, boolean surged) {
        double slowest = 0;
        double sumOfRouted = 0;
        for (ShardId shard : shards) {
            Congestion own = of(shard);
            slowest = Math.max(slowest, own.wide());
            sumOfRouted += own.routed();
        }
        return Math.max(slowest / wideLenience(), surged ? sumOfRouted / shards.size() / lenience : 0);
    }

    void review(Times times, long elapsedNanos, long now) {
        // After an idle spell, the last level held only for a moment.
        double heldNanos = Math.min((double) elapsedNanos, FALL_NANOS / 8);
        double refusedNanos = (1 - Admission.shareAt(worst())) * heldNanos;
        double change = (double) elapsedNanos / RISE_NANOS - refusedNanos / FALL_NANOS;
        double standingNanos = worstWide > STANDING_LEVEL ? heldNanos : 0;
        lenience = switch (times) {
            case USUAL -> Math.clamp(lenience + change, LAST_LENIENCE, FIRST_LENIENCE);
            case SURGE -> Math.clamp(lenience + change, LAST_LENIENCE, SURGE_LENIENCE);
            case OUTAGE ->
                Math.clamp(
                        lenience + change - standingNanos / STANDING_FALL_NANOS,
                        LAST_LENIENCE,
                        FIRST_LENIENCE_IN_AN_OUTAGE);
            case SETTLING -> Congestion.LIMIT;
        };
        for (Report report : byNode.values()) {
            Congestion said = report.said;
            long age = Math.max(0, now - report.saidAt);
            report.left = new Congestion(
                    faded(said.routed(), lenience, age), faded(said.wide(), wideLenience(), age), said.scope());
        }
        byShard.values().removeIf(report -> !report.left.isFull());
        byNode.values().removeIf(report -> !report.left.isFull());
        double routed = 0;
        double wide = 0;
        for (Report report : byShard.values()) {
            routed = Math.max(routed, report.left.routed());
            wide = Math.max(wide, report.left.wide());
        }
        worstRouted = routed;
        worstWide = wide;
    }

    private static double faded(double level, double lenience, long ageNanos) {
        double lasting = Math.min(level, LASTING_LEVEL * lenience);
        return lasting * Math.exp((double) -ageNanos / LONG_MEMORY_NANOS)
                + (level - lasting) * Math.exp((double) -ageNanos / SHORT_MEMORY_NANOS);
    }
}
