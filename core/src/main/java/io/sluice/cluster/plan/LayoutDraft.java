package io.sluice.cluster.plan;

import io.sluice.cluster.Layout;
import io.sluice.cluster.Layout.Assignment;
import io.sluice.cluster.Layout.Member;
import io.sluice.cluster.LayoutDelta;
import io.sluice.cluster.LayoutVersion;
import io.sluice.id.ShardId;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The last layout, and the changes that the next one will have. */
final class LayoutDraft {
    private final String controller;
    private final long epoch;
    private final SortedMap<ShardId, Optional<Assignment>> shardChanges = new TreeMap<>();
    private final SortedMap<String, Optional<LayoutVersion>> orderChanges = new TreeMap<>();
    private final Set<String> touchedNodes = new LinkedHashSet<>();
    private Layout layout;

    LayoutDraft(String controller, long epoch, Layout previous) {
        this.controller = controller;
        this.epoch = epoch;
        this.layout = previous;
    }

    Layout published() {
        return layout;
    }

    /** Its entry may be out of date. */
    void touch(NodeState node) {
        touchedNodes.add(node.name);
    }

    void remove(ShardState shard) {
        shardChanges.put(shard.id, Optional.empty());
        String subject = Layout.subjectOf(shard.id);
        if (layout.lastOrders().containsKey(subject)) orderChanges.put(subject, Optional.empty());
        else orderChanges.remove(subject);
    }

    /** See {@link Layout#lastOrders}. */
    void noteOrder(String subject) {
        orderChanges.put(subject, Optional.of(nextStamp()));
    }

    /** Returns whether the shard's assignment differs from the published one. */
    boolean update(ShardState shard) {
        Assignment assignment = shard.toAssignment();
        boolean differs = !assignment.equals(layout.shards().get(shard.id));
        if (differs) shardChanges.put(shard.id, Optional.of(assignment));
        else shardChanges.remove(shard.id);
        return differs;
    }

    /** Returns what has changed, or null if nothing has. */
    @Nullable
    LayoutDelta publish(ClusterState state) {
        SortedMap<String, Optional<Member>> memberChanges = new TreeMap<>();
        for (String name : touchedNodes) {
            Member member = state.nodes.containsKey(name) ? state.node(name).toMember() : null;
            if (!Objects.equals(member, layout.nodes().get(name))) memberChanges.put(name, Optional.ofNullable(member));
        }
        touchedNodes.clear();
        if (layout.epoch() == epoch && memberChanges.isEmpty() && shardChanges.isEmpty() && orderChanges.isEmpty())
            return null;
        LayoutDelta delta = new LayoutDelta(
                LayoutVersion.of(layout),
                nextStamp(),
                controller,
                memberChanges,
                new TreeMap<>(shardChanges),
                new TreeMap<>(orderChanges));
        orderChanges.clear();
        shardChanges.clear();
        layout = delta.applyTo(layout);
        return delta;
    }

    private LayoutVersion nextStamp() {
        return new LayoutVersion(epoch, layout.epoch() == epoch ? layout.version() + 1 : 1);
    }
}
