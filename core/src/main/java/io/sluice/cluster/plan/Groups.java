package io.sluice.cluster.plan;

import io.sluice.id.ShardId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deals the nodes into groups of about four that span the zones. There is a group for every four nodes, but one that has
 * lost members lasts until there is a whole group too many, so that replacing a machine does not reshuffle the cluster.
 */
final class Groups {
    private final NavigableMap<Integer, Group> byId = new TreeMap<>();

    Collection<Group> all() {
        return byId.values();
    }

    Group withId(int id) {
        return byId.computeIfAbsent(id, Group::new);
    }

    /** Every group in turn, or null if there is none. */
    @Nullable
    Group after(int id) {
        var next = byId.higherEntry(id);
        if (next == null) next = byId.firstEntry();
        return next == null ? null : next.getValue();
    }

    /** Changes as little as it can. A dissolved group leaves its shards with no home. */
    void seat(List<NodeState> nodes) {
        List.copyOf(all()).stream().filter(group -> group.members.isEmpty()).forEach(this::dissolve);
        while (byId.size() > Math.ceilDiv(nodes.size(), Group.SIZE)) {
            dissolve(Collections.min(
                    all(),
                    Comparator.comparingInt((Group group) -> Group.count(group.members, node -> node.alive))
                            .thenComparingInt(group -> group.shards.size())));
        }
        if (nodes.isEmpty()) return;
        while (byId.size() < Math.max(1, nodes.size() / Group.SIZE)) create();
        nodes.stream()
                .filter(node -> node.group == null)
                .sorted(Comparator.comparing((NodeState node) -> node.stored.isEmpty())
                        .thenComparing(node -> node.zone))
                .forEach(node -> bestFor(node).seat(node));
        evenOut();
        mixZones(nodes.stream().map(node -> node.zone).distinct().count());
    }

    /** Starts again while no shard is placed. Nodes whose disks hold the same shards become a group again. */
    void seatAfresh(List<NodeState> nodes, Set<ShardId> shards) {
        List.copyOf(all()).forEach(this::dissolve);
        Map<ShardId, List<NodeState>> holders = new HashMap<>();
        for (NodeState node : nodes) {
            node.stored.stream()
                    .filter(shards::contains)
                    .forEach(shard -> holders.computeIfAbsent(shard, _ -> new ArrayList<>())
                            .add(node));
        }
        List<NodeState> fullestFirst = nodes.stream()
                .sorted(Comparator.comparingInt(node -> -node.stored.size()))
                .toList();
        for (NodeState seed : fullestFirst) {
            if (seed.group != null || byId.size() >= Math.ceilDiv(nodes.size(), Group.SIZE)) continue;
            if (seed.stored.stream().noneMatch(holders::containsKey)) continue;
            Map<NodeState, Integer> shared = new LinkedHashMap<>();
            for (ShardId shard : seed.stored) {
                List<NodeState> sharing = holders.remove(shard);
                if (sharing != null) sharing.forEach(node -> shared.merge(node, 1, Integer::sum));
            }
            shared.entrySet().stream()
                    .filter(entry -> entry.getKey().group == null)
                    .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                    .limit(Group.SIZE)
                    .map(Map.Entry::getKey)
                    .forEach(create()::seat);
        }
        seat(nodes);
    }

    private Group create() {
        return withId(byId.isEmpty() ? 1 : byId.lastKey() + 1);
    }

    private void dissolve(Group group) {
        List.copyOf(group.members).forEach(group::unseat);
        List.copyOf(group.searchers).forEach(group::unseat);
        List.copyOf(group.shards).forEach(shard -> shard.moveHome(null));
        byId.remove(group.id);
    }

    private Group bestFor(NodeState node) {
        return Collections.min(
                all(),
                Comparator.comparing((Group group) -> group.members.size() >= Group.SIZE)
                        .thenComparingInt(group -> node.stored.isEmpty() ? 0 : -Group.count(group.shards, node::stores))
                        .thenComparingInt(group -> group.members.size())
                        .thenComparingInt(group -> group.membersIn(node.zone)));
    }

    /** A whole group gives up a member only to one that is down to its last. */
    private void evenOut() {
        Comparator<Group> bySize = Comparator.comparingInt(group -> group.members.size());
        while (true) {
            Group small = Collections.min(all(), bySize);
            Group large = Collections.max(all(), bySize);
            int gap = large.members.size() - small.members.size();
            if (gap < (large.members.size() > Group.SIZE ? 2 : 3)) return;
            Optional<NodeState> spare = movable(large)
                    .min(Comparator.comparingInt(
                                    (NodeState node) -> small.membersIn(node.zone) - large.membersIn(node.zone))
                            .thenComparingInt(node -> node.assigned.size()));
            if (spare.isEmpty()) return;
            small.seat(spare.get());
        }
    }

    /** Each swap lowers the sum of the squares of the groups' members by zone, so this ends. */
    private void mixZones(long zones) {
        for (Group group : all()) {
            long evenShare = Math.ceilDiv(group.members.size(), zones);
            boolean improved = true;
            while (improved) {
                boolean lacksZone =
                        group.members.stream().map(node -> node.zone).distinct().count() < zones;
                improved =
                        movable(group)
                                .filter(node -> group.membersIn(node.zone) > (lacksZone ? 1 : evenShare))
                                .toList()
                                .stream()
                                .anyMatch(node -> swapAway(node, group));
            }
        }
    }

    private boolean swapAway(NodeState node, Group from) {
        for (Group other : all()) {
            int surplus = from.membersIn(node.zone) - other.membersIn(node.zone);
            Optional<NodeState> partner = movable(other)
                    .filter(candidate -> surplus + other.membersIn(candidate.zone) - from.membersIn(candidate.zone) > 2)
                    .findFirst();
            if (partner.isEmpty()) continue;
            from.seat(partner.get());
            other.seat(node);
            return true;
        }
        return false;
    }

    private static Stream<NodeState> movable(Group group) {
        return group.members.stream().filter(node -> node.isFit() && !node.isWriter());
    }
}
