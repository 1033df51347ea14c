package io.sluice.cluster.plan;

import io.sluice.cluster.Layout;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves copies off a node whose disk stays down to its reserve, where they would have their shards' writes refused, if another node has
 * room. It moves one at a time, since one may be enough. None comes back, for a node takes a copy only with room to spare.
 */
final class FullDisks {
    private static final Logger LOG = LoggerFactory.getLogger(FullDisks.class);

    /** A merge takes room for a while, and then frees more. */
    static final long PATIENCE_MILLIS = 60_000;

    private final Map<NodeState, Long> fullSinceMillis = new HashMap<>();
    private final Map<NodeState, ShardState> leaving = new HashMap<>();

    /** Call it every few seconds. */
    void round(Collection<NodeState> nodes, long nowMillis) {
        fullSinceMillis.keySet().removeIf(node -> !node.alive || !node.isDownToReserve());
        leaving.entrySet().removeIf(move -> !isUnderWay(move.getKey(), move.getValue(), nodes));
        for (NodeState node : nodes) {
            if (node.alive && !node.searchOnly && !leaving.containsKey(node) && node.isDownToReserve()) {
                long since = fullSinceMillis.computeIfAbsent(node, _ -> nowMillis);
                if (nowMillis - since >= PATIENCE_MILLIS) relieve(node, nodes, nowMillis);
            }
            ShardState shard = leaving.get(node);
            if (shard != null) shard.shun(node, nowMillis);
        }
    }

    private void relieve(NodeState node, Collection<NodeState> nodes, long nowMillis) {
        // The search goes through all nodes for each shard, so a cluster that is full all over does it seldom.
        fullSinceMillis.put(node, nowMillis);
        ShardState shard = largestThatFitsElsewhere(node, nodes);
        if (shard == null) return;
        LOG.info("the disk of [{}] is full, so its copy of {} moves", node.name, shard.id);
        leaving.put(node, shard);
    }

    private static @Nullable ShardState largestThatFitsElsewhere(NodeState node, Collection<NodeState> nodes) {
        long leastBytes = node.largestCopyToKeep();
        return node.intended.stream()
                .filter(shard -> shard.pin == Layout.Pin.NONE && shard.sizeBytes > leastBytes && node.serves(shard))
                .sorted(Comparator.comparingLong(shard -> -shard.sizeBytes))
                .filter(shard -> fitsElsewhere(shard, nodes))
                .findFirst()
                .orElse(null);
    }

    private static boolean fitsElsewhere(ShardState shard, Collection<NodeState> nodes) {
        return nodes.stream()
                .anyMatch(other -> other.isFit()
                        && other.canLoad()
                        && !other.intended.contains(shard)
                        && !shard.shuns(other)
                        && other.hasRoomFor(shard));
    }

    /** Until its files are gone, the node would pass for having room for it. */
    private static boolean isUnderWay(NodeState node, ShardState shard, Collection<NodeState> nodes) {
        return node.alive
                && shard.home != null
                && shard.pin == Layout.Pin.NONE
                && (node.holds(shard) || node.stores(shard))
                && (!node.intended.contains(shard) || fitsElsewhere(shard, nodes));
    }
}
