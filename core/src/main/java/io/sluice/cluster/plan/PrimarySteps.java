package io.sluice.cluster.plan;

import io.sluice.cluster.NodeStatus.PrimaryState;
import io.sluice.cluster.NodeStatus.PrimaryStatus;
import io.sluice.shard.Freshness;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** Decides each shard's next order: a failover, a repeat, or a hand-over toward its goal. */
final class PrimarySteps {
    /** A report this soon after an order may still be about the one before. */
    private static final long REPORT_SETTLES_MILLIS = 500;

    private static final long RETRY_FAILED_MILLIS = 2_000;
    private static final long TAKEOVER_PATIENCE_MILLIS = 5_000;
    private static final long RELEASE_WAIT_MILLIS = 10_000;

    /** Under a heavy load no moment is good. A copy that has served throughout this long is not resting on one old proof. */
    private static final long HAND_OVER_PATIENCE_MILLIS = Freshness.LIMIT_MILLIS + 2_000;

    /** A node takes over so many in about a second. More would stop their writes only to wait in line. */
    private static final int HAND_OVERS_PER_NODE = 64;

    /** A node that stops waits 30 s. Then its primaries would fail over, which leaves the outcome of writes unknown. */
    private static final long LEAVER_PACED_MILLIS = 18_000;

    private PrimarySteps() {}

    static void advance(ShardState shard, long nowMillis) {
        NodeState primary = shard.primary;
        if (primary == null || !primary.alive || primary.searchOnly) {
            order(shard, nowMillis < shard.retryAtMillis ? null : successor(shard), nowMillis);
        } else if (shard.isIn(PrimaryState.FAILED)) {
            if (nowMillis - shard.orderedAtMillis >= REPORT_SETTLES_MILLIS) replaceFailed(shard, primary, nowMillis);
        } else if (primary.troubled && mayReplaceTroubled(shard, nowMillis)) {
            if (shard.isIn(PrimaryState.TAKING_OVER)) shard.abandonedTakeovers++;
            order(shard, successor(shard), nowMillis);
        } else if (shard.isIn(PrimaryState.ACTIVE)) {
            shard.abandonedTakeovers = 0;
            shard.releasing = null;
            handOverIfDue(shard, primary, nowMillis);
        } else {
            helpAlong(shard, primary, nowMillis);
        }
    }

    /** Such a primary takes no writes and has nothing to hand over, so its node need not stay for it. */
    static boolean isSlowToTakeOver(ShardState shard, long nowMillis) {
        return shard.isIn(PrimaryState.TAKING_OVER) && nowMillis - shard.orderedAtMillis >= TAKEOVER_PATIENCE_MILLIS;
    }

    /** If every node is slow, one must be left to finish. So each takeover that is abandoned gives the next one longer. */
    private static boolean mayReplaceTroubled(ShardState shard, long nowMillis) {
        NodeState next = successor(shard);
        long patienceMillis = shard.isIn(PrimaryState.TAKING_OVER)
                ? TAKEOVER_PATIENCE_MILLIS * shard.abandonedTakeovers * shard.abandonedTakeovers
                : 0;
        return next != null && next.isFit() && nowMillis - shard.orderedAtMillis >= patienceMillis;
    }

    private static void replaceFailed(ShardState shard, NodeState failed, long nowMillis) {
        if (!shard.shuns(failed)) {
            // The goal comes first: it may name a node that has no copy yet.
            shard.shun(failed, nowMillis);
            return;
        }
        NodeState next = successor(shard);
        if (next == null || shard.shuns(next)) {
            shard.retryAtMillis = nowMillis + RETRY_FAILED_MILLIS;
            order(shard, null, nowMillis);
        } else {
            order(shard, next, nowMillis);
        }
    }

