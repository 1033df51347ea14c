package io.sluice.cluster.plan;

import io.sluice.cluster.Layout;
import io.sluice.cluster.plan.Scales.Burden;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which node of another group lends a hot shard one more replica, and when the shard can give one back. */
final class Loans {
    /** Below what starts a loan, so that one is not given back only to be made again. */
    private static final double RETURN_BELOW = Balancer.TOO_HEAVY - Balancer.LEAST_GAIN;

    private Loans() {}

    /** The shard whose replicas are searched hardest, if one more of them would make a difference to its group. */
    static @Nullable ShardState hottest(Group group, Scales scales) {
        return group.shards.stream()
                .filter(shard -> shard.wantedReplicas > 0 && shard.pin == Layout.Pin.NONE)
                .max(Comparator.comparingDouble(shard -> shard.searchCoresPerReplica(0)))
                .filter(shard -> weightWith(group, shard, 0, scales) - weightWith(group, shard, 1, scales)
                        >= Balancer.LEAST_GAIN)
                .orElse(null);
    }

    /** Whether it is most of a mean group's searches by itself, so that moving it would only move the trouble. */
    static boolean fillsGroup(Group group, ShardState shard, Scales scales) {
        double without = scales.weight(group, Burden.SEARCHES, -Scales.ownPart(shard, Burden.SEARCHES));
        return scales.weight(group, Burden.SEARCHES, 0) - without > 0.75;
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

    static boolean canReturnOne(Group group, ShardState shard, Scales scales) {
        return !shard.loans.isEmpty() && weightWith(group, shard, -1, scales) < RETURN_BELOW;
    }

    private static double weightWith(Group group, ShardState shard, int moreReplicas, Scales scales) {
        double change = shard.searchCoresPerReplica(moreReplicas) - shard.searchCoresPerReplica(0);
        return scales.weight(group, Burden.SEARCHES, change * shard.wantedReplicas);
    }
}
