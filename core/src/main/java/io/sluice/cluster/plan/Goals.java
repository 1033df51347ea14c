package io.sluice.cluster.plan;

import io.sluice.cluster.Layout.Pin;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the nodes for each shard of one group: the writer, then other members, then nodes borrowed from other groups. The
 * same inputs give the same goals again, so nothing moves without a cause.
 */
final class Goals {
    private final Group group;
    private final Collection<NodeState> everyNode;
    private final boolean calm;
    /** Nodes outside the group that its shards use. Using the same few keeps the number of store requests down. */
    private final Set<NodeState> borrowed = new LinkedHashSet<>();
    /** The member that gets every shard with two or more replicas, so that they can all fail over to it. */
    private final @Nullable NodeState deputy;

    private Goals(Group group, Collection<NodeState> everyNode) {
        this.group = group;
        this.everyNode = everyNode;
        this.calm = group.isCalm();
        this.deputy = chooseDeputy(group);
    }

    /** Chooses for every shard. The result can choose again for one, for as long as no node changes. */
    static Goals update(Group group, Collection<NodeState> everyNode) {
        Goals goals = new Goals(group, everyNode);
        group.shards.forEach(goals::choose);
        if (goals.calm) goals.evenOutMembers();
        return goals;
    }

    private static @Nullable NodeState chooseDeputy(Group group) {
        NodeState writer = group.writer;
        if (writer == null) return null;
        return group.members.stream()
                .filter(node -> !node.equals(writer))
                .min(Comparator.comparing((NodeState node) -> node.zone.equals(writer.zone))
                        .thenComparingInt(node -> -Group.count(
                                group.shards, shard -> shard.wantedReplicas > 1 && node.intended.contains(shard)))
                        .thenComparingInt(node -> -Group.count(group.shards, node::stores))
                        .thenComparing(node -> node.controller)
                        .thenComparingInt(node -> group.membersIn(node.zone))
                        .thenComparing(node -> node.name))
                .orElse(null);
    }

    void choose(ShardState shard) {
        boolean stayPut = !shard.goal().isEmpty() && (shard.pin != Pin.NONE || !calm || shard.feedsOn != null);
        NodeState primary = choosePrimary(shard, stayPut);
        if (primary == null) return;
        List<NodeState> chosen = new ArrayList<>(List.of(primary));
        List<NodeState> usual = stayPut ? shard.goal() : group.members;
        if (leavesNoChoice(usual, shard, primary))
            usual.stream().filter(node -> !node.equals(primary)).forEach(chosen::add);
        while (chosen.size() <= shard.wantedReplicas) {
            NodeState next = chooseReplica(shard, chosen, stayPut);
            if (next == null) break;
            chosen.add(next);
        }
        if (shard.pin == Pin.NONE)
            chosen.stream().filter(node -> !isMember(node)).forEach(borrowed::add);
        shard.loans.removeIf(node -> !node.isFit() || shard.avoids(node) || chosen.contains(node));
        chosen.addAll(shard.loans);
        for (NodeState searcher : group.searchers) {
            if (canKeep(searcher, shard) && !shard.avoids(searcher) && !chosen.contains(searcher)) chosen.add(searcher);
        }
        // The order of replicas means nothing, and changing it would send a new layout.
        chosen.subList(1, chosen.size()).sort(Comparator.comparing(node -> node.name));
        shard.setGoal(chosen);
    }

    /** Whether {@link #chooseReplica} would come to just these nodes, which is so for nearly every shard of a failover. */
    private static boolean leavesNoChoice(List<NodeState> nodes, ShardState shard, NodeState primary) {
        return nodes.size() == shard.wantedReplicas + 1
                && nodes.contains(primary)
                && Group.count(nodes, node -> canHold(node, shard) && !shard.avoids(node)) == nodes.size();
    }

    private @Nullable NodeState choosePrimary(ShardState shard, boolean stayPut) {
        Predicate<NodeState> suits = node -> node.isFit() && !shard.avoids(node) && node.hasRoomFor(shard);
        boolean keepsToItsFiles =
                shard.awaitsSize && everyNode.stream().anyMatch(suits.and(node -> node.stores(shard)));
        Predicate<NodeState> canLead = keepsToItsFiles ? suits.and(node -> !mustWaitForSize(node, shard)) : suits;
        if (shard.pin == Pin.COPIES_AND_PRIMARY) {
            if (!shard.goal().isEmpty() && canLead.test(shard.goal().getFirst()))
                return shard.goal().getFirst();
            shard.pin = Pin.COPIES;
        }
        if (shard.feedsOn != null && shard.pin == Pin.NONE && canLead.test(shard.feedsOn)) return shard.feedsOn;
        NodeState writer = group.writer != null && canLead.test(group.writer) ? group.writer : null;
        if (writer != null && (!stayPut || shard.goal().contains(writer))) return writer;
        Comparator<NodeState> preference = Comparator.comparing((NodeState node) -> !shard.isMeantToLead(node))
                // A node from outside would crowd out one that the operator chose.
                .thenComparing(node -> shard.pin != Pin.NONE && !node.intended.contains(shard))
                .thenComparing(node -> !node.serves(shard))
                .thenComparing(node -> !isMember(node))
                .thenComparing(node -> !borrowed.contains(node))
                .thenComparing(node -> node.controller)
                .thenComparingInt(node -> node.intended.size())
                .thenComparing(node -> node.name);
        NodeState current = shard.primary;
        return shard.involved().stream()
                .filter(canLead)
                .min(preference)
                .or(() -> Optional.ofNullable(writer))
                .or(() -> everyNode.stream().filter(canLead).min(preference))
                // A poor primary is better than none.
                .or(() -> Optional.ofNullable(current).filter(NodeState::canLead))
                .or(() -> everyNode.stream().filter(NodeState::canLead).min(preference))
                .orElse(current);
    }

