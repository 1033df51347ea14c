package io.sluice.cluster.plan;

import io.sluice.cluster.Layout;
import io.sluice.cluster.plan.GroupWeights.Burden;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which node of another group lends a hot shard one more replica, and when the shard can give one back. */
final class ReplicaLoans {
    /** Below what starts a loan, so that one is not given back only to be made again. */
    private static final double RETURN_BELOW = Balancer.TOO_HEAVY - Balancer.LEAST_GAIN;

    private ReplicaLoans() {}

    /** The shard whose replicas are searched hardest, if one more of them would make a difference to its group. */
    static @Nullable ShardState hottest(Group group, GroupWeights weights) {
        return group.shards.stream()
                .filter(shard -> shard.wantedReplicas > 0 && shard.pin == Layout.Pin.NONE)
                .max(Comparator.comparingDouble(shard -> shard.searchCoresPerReplica(0)))
                .filter(shard -> weightWith(group, shard, 0, weights) - weightWith(group, shard, 1, weights)
                        >= Balancer.LEAST_GAIN)
                .orElse(null);
    }

    /** Whether it is most of a mean group's searches by itself, so that moving it would only move the trouble. */
    static boolean fillsGroup(Group group, ShardState shard, GroupWeights weights) {
        double without = weights.weight(group, Burden.SEARCHES, -GroupWeights.ownPart(shard, Burden.SEARCHES));
        return weights.weight(group, Burden.SEARCHES, 0) - without > 0.75;
    }

    /** The least busy replica node, provided that it stays less busy than the shard's own are now. */
    static @Nullable NodeState lenderFor(Group group, ShardState shard, List<Group> others) {
        double busiest =
                shard.goal().stream().mapToDouble(NodeState::searchLoad).max().orElse(0);
        return others.stream()
                .filter(other -> !other.equals(group))
                .flatMap(other -> other.members.stream())
                .filter(node -> !node.isWriter() && !node.intended.contains(shard) && !shard.shuns(node))
                .filter(node -> node.hasRoomFor(shard))
                .min(Comparator.comparingDouble(NodeState::searchLoad))
                .filter(node -> node.searchLoad() + shard.searchCoresPerReplica(1) / node.processors < busiest)
                .orElse(null);
    }

    static boolean canReturnOne(Group group, ShardState shard, GroupWeights weights) {
        return !shard.loans.isEmpty() && weightWith(group, shard, -1, weights) < RETURN_BELOW;
    }

    private static double weightWith(Group group, ShardState shard, int moreReplicas, GroupWeights weights) {
        double change = shard.searchCoresPerReplica(moreReplicas) - shard.searchCoresPerReplica(0);
        return weights.weight(group, Burden.SEARCHES, change * shard.wantedReplicas);
    }
}
