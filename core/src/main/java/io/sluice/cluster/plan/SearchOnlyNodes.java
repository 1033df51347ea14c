package io.sluice.cluster.plan;

import java.util.Collection;
import java.util.Comparator;

/**
 * Gives each search-only node a group, of whose shards it holds one more replica. So it follows one writer, costs the store as little as a
 * node can, and nothing else moves when it comes or goes.
 */
final class SearchOnlyNodes {
    /** Less than this tells one group from another only by chance. */
    private static final double LEAST_BUSY = 0.1;

    private SearchOnlyNodes() {}

    static void seat(Collection<NodeState> nodes, Collection<Group> groups) {
        for (NodeState node : nodes) {
            boolean isSeated = node.group != null && !node.group.shards.isEmpty();
            if (!node.searchOnly || node.draining || !node.isPresent() || isSeated) continue;
            groups.stream()
                    .filter(group -> !group.shards.isEmpty())
                    .min(Comparator.comparingInt((Group group) -> -Group.count(group.shards, node::stores))
                            .thenComparingDouble(group -> -busyShare(group))
                            .thenComparingInt(group -> group.searchers.size()))
                    .ifPresent(group -> group.seat(node));
        }
    }

    private static double busyShare(Group group) {
        double cores = group.shards.stream()
                .mapToDouble(shard -> GroupWeights.ownPart(shard, GroupWeights.Burden.SEARCHES))
                .sum();
        return Math.max(LEAST_BUSY, cores / group.searchProcessors());
    }
}
