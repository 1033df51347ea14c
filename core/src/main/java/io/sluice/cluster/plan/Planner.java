package io.sluice.cluster.plan;

import io.sluice.cluster.ClusterAdmin;
import io.sluice.cluster.Layout;
import io.sluice.cluster.LayoutDelta;
import io.sluice.cluster.NodeStatus;
import io.sluice.cluster.NodeStatus.PrimaryState;
import io.sluice.cluster.Registration;
import io.sluice.cluster.StatusDelta;
import io.sluice.id.ShardId;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The controller's decisions. It is told what happens and asked for the next layout; it has no clock, thread or I/O, and the
 * same calls give the same layouts. Call {@link #plan} after each event and a few times a second.
 *
 * <p>A plan works from the top down, and only where something has changed: {@link Groups}, {@link HomeGroups} and the {@link Balancer}, {@link Goals}, and
 * then {@link PrimarySteps} and {@link CopySteps} for each shard that is not at its goal.
 */
public final class Planner {
    private static final long REGROUP_EVERY_MILLIS = 5_000;
    private static final long SHORTEST_SWEEP_MILLIS = 250;
    private static final long COLD_MILLIS = 30_000;

    private final String controller;
    private final LayoutDraft draft;

    private final ClusterState state;
    private final UnfitWriters unfitWriters = new UnfitWriters();
    private final FullDisks fullDisks = new FullDisks();
    private final CrampedShards crampedShards;
    private final UnknownSizes unknownSizes;
    private final CopySteps copySteps = new CopySteps();
    private final RequestShares shares;
    private final Balancer balancer;
    private final FeedSpread feedSpread;
    private final Absences absences;
    private final Set<NodeState> leaving = new LinkedHashSet<>();

    private final Set<ShardState> awaitingStoredOrders = new LinkedHashSet<>();
    private final ColdStart coldStart;
    private long regroupAtMillis = Long.MIN_VALUE;

    private long sweepAtMillis = Long.MIN_VALUE;
    private int lastSweptGroup;

    /**
     * @param epoch higher than any that a node has seen
     * @param previous the newest layout that any node has, or {@link Layout#NONE}. One of epoch 0 is known to no node: it has the
     *     orders that outlasted a restart of the whole cluster
     * @param storeRps the store's request cap, or 0 for none
     */
    public Planner(
            String controller, long epoch, Layout previous, double storeRps, Duration replaceAfter, long nowMillis) {
        this.controller = controller;
        this.draft = new LayoutDraft(controller, epoch, previous.epoch() == 0 ? Layout.NONE : previous);
        this.shares = new RequestShares(storeRps);
        this.absences = new Absences(replaceAfter);
        this.state = new ClusterState(previous, nowMillis);
        this.balancer = new Balancer(state, shares);
        this.crampedShards = new CrampedShards(state);
        this.unknownSizes = new UnknownSizes(state);
        this.feedSpread = new FeedSpread(state, shares);
        this.coldStart = new ColdStart(state, nowMillis);
        for (NodeState node : state.nodes.values()) {
            node.controller = node.name.equals(controller);
            if (!node.alive) absences.onGone(node, nowMillis);
            shares.review(node, nowMillis);
        }
        if (previous.epoch() == 0) {
            state.nodes.values().forEach(draft::touch);
            state.shards.values().forEach(draft::update);
        }
    }

    /** The result of the last plan. */
    public Layout layout() {
        return draft.published();
    }

    /** The store requests a second that the node may use, or 0 if it is not a member. */
    public double requestShare(String name, long nowMillis) {
        NodeState node = state.nodes.get(name);
        return node == null ? 0 : shares.shareOf(node, nowMillis);
    }

    /** Every shard that should exist, in a fixed order, with its number of replicas. */
    public void onCatalog(Map<ShardId, Integer> replicasByShard) {
        coldStart.onCatalog(replicasByShard.isEmpty());
        for (ShardState shard : List.copyOf(state.shards.values())) {
            if (replicasByShard.containsKey(shard.id)) continue;
            state.remove(shard);
            copySteps.forget(shard);
            draft.remove(shard);
            regroupSoon();
        }
        replicasByShard.forEach((id, replicas) -> {
            ShardState shard = state.shards.computeIfAbsent(id, _ -> new ShardState(id, replicas));
            if (shard.wantedReplicas == replicas && shard.home != null) return;
            shard.wantedReplicas = replicas;
            state.touch(shard);
            regroupSoon();
        });
    }

    /** A new shard that borrows files starts on the nodes that have them. The indices are given by uuid. */
    public void onLenders(Map<String, List<String>> byBorrower) {
        for (ShardState shard : state.shards.values()) {
            shard.lenders = byBorrower.getOrDefault(shard.id.indexUuid(), List.of()).stream()
                    .map(lender -> state.shards.get(new ShardId(lender, shard.id.number())))
                    .filter(Objects::nonNull)
                    .toList();
        }
    }

    /** A node has joined or returned. If it has restarted, call {@link #onGone} first. */
    public void onAlive(Registration registration, long nowMillis) {
        boolean known = state.nodes.containsKey(registration.name());
        coldStart.onJoin(registration.name(), nowMillis);
        NodeState node = state.nodes.computeIfAbsent(registration.name(), NodeState::new);
        if (known && !node.alive) node.coldUntilMillis = nowMillis + COLD_MILLIS;
        if (node.searchOnly != registration.searchOnly() && node.group != null) node.group.unseat(node);
        node.searchOnly = registration.searchOnly();
        if (node.group == null || !node.zone.equals(registration.zone())) regroupSoon();
        node.zone = registration.zone();
        node.httpUrl = registration.httpUrl();
        node.transportAddress = registration.transportAddress();
        node.controller = node.name.equals(controller);
        if (!node.alive) unfitWriters.onReturn(node, nowMillis);
        node.alive = true;
        absences.onReturn(node);
        touch(node);
    }

    public void onGone(String name, long nowMillis) {
        NodeState node = state.nodes.get(name);
        if (node == null || !node.alive) return;
        node.alive = false;
        node.leaving = false;

        node.setStatus(StatusDelta.NOTHING);
        node.assigned.stream().filter(shard -> !node.equals(shard.primary)).forEach(shard -> shard.loading.add(node));
        unfitWriters.forget(node);
        leaving.remove(node);
        absences.onGone(node, nowMillis);
        shares.review(node, nowMillis);
        touch(node);
    }

    /** The node wants to stop. It becomes not alive once its primaries are active elsewhere, or have nowhere to go. */
    public void onLeaving(String name) {
        NodeState node = living(name);
        if (node == null || !leaving.add(node)) return;
        node.leaving = true;
        touch(node);
    }

    public void onStatus(String name, NodeStatus status, long nowMillis) {
        NodeState node = living(name);
        if (node == null) return;
        boolean wasSlow = node.slow;
        boolean wasExhausted = node.diskExhausted;
        boolean news = state.setStatus(node, status);
        if (node.slow != wasSlow || node.diskExhausted != wasExhausted) touch(node);
        unfitWriters.onStatus(node, nowMillis);
        if (news) shares.review(node, nowMillis);
        else shares.renew(node, nowMillis);
    }

    /** The nodes that one node cannot reach at present. */
    public void onComplaints(String name, List<String> unreachable) {
        NodeState node = living(name);
        if (node != null)
            unfitWriters.onComplaints(
                    node,
                    unreachable.stream()
                            .filter(state.nodes::containsKey)
                            .map(state::node)
                            .toList());
    }

    /** See {@link io.sluice.cluster.ClusterAdmin#move}. */
    public void move(ShardId id, String from, String to) {
        move(List.of(new ClusterAdmin.Move(id, from, to)), false);
    }

    /**
     * Makes the moves in order, or none if one is refused.
     *
     * @param repeated whether this order may have been carried out before, so that a move which is already a goal is passed over
     */
    public void move(List<ClusterAdmin.Move> moves, boolean repeated) {
        state.nodes.values().forEach(NodeState::forgetBytes);
        MoveGoals.makeAll(state, moves, repeated);
        moves.forEach(move -> draft.noteOrder(Layout.subjectOf(move.shard())));
    }

    public void drain(String name, boolean draining) {
        NodeState node = state.node(name);
        node.draining = draining;
        draft.noteOrder(name);
        touch(node);
        if (draining && node.group != null) node.group.unseat(node);
        regroupSoon();
    }

    /** Until {@link #onOrdersStored}, it hands over no primary of these {@linkplain Layout#subjectOf subjects} by choice. */
    public void awaitStoredOrders(Collection<String> subjects) {
        for (ShardState shard : state.shards.values()) {
            if (subjects.contains(Layout.subjectOf(shard.id))
                    || (shard.primary != null && subjects.contains(shard.primary.name))) {
                shard.awaitsStoredOrder = true;
                awaitingStoredOrders.add(shard);
            }
        }
    }

    public void onOrdersStored() {
        awaitingStoredOrders.forEach(shard -> shard.awaitsStoredOrder = false);
        awaitingStoredOrders.clear();
    }

    /** Returns what has changed since the last plan, or null if nothing has. */
    public @Nullable LayoutDelta plan(long nowMillis) {
        unfitWriters.judge(state.nodes.values(), nowMillis).forEach(this::touch);
        removeLongAbsent(nowMillis);
        state.nodes.values().forEach(NodeState::forgetBytes);
        if (!coldStart.waitsForDisks(nowMillis)) {
            unknownSizes.review(nowMillis);
            if (nowMillis >= regroupAtMillis) regroup(nowMillis);
            sweep(nowMillis);
            advance(nowMillis);
        }
        if (releaseLeavers(nowMillis)) advance(nowMillis);
        return draft.publish(state);
    }

    private @Nullable NodeState living(String name) {
        NodeState node = state.nodes.get(name);
        return node != null && node.alive ? node : null;
    }

    private void touch(NodeState node) {
        state.touch(node);
        draft.touch(node);
    }

    private void regroupSoon() {
        regroupAtMillis = Long.MIN_VALUE;
    }

    private void removeLongAbsent(long nowMillis) {
        for (NodeState node : absences.giveUp(state.nodes.values(), nowMillis)) {
            touch(node);
            state.remove(node);
            shares.forget(node);
            regroupSoon();
        }
    }

    private void regroup(long nowMillis) {
        regroupAtMillis = nowMillis + REGROUP_EVERY_MILLIS;
        // The first index deals the nodes afresh, so there is no need to as each one joins.
        if (state.shards.isEmpty()) return;
        state.nodes.values().forEach(draft::touch);
        boolean placed = state.shards.values().stream().anyMatch(ShardState::isPlaced);
        List<NodeState> nodes = nodesToSeat(placed);
        if (placed) state.groups.seat(nodes);
        else state.groups.seatAfresh(nodes, state.shards.keySet());
        if (!placed) unknownSizes.onFirstPlacement(nowMillis);
        Collection<Group> groups = state.groups.all();
        groups.stream().filter(group -> group.needsWholeLook(nowMillis)).forEach(group -> group.electWriter(nowMillis));
        state.shards.values().stream()
                .filter(shard -> shard.home == null)
                .sorted(Comparator.comparing(shard -> shard.missing))
                .forEach(shard -> HomeGroups.house(shard, groups));
        state.shards.values().forEach(shard -> shard.demand.update(shard, nowMillis));
        SearchOnlyNodes.seat(state.nodes.values(), groups);
        crampedShards.round(nowMillis);
        GroupWeights weights = new GroupWeights(groups);
        HomeGroups.balance(groups, weights);
        balancer.round(weights, nowMillis);
        feedSpread.round(nowMillis);
        fullDisks.round(state.nodes.values(), nowMillis);
    }

    /** While all of them are being drained they keep their seats, since only a shard with a group gets a primary. */
    private List<NodeState> nodesToSeat(boolean placed) {
        Map<Boolean, List<NodeState>> byDraining = state.nodes.values().stream()
                .filter(node -> !node.searchOnly && (placed || node.alive))
                .collect(Collectors.partitioningBy(node -> node.draining));
        List<NodeState> staying = byDraining.getOrDefault(false, List.of());
        List<NodeState> draining = byDraining.getOrDefault(true, List.of());
        if (staying.isEmpty()) return draining;
        for (NodeState node : draining) {
            if (node.group != null) node.group.unseat(node);
        }
        return staying;
    }

    /** Some causes of drift send no event, such as a disk that has room again. So the groups are looked at in turn. */
    private void sweep(long nowMillis) {
        Group group = nowMillis < sweepAtMillis ? null : state.groups.after(lastSweptGroup);
        if (group == null) return;
        sweepAtMillis = nowMillis + SHORTEST_SWEEP_MILLIS / state.groups.all().size();
        lastSweptGroup = group.id;
        group.sweep(nowMillis);
    }

    private void advance(long nowMillis) {
        Set<Group> waiting = new HashSet<>();
        Set<ShardState> evenSo = new HashSet<>();
        for (Group group : state.groups.all()) {
            if (group.needsWholeLook(nowMillis)) group.members.forEach(draft::touch);
            Collection<ShardState> replanned = group.replan(state.nodes.values(), nowMillis);
            state.unsettled.addAll(replanned);
            if (group.takeTurnForSteps(nowMillis)) continue;
            waiting.add(group);
            evenSo.addAll(replanned);
        }
        Set<NodeState> changed = new LinkedHashSet<>();
        state.unsettled.removeIf(shard ->
                (!waiting.contains(shard.home) || evenSo.contains(shard)) && advance(shard, changed, nowMillis));
        if (!changed.isEmpty()) state.changes++;
        changed.forEach(node -> shares.review(node, nowMillis));
    }

    /** Returns whether the shard has settled. If its assignment has changed, its nodes are added to those. */
    private boolean advance(ShardState shard, Set<NodeState> changed, long nowMillis) {

        PrimarySteps.advance(shard, nowMillis);

        copySteps.advance(shard, state.nodes.values(), nowMillis);
        if (draft.update(shard)) changed.addAll(shard.copies());
        return shard.isIn(PrimaryState.ACTIVE)
                && shard.primary != null
                && shard.isMeantToLead(shard.primary)
                && shard.replicas.size() + 1 == shard.goal().size()
                && shard.loading.stream().noneMatch(node -> node.alive)
                && shard.goal().stream().allMatch(node -> node.alive ? node.serves(shard) : node.holds(shard));
    }

    private boolean releaseLeavers(long nowMillis) {
        List<NodeState> done = leaving.stream()
                .filter(node -> node.assigned.stream().noneMatch(shard -> stillNeeds(shard, node, nowMillis)))
                .toList();
        done.forEach(node -> onGone(node.name, nowMillis));
        return !done.isEmpty();
    }

    private static boolean stillNeeds(ShardState shard, NodeState node, long nowMillis) {
        boolean hasTaker = !shard.goal().isEmpty() && shard.goal().getFirst().isPresent();
        return node.equals(shard.releasing)
                || (node.equals(shard.primary) && hasTaker && !PrimarySteps.isSlowToTakeOver(shard, nowMillis));
    }
}