    /** Writes wait from the order until the successor has everything, so it is given when little is left to publish and fetch. */
    private static void handOverIfDue(ShardState shard, NodeState primary, long nowMillis) {
        // A node that is leaving cannot wait for the best successor to load.
        NodeState next = shard.isMeantToLead(primary) || (shard.awaitsStoredOrder && !primary.leaving && !primary.slow)
                ? null
                : shard.involved().stream()
                        .filter(node -> node.canLead() && node.serves(shard) && !node.equals(primary))
                        .filter(node -> shard.isMeantToLead(node) || (primary.leaving && node.isFit()))
                        .min(Comparator.comparing(node -> !node.keepsUpWith(shard)))
                        .orElse(null);
        if (next == null) {
            shard.handOverDueAtMillis = null;
            return;
        }
        if (shard.handOverDueAtMillis == null) shard.handOverDueAtMillis = nowMillis;
        PrimaryStatus status = shard.statusOn(primary);
        boolean brief = next.keepsUpWith(shard) && status != null && !status.backlog();
        if (!brief && nowMillis - shard.handOverDueAtMillis < HAND_OVER_PATIENCE_MILLIS) return;
        next.arriving.removeIf(other -> other.releasing == null || !next.equals(other.primary));
        boolean lastCall = primary.leaving && nowMillis - shard.handOverDueAtMillis >= LEAVER_PACED_MILLIS;
        if (next.arriving.size() >= HAND_OVERS_PER_NODE && !lastCall) return;
        next.arriving.add(shard);
        order(shard, next, nowMillis);
        shard.handOver = true;
        shard.releasing = primary;
    }

    /** The primary is taking over, waits for a release, or has found that its order is out of date. */
    private static void helpAlong(ShardState shard, NodeState primary, long nowMillis) {
        PrimaryStatus status = shard.statusOn(primary);
        NodeState owner = otherOwner(shard, primary);
        if (status != null && status.state() == PrimaryState.ORDER_VOID && status.term() > shard.replacesTerm) {
            order(shard, primary, nowMillis);
            shard.handOver = owner != null;
            shard.releasing = owner;
            return;
        }
        if (!shard.handOver) return;
        if (shard.releasing == null) shard.releasing = owner;
        NodeState releasing = shard.releasing;
        boolean gone = releasing != null && (!releasing.alive || releasing.troubled);
        if (gone || nowMillis - shard.orderedAtMillis >= RELEASE_WAIT_MILLIS) {
            shard.handOver = false;
            shard.releasing = null;
        }
    }

    /** A reachable node that still holds the shard in its newest term, and so will release it. */
    private static @Nullable NodeState otherOwner(ShardState shard, NodeState primary) {
        for (NodeState node : shard.replicas) {
            PrimaryStatus status = shard.statusOn(node);
            if (status == null || node.equals(primary) || node.troubled || status.term() < shard.highestTerm) continue;
            if (status.state() == PrimaryState.ACTIVE || status.state() == PrimaryState.RELEASING) return node;
        }
        return null;
    }

    private static @Nullable NodeState successor(ShardState shard) {
        return shard.involved().stream()
                .filter(NodeState::canLead)
                .min(Comparator.comparing((NodeState node) -> node.troubled)
                        .thenComparing(shard::shuns)
                        .thenComparing(node -> !node.serves(shard))
                        .thenComparing(node -> node.diskExhausted)
                        .thenComparing(node -> !node.keepsUpWith(shard))
                        .thenComparingLong(node -> node.bytesBehind(shard))
                        .thenComparing(node -> !node.isFit())
                        .thenComparing(node -> !node.holds(shard))
                        .thenComparing(node -> !shard.isMeantToLead(node))
                        .thenComparing(node -> node.controller))
                .orElse(null);
    }

    private static void order(ShardState shard, @Nullable NodeState node, long nowMillis) {
        shard.setPrimary(node);
        shard.replacesTerm = shard.highestTerm;
        shard.handOver = false;
        shard.releasing = null;
        shard.handOverDueAtMillis = null;
        shard.orderedAtMillis = nowMillis;
    }
}
