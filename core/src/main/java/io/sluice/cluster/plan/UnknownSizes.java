package io.sluice.cluster.plan;

import io.sluice.id.ShardId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * After a restart of the whole cluster, a shard's size is unknown until one of its copies serves, and any node would pass for having
 * room. So only the nodes that have its files get it until then. A shard that is on no disk gets its primary at once, and is taken to be
 * as large as the largest of its index that has told its size.
 */
final class UnknownSizes {
    /** Files that do not get a copy into service by then must not keep the shard from other nodes. */
    private static final long PATIENCE_MILLIS = 60_000;

    private final ClusterState state;
    private final Set<ShardState> waiting = new LinkedHashSet<>();
    private long untilMillis;
    private long changesSeen = -1;

    UnknownSizes(ClusterState state) {
        this.state = state;
    }

    void onFirstPlacement(long nowMillis) {
        untilMillis = nowMillis + PATIENCE_MILLIS;
        Set<ShardId> found = new HashSet<>();
        state.nodes.values().forEach(node -> found.addAll(node.stored));
        Set<String> indices = found.stream().map(ShardId::indexUuid).collect(Collectors.toSet());
        for (ShardState shard : state.shards.values()) {
            if (shard.weighed || !indices.contains(shard.id.indexUuid())) continue;
            shard.awaitsSize = true;
            shard.missing = !found.contains(shard.id);
            waiting.add(shard);
        }
    }

    /** Call it before each plan. */
    void review(long nowMillis) {
        boolean overdue = nowMillis >= untilMillis;
        if (waiting.isEmpty() || (changesSeen == state.changes && !overdue)) return;
        Map<String, ShardState> largest =
                waiting.stream().anyMatch(shard -> shard.missing) ? largestByIndex() : Map.of();
        waiting.removeIf(shard -> {
            ShardState sibling = shard.missing && !shard.weighed ? largest.get(shard.id.indexUuid()) : null;
            if (sibling != null) {
                shard.sizeBytes = sibling.sizeBytes;
                shard.largestFileBytes = sibling.largestFileBytes;
            } else if (!shard.weighed && !overdue) {
                return false;
            }
            shard.awaitsSize = false;
            // One that has been deleted has no home.
            if (shard.home != null) state.touch(shard);
            return true;
        });
        changesSeen = state.changes;
    }

    private Map<String, ShardState> largestByIndex() {
        Map<String, ShardState> largest = new HashMap<>();
        for (ShardState shard : state.shards.values()) {
            if (shard.weighed)
                largest.merge(
                        shard.id.indexUuid(), shard, (one, other) -> one.sizeBytes >= other.sizeBytes ? one : other);
        }
        return largest;
    }
}
