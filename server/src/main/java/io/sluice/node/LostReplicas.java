package io.sluice.node;

import io.sluice.cluster.Layout;
import io.sluice.id.ShardId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Notes which of a node's primaries have lost at least half of their replicas. The layout forgets a replica that no node can replace, and
 * then looks like that of a cluster which never had it. For one fiber.
 */
final class LostReplicas {
    private Set<ShardId> shorthanded = Set.of();

    /** Whether any of those shards has. */
    boolean review(Layout layout, List<ShardId> primaries) {
        Set<ShardId> next = new HashSet<>();
        for (ShardId shard : primaries) {
            Layout.Assignment placed = layout.shards().get(shard);
            if (placed == null) continue;
            int wanted = placed.goal().replicas();
            boolean unreplaced = wanted > 0 && 2 * placed.replicas().size() <= wanted;
            if (layout.isShorthanded(placed) || (unreplaced && shorthanded.contains(shard))) next.add(shard);
        }
        shorthanded = next;
        return !next.isEmpty();
    }
}
