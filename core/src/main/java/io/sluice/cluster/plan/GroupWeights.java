package io.sluice.cluster.plan;

import java.util.Collection;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Weighs the groups against each other, for one round of placement. A group's <i>weight</i> is its worst burden, as a multiple of
 * the mean group's. A burden that is too small to matter is compared with the least that does, so an idle group weighs nothing.
 */
final class GroupWeights {
    enum Burden {
        BYTES(1 << 30, 5L << 30),
        /** The share of its replicas' processors. The whole process takes a third more. */
        SEARCHES(0.1, 0.36),
        /** A second. */
        WRITES(100, 600);

        private final double leastThatMatters;
        private final double leastThatHurts;

        Burden(double leastThatMatters, double leastThatHurts) {
            this.leastThatHurts = leastThatHurts;
            this.leastThatMatters = leastThatMatters;
        }
    }

    private static final Burden[] BURDENS = Burden.values();
    /** Well above the one call in 64 that a writer gets for practice. */
    private static final double OVERFLOWING = 0.05;

    private final Map<Group, double[]> totals = new HashMap<>();
    private final double[] norms = new double[BURDENS.length];

    GroupWeights(Collection<Group> groups) {
        groups.forEach(group -> totals.put(group, new double[BURDENS.length]));
        groups.forEach(group -> group.shards.forEach(shard -> count(shard, 1)));
        for (Burden burden : BURDENS) {
            double total = 0;
            double capacity = 0;
            for (Group group : groups) {
                total += totalsOf(group)[burden.ordinal()];
                capacity += capacity(group, burden);
            }
            norms[burden.ordinal()] = Math.max(burden.leastThatMatters, total / Math.max(1, capacity));
        }
    }

    /** Of all groups, or the least that matters. */
    double mean(Burden burden) {
        return norms[burden.ordinal()];
    }

    double weight(Group group) {
        return weightAfter(group, null, null);
    }

    double weightAfter(Group group, @Nullable ShardState gained, @Nullable ShardState lost) {
        double weight = 0;
        for (Burden burden : BURDENS)
            weight = Math.max(weight, weight(group, burden, ownPart(gained, burden) - ownPart(lost, burden)));
        return weight;
    }

    /** By one burden alone, with so much more of it. */
    double weight(Group group, Burden burden, double added) {
        return (totalsOf(group)[burden.ordinal()] + added) / capacity(group, burden) / norms[burden.ordinal()];
    }

    Burden worstBurden(Group group) {
        Burden worst = Burden.BYTES;
        for (Burden burden : BURDENS) {
            if (weight(group, burden, 0) > weight(group, worst, 0)) worst = burden;
        }
        return worst;
    }

    /** Whether a burden makes it heavy, and is also large enough in itself to be worth what a move costs searches and writes. */
    boolean suffers(Group group) {
        if (overflows(group)) return true;
        for (Burden burden : BURDENS) {
            double weight = weight(group, burden, 0);
            if (weight > Balancer.TOO_HEAVY && weight * mean(burden) > burden.leastThatHurts) return true;
        }
        return false;
    }

    /**
     * Whether it is heavy with searches that its replicas decline, so that its writer answers a good part. That shows a full group
     * whatever fills it: its network threads, its disks, or fewer processors than its nodes believe they have.
     */
    boolean overflows(Group group) {
        double all = 0;
        double spilled = 0;
        for (ShardState shard : group.shards) {
            all += shard.demand.searchCores;
            spilled += shard.demand.spilledCores;
        }
        return spilled > OVERFLOWING * all && weight(group, Burden.SEARCHES, 0) > Balancer.TOO_HEAVY;
    }

    String describe(Group group) {
        return String.format(
                Locale.ROOT,
                "%.2f times the mean in %s",
                weight(group),
                worstBurden(group).name().toLowerCase(Locale.ROOT));
    }

    /** Makes a change to the shard's home or loans, and keeps the weights true. */
    void change(ShardState shard, Runnable change) {
        count(shard, -1);
        change.run();
        count(shard, 1);
    }

    /** What the shard's home bears. Borrowed replicas take their shares of its searches. */
    static double ownPart(@Nullable ShardState shard, Burden burden) {
        if (shard == null) return 0;
        return switch (burden) {
            case BYTES -> (double) shard.sizeBytes;
            case SEARCHES -> shard.demand.searchCores - shard.loans.size() * shard.searchCoresPerReplica(0);
            case WRITES -> shard.demand.writesPerSecond;
        };
    }

    private void count(ShardState shard, int sign) {
        if (shard.home == null) return;
        for (Burden burden : BURDENS) totalsOf(shard.home)[burden.ordinal()] += sign * ownPart(shard, burden);
        for (NodeState lender : shard.loans) {
            if (lender.group == null) continue;
            totalsOf(lender.group)[Burden.SEARCHES.ordinal()] += sign * shard.searchCoresPerReplica(0);
        }
    }

    private double[] totalsOf(Group group) {
        return totals.computeIfAbsent(group, _ -> new double[BURDENS.length]);
    }

    private static double capacity(Group group, Burden burden) {
        return burden == Burden.SEARCHES ? group.searchProcessors() : 1;
    }
}
