package io.sluice.cluster.plan;

import io.sluice.cluster.Layout;
import io.sluice.cluster.Layout.Assignment;
import io.sluice.cluster.Layout.Member;
import io.sluice.cluster.NodeStatus;
import io.sluice.cluster.NodeStatus.CopyStatus;
import io.sluice.cluster.NodeStatus.PrimaryStatus;
import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The nodes, groups and shards that the {@link Planner} works on, and which of them need its attention. */
final class ClusterState {
    final Map<String, NodeState> nodes = new TreeMap<>();
    final Map<ShardId, ShardState> shards = new LinkedHashMap<>();
    final Groups groups = new Groups();
    /** The shards that are not known to be at their goal, with every copy serving. */
    final Set<ShardState> unsettled = new LinkedHashSet<>();

    /** Counts the changes of any assignment, and of what any node says of its shards. Most reports come with none between them. */
    long changes;

    /** Continues from the last controller's layout. */
    ClusterState(Layout layout, long nowMillis) {
        layout.nodes().values().forEach(this::restore);
        layout.shards().forEach((id, assignment) -> restore(id, assignment, nowMillis));
    }

    NodeState node(String name) {
        NodeState node = nodes.get(name);
        if (node == null) throw SluiceException.illegalArgument("no node is named [" + name + "]");
        return node;
    }

    void touch(ShardState shard) {
        unsettled.add(shard);
        changes++;
        if (shard.home != null) shard.home.touch(shard);
    }

    void touch(NodeState node) {
        node.assigned.forEach(this::touch);
        node.intended.forEach(this::touch);
        if (node.group != null) node.group.stale = true;
    }

    /** Touches only the shards for which the news matters. False if nothing about shards has changed since the node's last report. */
    boolean setStatus(NodeState node, NodeStatus status) {
        Map<ShardId, CopyStatus> oldCopies = node.copies;
        Map<ShardId, PrimaryStatus> oldPrimaries = node.primaries;
        if (!status.copies().equals(node.status.copies()) || !status.primaries().equals(node.status.primaries()))
            changes++;
        node.setStatus(status);
        if (node.changesSeen == changes) return false;
        for (ShardState shard : node.assigned) {
            CopyStatus copy = node.copies.get(shard.id);
            PrimaryStatus primary = node.primaries.get(shard.id);
            if (copy != null) {
                shard.highestTerm = Math.max(
                        shard.highestTerm,
                        Math.max(copy.applied().term(), copy.latest().term()));
                if (copy.serving()) shard.weigh(copy);
            }
            if (primary != null) shard.highestTerm = Math.max(shard.highestTerm, primary.term());
            if (differ(copy, oldCopies.get(shard.id), it -> it.serving() && it.failure() == null)
                    || differ(primary, oldPrimaries.get(shard.id), PrimaryStatus::state)) {
                touch(shard);
            }
        }
        node.changesSeen = changes;
        return true;
    }

    void remove(NodeState node) {
        touch(node);
        List.copyOf(node.assigned).forEach(shard -> shard.dropCopy(node));
        for (ShardState shard : List.copyOf(node.intended)) {
            shard.setGoal(
                    shard.goal().stream().filter(other -> !other.equals(node)).toList());
        }
        if (node.group != null) node.group.unseat(node);
        nodes.remove(node.name);
    }

    void remove(ShardState shard) {
        shard.copies().forEach(shard::dropCopy);
        shard.setGoal(List.of());
        shard.moveHome(null);
        shards.remove(shard.id);
        changes++;
        unsettled.remove(shard);
    }

    private static <T> boolean differ(@Nullable T one, @Nullable T other, Function<T, Object> aspect) {
        return !Optional.ofNullable(one)
                .map(aspect)
                .equals(Optional.ofNullable(other).map(aspect));
    }

    private void restore(Member member) {
        NodeState node = new NodeState(member.name());
        node.zone = member.zone();
        node.httpUrl = member.httpUrl();
        node.transportAddress = member.transportAddress();
        node.alive = member.alive();

        node.draining = member.draining();
        node.searchOnly = member.searchOnly();
        nodes.put(node.name, node);
        if (member.seat().group() == 0) return;
        Group group = groups.withId(member.seat().group());
        group.seat(node);
        if (member.seat().writer()) group.writer = node;
    }

    private void restore(ShardId id, Assignment assignment, long nowMillis) {
        ShardState shard = new ShardState(id, assignment.goal().replicas());
        if (assignment.primary() != null) shard.setPrimary(node(assignment.primary()));
        assignment.replicas().forEach(name -> shard.addReplica(node(name)));
        shard.loading.removeIf(node -> !assignment.loading().contains(node.name));
        shard.replacesTerm = assignment.replacesTerm();
        shard.highestTerm = assignment.replacesTerm();
        shard.handOver = assignment.handOver();
        shard.orderedAtMillis = nowMillis;
        shard.pin = assignment.goal().pin();
        shard.order = assignment.goal().order();
        shard.setGoal(assignment.goal().copies().stream().map(this::node).toList());
        shard.spreadFromBytesPerSecond = assignment.goal().spreadFromBytesPerSecond();
        if (shard.spreadFromBytesPerSecond > 0) shard.feedsOn = shard.goal().getFirst();
        if (assignment.goal().group() != 0)
            shard.moveHome(groups.withId(assignment.goal().group()));
        shard.goal().reversed().stream()
                .filter(node -> !node.searchOnly && (node.group == null || !node.group.equals(shard.home)))
                .limit(Math.max(0, assignment.goal().loans() - shard.searchers()))
                .forEach(shard.loans::add);
        shards.put(id, shard);
        unsettled.add(shard);
    }
}