    private @Nullable NodeState chooseReplica(ShardState shard, List<NodeState> chosen, boolean stayPut) {
        Predicate<NodeState> available = node -> !chosen.contains(node) && canHold(node, shard);
        Comparator<NodeState> preference = Comparator.comparing(shard::avoids)
                .thenComparing(node -> stayPut && !node.intended.contains(shard))
                .thenComparing(node -> !isMember(node))
                .thenComparingInt(node -> zoneMates(node, chosen))
                .thenComparing(node -> !(shard.wantedReplicas > 1 && node.equals(deputy)))
                .thenComparing(node -> !borrowed.contains(node))
                .thenComparing(node -> !node.intended.contains(shard))
                .thenComparing(node -> !node.holds(shard))
                .thenComparing(node -> !node.stores(shard))
                .thenComparing(node -> !shard.startsBeside(node))
                .thenComparing(NodeState::isWriter)
                .thenComparingInt(node -> node.intended.size())
                .thenComparing(node -> node.name);
        return Stream.of(group.members, shard.involved(), borrowed)
                .flatMap(Collection::stream)
                .filter(available.and(node -> !shard.avoids(node)))
                .min(preference)
                .or(() -> everyNode.stream().filter(available).min(preference))
                .orElse(null);
    }

    /** In a group with more members than a shard has copies, such as after a join, each member takes its part. */
    private void evenOutMembers() {
        Map<NodeState, Integer> loads = new HashMap<>();
        group.members.forEach(node -> loads.put(node, load(node)));
        ToIntFunction<NodeState> load = node -> loads.getOrDefault(node, 0);
        // Each pair of nodes goes through the shards once. What that misses is found at the next look.
        Map<List<NodeState>, Iterator<ShardState>> untried = new HashMap<>();
        boolean moved = true;
        while (moved) {
            moved = false;
            List<NodeState> byLoad = group.members.stream()
                    .filter(node -> !node.isWriter())
                    .sorted(Comparator.comparingInt(load))
                    .toList();
            for (NodeState light : byLoad) {
                for (NodeState heavy : byLoad.reversed()) {
                    if (load.applyAsInt(heavy) - load.applyAsInt(light) < 2
                            || !shiftOneReplica(
                                    heavy,
                                    light,
                                    untried.computeIfAbsent(List.of(heavy, light), _ -> group.shards.iterator())))
                        continue;
                    loads.merge(heavy, -1, Integer::sum);
                    loads.merge(light, 1, Integer::sum);
                    moved = true;
                }
            }
        }
    }

    private boolean shiftOneReplica(NodeState from, NodeState to, Iterator<ShardState> untried) {
        while (untried.hasNext()) {
            ShardState shard = untried.next();
            if (shard.pin != Pin.NONE
                    || shard.goal().indexOf(from) < 1
                    || shard.goal().contains(to)
                    || shard.startsBeside(from)) continue;
            if ((shard.wantedReplicas > 1 && from.equals(deputy)) || shard.avoids(to) || !canHold(to, shard)) continue;
            List<NodeState> goal = new ArrayList<>(shard.goal());
            goal.remove(from);
            if (zoneMates(to, goal) > zoneMates(from, goal)) continue;
            goal.add(to);
            shard.setGoal(goal);
            return true;
        }
        return false;
    }

    private int load(NodeState member) {
        return Group.count(group.shards, shard -> shard.pin == Pin.NONE && member.intended.contains(shard));
    }

    private boolean isMember(NodeState node) {
        return group.equals(node.group);
    }

    /** As one of the copies that its index asks for. Those must outlast every search-only node. */
    private static boolean canHold(NodeState node, ShardState shard) {
        return !node.searchOnly && canKeep(node, shard);
    }

    private static boolean canKeep(NodeState node, ShardState shard) {
        return !node.draining
                && (node.holds(shard) || (node.canLoad() && node.hasRoomFor(shard) && !mustWaitForSize(node, shard)));
    }

    private static boolean mustWaitForSize(NodeState node, ShardState shard) {
        return shard.awaitsSize && !node.stores(shard) && !node.intended.contains(shard);
    }

    private static int zoneMates(NodeState node, List<NodeState> others) {
        return Group.count(others, other -> other.zone.equals(node.zone));
    }
}
