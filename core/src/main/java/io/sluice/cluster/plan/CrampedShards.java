package io.sluice.cluster.plan;

import io.sluice.cluster.Layout;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a shard another home if its own stays {@linkplain Group#isTooSmallFor too small for it}, and another group has room for every
 * copy. It acts before {@link FullDisks}, which would scatter the copies and so use up that room. Unlike the {@link Balancer} it does not
 * wait for longer the larger the shard is, since writes are being refused or copies are missing.
 */
final class CrampedShards {
    private static final Logger LOG = LoggerFactory.getLogger(CrampedShards.class);

    /** Each is tried against every group. */
    private static final int SHARDS_TRIED = 16;

    private final ClusterState state;
    private final Map<Group, Long> crampedSinceMillis = new HashMap<>();

    CrampedShards(ClusterState state) {
        this.state = state;
    }

    /** Call it every few seconds. */
    void round(long nowMillis) {
        crampedSinceMillis.keySet().retainAll(Set.copyOf(state.groups.all()));
        for (Group group : state.groups.all()) {
            List<ShardState> cramped = crampedIn(group);
            if (cramped.isEmpty()) {
                crampedSinceMillis.remove(group);
            } else if (nowMillis - crampedSinceMillis.computeIfAbsent(group, _ -> nowMillis)
                    >= FullDisks.PATIENCE_MILLIS) {
                crampedSinceMillis.put(group, nowMillis);
                cramped.forEach(shard -> rehouse(shard, group));
            }
        }
    }

    private static List<ShardState> crampedIn(Group group) {
        return group.shards.stream()
                .filter(shard -> shard.weighed && shard.pin == Layout.Pin.NONE)
                .filter(shard -> shard.loans.isEmpty() && shard.feedsOn == null)
                .sorted(Comparator.comparingLong(shard -> -shard.sizeBytes))
                .limit(SHARDS_TRIED)
                .filter(group::isTooSmallFor)
                .toList();
    }

    private void rehouse(ShardState shard, Group from) {
        // An earlier move may have been enough.
        if (!from.isTooSmallFor(shard)) return;
        Group to = state.groups.all().stream()
                .filter(group -> group.isCalm() && group.hasRoomFor(shard) && group.copiesWithoutRoom(shard) == 0)
                .filter(group -> group.members.stream().noneMatch(shard::avoids))
                .min(Comparator.comparingInt((Group group) -> -HomeGroups.copiesIn(group, shard))
                        .thenComparingInt(group -> group.siblingsOf(shard))
                        .thenComparingInt(group -> group.shards.size()))
                .orElse(null);
        if (to == null) return;
        LOG.info("the disks of group {} are too full for {}, so it moves to group {}", from.id, shard.id, to.id);
        shard.moveHome(to);
        state.touch(shard);
        // Its goal takes the room at once, so that the next shard is not promised the same.
        Goals.update(to, state.nodes.values());
        to.stale = true;
    }
}
