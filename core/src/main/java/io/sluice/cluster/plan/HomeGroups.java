package io.sluice.cluster.plan;

import io.sluice.cluster.Layout;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Gives each shard a home group, and keeps the groups' numbers of shards within one of each other, as far as their weights allow. */
final class HomeGroups {
    private HomeGroups() {}

    /** Prefers the group whose members already have the shard's files, and then spreads each index evenly. */
    static void house(ShardState shard, Collection<Group> groups) {
        if (groups.isEmpty()) return;
        Comparator<Group> preference = Comparator.comparingInt((Group group) -> -copiesIn(group, shard))
                .thenComparingInt(group -> -Group.count(group.members, shard::startsBeside))
                // Its size is unknown as yet, and the group that has lost it is the likeliest to have room.
                .thenComparingInt(group -> shard.missing && !shard.weighed ? group.siblingsOf(shard) : 0)
                .thenComparingInt(group -> group.shards.size())
                .thenComparingInt(group -> group.siblingsOf(shard));
        Group best = Collections.min(groups, preference);
        if (!best.hasRoomFor(shard)) {
            best = groups.stream()
                    .filter(group -> group.hasRoomFor(shard))
                    .min(preference)
                    .orElse(best);
        }
        shard.moveHome(best);
    }

    /** This only changes goals. {@link CopySteps} sets the pace at which copies follow. */
    static void balance(Collection<Group> groups, GroupWeights weights) {
        Comparator<Group> byLoad =
                Comparator.comparingInt((Group group) -> group.shards.size()).thenComparingInt(group -> group.id);
        List<Group> givers = new ArrayList<>(groups.stream()
                .filter(group -> group.isCalm() && isWeighed(group))
                .toList());
        List<Group> takers = new ArrayList<>(givers);
        while (!givers.isEmpty() && !takers.isEmpty()) {
            Group heavy = Collections.max(givers, byLoad);
            Group light = Collections.min(takers, byLoad);
            if (heavy.shards.size() - light.shards.size() < 2) return;
            List<ShardState> movable = heavy.shards.stream()
                    .filter(shard -> shard.pin == Layout.Pin.NONE && shard.loans.isEmpty())
                    .filter(shard -> shard.weighed || shard.lenders.isEmpty())
                    .toList();
            double limit = Math.max(1, weights.weight(heavy));
            Optional<ShardState> cheapest = movable.stream()
                    .filter(shard -> light.hasRoomFor(shard) && weights.weightAfter(light, shard, null) <= limit)
                    .min(Comparator.comparingInt((ShardState shard) -> copiesIn(heavy, shard) - copiesIn(light, shard))
                            .thenComparingInt(shard -> light.siblingsOf(shard) - heavy.siblingsOf(shard))
                            .thenComparingLong(shard -> shard.sizeBytes));
            if (cheapest.isPresent())
                weights.change(cheapest.get(), () -> cheapest.get().moveHome(light));
            else if (movable.isEmpty()) givers.remove(heavy);
            else takers.remove(light);
        }
    }

    /** After a restart, a shard's size is unknown until one of its copies serves. */
    private static boolean isWeighed(Group group) {
        return group.shards.stream()
                .allMatch(shard -> shard.weighed || group.members.stream().noneMatch(node -> node.stores(shard)));
    }

    static int copiesIn(Group group, ShardState shard) {
        return Group.count(group.members, node -> node.holds(shard) || node.stores(shard));
    }
}
