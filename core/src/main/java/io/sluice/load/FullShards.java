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
    /** Among hundreds of nodes, one hears from another about once a second. */
    private static final double LONG_MEMORY_NANOS = 3e9;

    /** Above this level most searches are refused. So the queue is soon gone, and few answers come that would say so. */
    private static final double LASTING_LEVEL = 1.4;

    private static final double SHORT_MEMORY_NANOS = 0.2e9;

    /** What a node said last, and what is left of that. */
    private static final class Report {
        volatile Congestion said = Congestion.NONE;
        volatile long saidAt;
        volatile Congestion left = Congestion.NONE;
    }

    private final Map<String, Report> byNode = new ConcurrentHashMap<>();

    /** A shard goes by the node that answered for it last, so one that is seldom searched still has fresh news. */
    private final Map<ShardId, Report> byShard = new ConcurrentHashMap<>();

    private final Lenience lenience;
    private volatile double worstRouted;
    private volatile double worstWide;

    FullShards(Lenience lenience) {
        this.lenience = lenience;
    }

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
        return Math.max(worstRouted / lenience.forRouted(), worstWide / lenience.forWide());
    }

    /** As the nodes reported them. */
    double worstRouted() {
        return worstRouted;
    }

    double worstWide() {
        return worstWide;
    }

    /** Once they have surged, a full shard gives them no greater share than wide ones get anywhere. They would crowd those out. */
    double levelForRouted(List<ShardId> shards, boolean surged) {
        double level = 0;
        for (ShardId shard : shards) {
            Congestion own = of(shard);
            if (own.isFull())
                level = Math.max(
                        level,
                        Math.max(own.routed() / lenience.forRouted(), surged ? worstWide / lenience.forWide() : 0));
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
        return Math.max(slowest / lenience.forWide(), surged ? sumOfRouted / shards.size() / lenience.forRouted() : 0);
    }

    void review(long now) {
        for (Report report : byNode.values()) {
            Congestion said = report.said;
            long age = Math.max(0, now - report.saidAt);
            report.left = new Congestion(
                    faded(said.routed(), lenience.forRouted(), age),
                    faded(said.wide(), lenience.forWide(), age),
                    said.scope());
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
