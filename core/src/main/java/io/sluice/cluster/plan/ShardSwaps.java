package io.sluice.cluster.plan;

import io.sluice.cluster.plan.GroupWeights.Burden;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the move or swap of shards that relieves a heavy group most. */
final class ShardSwaps {
    /** Only so many of the lightest groups, and of each side's shards, are tried. So the work does not grow with the cluster. */
    private static final int GROUPS_TRIED = 8;

    private static final int SHARDS_TRIED = 16;

    /** @param gain how much lighter the heavier of the two groups becomes, less {@link Balancer#LEAST_GAIN} for each shard moved */
    record Trade(ShardState given, Group taker, @Nullable ShardState returned, double gain) {
        List<ShardState> shards() {
            return returned == null ? List.of(given) : List.of(given, returned);
        }
    }

    private ShardSwaps() {}

    static @Nullable Trade best(Group heavy, List<Group> others, GroupWeights weights, Predicate<ShardState> movable) {
        Burden burden = weights.worstBurden(heavy);
        Comparator<ShardState> lightFirst = Comparator.comparingDouble(shard -> GroupWeights.ownPart(shard, burden));
        List<ShardState> offered = first(heavy, movable, lightFirst.reversed());
        List<Group> takers = others.stream()
                .filter(group -> !group.equals(heavy))
                .sorted(Comparator.comparingDouble(group -> weights.weight(group, burden, 0)))
                .limit(GROUPS_TRIED)
                .toList();
        Trade best = null;
        for (Group taker : takers) {
            List<@Nullable ShardState> returns =
                    new ArrayList<>(first(taker, movable.and(heavy::hasRoomFor), lightFirst));
            returns.addFirst(null);
            for (ShardState given : offered) {
                if (!taker.hasRoomFor(given)) continue;
                for (ShardState returned : returns) {
                    double after = Math.max(
                            weights.weightAfter(heavy, returned, given), weights.weightAfter(taker, given, returned));
                    double gain = weights.weight(heavy) - after - Balancer.LEAST_GAIN * (returned == null ? 1 : 2);
                    if (gain > (best == null ? 0 : best.gain())) best = new Trade(given, taker, returned, gain);
                }
            }
        }
        return best;
    }

    private static List<ShardState> first(Group group, Predicate<ShardState> movable, Comparator<ShardState> order) {
        return group.shards.stream()
                .filter(movable)
                .sorted(order)
                .limit(SHARDS_TRIED)
                .toList();
    }
}
