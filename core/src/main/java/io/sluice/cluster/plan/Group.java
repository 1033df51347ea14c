package io.sluice.cluster.plan;

import io.sluice.cluster.Layout;
import io.sluice.load.Passes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A writer, the nodes that hold its replicas, and the shards that live on them. */
final class Group {
    static final int SIZE = 4;

    final int id;
    final List<NodeState> members = new ArrayList<>();
    /** Its search-only nodes, which are not members. */
    final List<NodeState> searchers = new ArrayList<>();

    final Set<ShardState> shards = new LinkedHashSet<>();
    private final Map<String, Integer> shardsByIndex = new HashMap<>();

    @Nullable
    NodeState writer;
    /** Whether its writer and its shards' goals need another look. */
    boolean stale = true;

    /** The shards that need another look by themselves. In a group of many, the whole follows only now and then. */
    private final Set<ShardState> touched = new LinkedHashSet<>();

    private boolean awaitsWholeLook;
    private long wholeLookAtMillis = Long.MIN_VALUE / 2;
    private long stepsAtMillis = Long.MIN_VALUE / 2;
    private @Nullable Goals goals;

    Group(int id) {
        this.id = id;
    }

    void seat(NodeState node) {
        if (node.group != null) node.group.unseat(node);
        node.group = this;
        (node.searchOnly ? searchers : members).add(node);
        stale = true;
    }

    void unseat(NodeState node) {
        members.remove(node);
        searchers.remove(node);
        node.group = null;
        if (node.equals(writer)) writer = null;
        stale = true;
    }

    void add(ShardState shard) {
        shards.add(shard);
        shardsByIndex.merge(shard.id.indexUuid(), 1, Integer::sum);
        touch(shard);
    }

    void touch(ShardState shard) {
        touched.add(shard);
        awaitsWholeLook = true;
    }

    /** Nothing is known to have changed. */
    void sweep(long nowMillis) {
        if (nowMillis - wholeLookAtMillis < Passes.USUAL.idleGapMillis(shards.size(), 0)) return;
        shards.forEach(shard -> shard.forgiveBy(nowMillis));
        stale = true;
    }

    boolean needsWholeLook(long nowMillis) {
        return stale
                || (awaitsWholeLook
                        && nowMillis - wholeLookAtMillis >= 2 * Passes.USUAL.routineGapMillis(shards.size(), 0));
    }

    /** Brings its writer and its goals up to date, and returns the shards that it has looked at. */
    Collection<ShardState> replan(Collection<NodeState> everyNode, long nowMillis) {
        if (goals != null && !needsWholeLook(nowMillis)) {
            List<ShardState> some = List.copyOf(touched);
            touched.clear();
            some.forEach(goals::choose);
            return some;
        }
        stale = false;
        awaitsWholeLook = false;
        touched.clear();
        wholeLookAtMillis = nowMillis;
        stepsAtMillis = nowMillis;
        electWriter(nowMillis);
        goals = Goals.update(this, everyNode);
        return shards;
    }

    /** Whether its shards that only wait, for a turn or a timer, should be looked at in this plan. */
    boolean takeTurnForSteps(long nowMillis) {
        if (nowMillis < stepsAtMillis) return false;
        stepsAtMillis = nowMillis + Passes.USUAL.urgentGapMillis(shards.size());
        return true;
    }

    void remove(ShardState shard) {
        shards.remove(shard);
        touched.remove(shard);
        shardsByIndex.computeIfPresent(shard.id.indexUuid(), (_, count) -> count == 1 ? null : count - 1);
    }

    int siblingsOf(ShardState shard) {
        return shardsByIndex.getOrDefault(shard.id.indexUuid(), 0);
    }

    /** At least one. */
    int searchProcessors() {
        int processors = 0;
        for (NodeState node : members) {
            if (!node.isWriter()) processors += node.processors;
        }
        for (NodeState node : searchers) {
            if (node.isPresent()) processors += node.processors;
        }
        return Math.max(1, processors);
    }

    int membersIn(String zone) {
        return count(members, member -> member.zone.equals(zone));
    }

    /** While it is not, its copies stay where they are, because the missing member is expected back. */
    boolean isCalm() {
        return members.stream().allMatch(NodeState::isFit);
    }

    boolean hasRoomFor(ShardState shard) {
        return (writer == null || writer.hasRoomFor(shard)) && !isTooSmallFor(shard);
    }

    /** One copy can be on a borrowed node. With more, the shard is better off in another group. */
    boolean isTooSmallFor(ShardState shard) {
        return copiesWithoutRoom(shard) > 1;
    }

    /** Of those that its members should hold. */
    int copiesWithoutRoom(ShardState shard) {
        int withRoom = count(members, node -> node.hasRoomFor(shard) && !node.isOverfilledBy(shard));
        return Math.max(0, Math.min(shard.wantedReplicas + 1, members.size()) - withRoom);
    }

    /**
     * Keeps the writer unless it is unfit, or another member already serves more of the shards than it even holds. So the
     * shards go together to the node that can take them soonest, and a returning node does not take them back. A shard
     * that fails on the writer leaves alone.
     *
     * <p>Among equals it picks one that has its zone to itself. Then no zone's loss both halves the group and fails it over.
     */
    void electWriter(long nowMillis) {
        NodeState best = members.stream()
                .filter(NodeState::isFit)
                .min(Comparator.comparingInt((NodeState node) -> -servedBy(node))
                        .thenComparingInt(
                                node -> -count(shards, shard -> follows(shard, node) && node.keepsUpWith(shard)))
                        .thenComparingLong(node ->
                                shards.stream().mapToLong(node::bytesBehind).sum())
                        // After a restart of all nothing serves yet, and a writer must fetch each shard that it lacks.
                        .thenComparingInt(node -> -count(shards, shard -> node.serves(shard) || node.stores(shard)))
                        .thenComparing(node -> node.isCold(nowMillis))
                        .thenComparing(node -> node.controller)
                        .thenComparingInt(node -> membersIn(node.zone))
                        .thenComparing(node -> node.name))
                .orElse(null);
        NodeState current = writer;
        boolean placed = shards.stream().anyMatch(ShardState::isPlaced);
        boolean keep = placed
                && current != null
                && best != null
                && current.isFit()
                && servedBy(best) <= count(shards, shard -> shard.pin == Layout.Pin.NONE && current.holds(shard))
                && shards.stream().anyMatch(shard -> !shard.shuns(current));
        if (!keep) writer = best;
    }

    static <T> int count(Collection<T> values, Predicate<T> test) {
        int count = 0;
        for (T value : values) {
            if (test.test(value)) count++;
        }
        return count;
    }

    private int servedBy(NodeState node) {
        return count(shards, shard -> follows(shard, node) && node.serves(shard));
    }

    /** Whether the shard would go to that node if it were the writer. */
    private static boolean follows(ShardState shard, NodeState node) {
        return shard.pin == Layout.Pin.NONE && !shard.shuns(node);
    }
}
