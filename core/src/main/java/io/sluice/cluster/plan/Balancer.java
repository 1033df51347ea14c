package io.sluice.cluster.plan;

import io.sluice.cluster.Layout;
import io.sluice.cluster.plan.GroupWeights.Burden;
import io.sluice.cluster.plan.ShardSwaps.Trade;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Relieves groups that stay much heavier than the mean, by {@link ShardSwaps} and {@link ReplicaLoans}. It acts only on an imbalance that has
 * already lasted longer than the copying would take, so a burst never costs more than it would have cost to sit it out.
 */
final class Balancer {
    /** Equal shards, five or six to a group, already weigh up to 1.13. */
    static final double TOO_HEAVY = 1.2;

    /** Of weight, for each shard that is moved or lent a replica. */
    static final double LEAST_GAIN = 0.04;

    private static final Logger LOG = LoggerFactory.getLogger(Balancer.class);
    private static final long PATIENCE_MILLIS = 60_000;
    private static final long COPIED_BYTES_PER_MILLI = 100_000;
    private static final long REST_MILLIS = 600_000;
    private static final int GROUPS_PER_MOVE = 8;

    /** While the cost of searches falls to less than this much, code is still being compiled, on each node at its own pace. */
    private static final double STILL_WARMING = 0.9;

    /** When a group became heavy, and what the mean group bore then. */
    private record Spell(long sinceMillis, double meanSearches) {}

    private final ClusterState state;
    private final RequestShares shares;
    private final Map<Group, Spell> spells = new HashMap<>();
    private final Map<ShardState, Long> spareSinceMillis = new HashMap<>();
    private final Map<ShardState, Long> movedAtMillis = new HashMap<>();

    /** What has been begun is finished, also once these groups no longer suffer. */
    private final Map<Group, Long> relievedAtMillis = new HashMap<>();

    /** The shards that it has changed, until their copies have followed. */
    private final Set<ShardState> underWay = new HashSet<>();

    Balancer(ClusterState state, RequestShares shares) {
        this.state = state;
        this.shares = shares;
    }

    void round(GroupWeights weights, long nowMillis) {
        underWay.retainAll(state.unsettled);
        movedAtMillis.values().removeIf(at -> nowMillis - at >= REST_MILLIS);
        relievedAtMillis.values().removeIf(at -> nowMillis - at >= REST_MILLIS);
        // A node that has just started makes every search look costly.
        List<Group> steady = groupsOf(node -> node.isFit() && node.isWarm());
        // A slow node may be why its group is heavy.
        List<Group> heavy =
                groupsOf(node -> (node.isFit() || (node.slow && node.isPresent())) && node.isWarm()).stream()
                        .filter(group -> weights.weight(group) > TOO_HEAVY)
                        .sorted(Comparator.comparingDouble(group -> -weights.weight(group)))
                        .toList();
        spells.keySet().retainAll(Set.copyOf(heavy));
        double searches = weights.mean(Burden.SEARCHES);
        spells.entrySet()
                .removeIf(spell -> searches < STILL_WARMING * spell.getValue().meanSearches()
                        && !weights.overflows(spell.getKey()));
        int budget = Math.max(2, state.groups.all().size() / GROUPS_PER_MOVE);
        for (Group group : heavy) {
            long heavyMillis = nowMillis
                    - spells.computeIfAbsent(group, _ -> new Spell(nowMillis, searches))
                            .sinceMillis();
            boolean worthIt = weights.suffers(group) || relievedAtMillis.containsKey(group);
            if (worthIt && heavyMillis >= PATIENCE_MILLIS && underWay.size() < budget)
                relieve(group, steady, weights, heavyMillis, nowMillis);
        }
        returnLoans(steady, weights, nowMillis);
    }

    private List<Group> groupsOf(Predicate<NodeState> each) {
        return state.groups.all().stream()
                .filter(group -> group.members.stream().allMatch(each))
                .toList();
    }

    private void relieve(Group group, List<Group> steady, GroupWeights weights, long heavyMillis, long nowMillis) {
        if (weights.suffers(group)) relievedAtMillis.put(group, nowMillis);
        ShardState hot = weights.worstBurden(group) == Burden.SEARCHES ? ReplicaLoans.hottest(group, weights) : null;
        if (hot != null
                && ReplicaLoans.fillsGroup(group, hot, weights)
                && lend(group, hot, steady, weights, heavyMillis)) return;
        Trade trade = ShardSwaps.best(group, steady, weights, shard -> mayMove(shard, heavyMillis));
        if (trade == null) {
            if (hot != null) lend(group, hot, steady, weights, heavyMillis);
            return;
        }
        LOG.info(
                "group {} is {}, so it trades {} with group {}",
                group.id,
                weights.describe(group),
                trade.shards().stream().map(shard -> shard.id).toList(),
                trade.taker().id);
        for (ShardState shard : trade.shards()) {
            weights.change(shard, () -> shard.moveHome(shard.equals(trade.given()) ? trade.taker() : group));
            movedAtMillis.put(shard, nowMillis);
            underWay.add(shard);
        }
    }

    /** Returns whether a loan is the way to go, even if it must wait. */
    private boolean lend(Group group, ShardState shard, List<Group> steady, GroupWeights weights, long heavyMillis) {
        NodeState lender = shares.affordsAnotherFollower() ? ReplicaLoans.lenderFor(group, shard, steady) : null;
        if (lender == null) return false;
        if (isWorthCopying(shard, heavyMillis) && underWay.add(shard)) {
            LOG.info(
                    "group {} is {}, so [{}] lends {} a replica",
                    group.id,
                    weights.describe(group),
                    lender.name,
                    shard.id);
            weights.change(shard, () -> shard.loans.add(lender));
            state.touch(shard);
        }
        return true;
    }

    private void returnLoans(List<Group> steady, GroupWeights weights, long nowMillis) {
        Set<ShardState> spare = new HashSet<>();
        for (Group group : steady) {
            for (ShardState shard : group.shards) {
                if (!ReplicaLoans.canReturnOne(group, shard, weights)) continue;
                spare.add(shard);
                if (!isWorthCopying(shard, nowMillis - spareSinceMillis.computeIfAbsent(shard, _ -> nowMillis)))
                    continue;
                LOG.info("{} gives back the replica that [{}] lent it", shard.id, shard.loans.getLast().name);
                weights.change(shard, shard.loans::removeLast);
                state.touch(shard);
            }
        }
        spareSinceMillis.keySet().retainAll(spare);
    }

    private boolean mayMove(ShardState shard, long heavyMillis) {
        return shard.pin == Layout.Pin.NONE
                && shard.loans.isEmpty()
                && !movedAtMillis.containsKey(shard)
                && isWorthCopying(shard, heavyMillis);
    }

    private static boolean isWorthCopying(ShardState shard, long lastedMillis) {
        return lastedMillis >= PATIENCE_MILLIS + shard.sizeBytes / COPIED_BYTES_PER_MILLI;
    }
}
