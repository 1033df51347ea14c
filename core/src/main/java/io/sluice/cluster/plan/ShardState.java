package io.sluice.cluster.plan;

import io.sluice.cluster.Layout;
import io.sluice.cluster.Layout.Pin;
import io.sluice.cluster.NodeStatus.CopyStatus;
import io.sluice.cluster.NodeStatus.PrimaryState;
import io.sluice.cluster.NodeStatus.PrimaryStatus;
import io.sluice.id.ShardId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the {@link Planner} knows about one shard. Its methods keep each node's lists of shards in step. */
final class ShardState {
    private static final long SHUN_MILLIS = 120_000;

    final ShardId id;
    int wantedReplicas;
    long sizeBytes;

    /** What a node's reserve is reckoned by. It is the whole size if the copies do not tell it. */
    long largestFileBytes;

    /** Whether a copy has told its size. */
    boolean weighed;

    /** While it does, nobody can tell whether a node has room for it; see {@link UnknownSizes}. */
    boolean awaitsSize;

    /** Whether a restart of the whole cluster found it on no disk, though it found others of its index. */
    boolean missing;

    long highestTerm;
    final ShardDemand demand = new ShardDemand();

    /** Nodes of other groups that are to hold replicas beyond the wanted ones, because it is hot. */
    final List<NodeState> loans = new ArrayList<>();

    /** The member that is to have its primary while a feed lasts; see {@link FeedSpread}. */
    @Nullable
    NodeState feedsOn;

    /** What its group's writer took of that feed alone. */
    long spreadFromBytesPerSecond;

    /** The shards whose files it started with. */
    List<ShardState> lenders = List.of();

    @Nullable
    Group home;

    Pin pin = Pin.NONE;
    Layout.Order order = Layout.Order.NONE;
    /** A successor would not know of an order that the roll lacks, and would move the primary back. */
    boolean awaitsStoredOrder;

    private List<NodeState> goal = List.of();
    private final Map<NodeState, Long> shunnedUntilMillis = new HashMap<>();

    @Nullable
    NodeState primary;

    long replacesTerm;
    boolean handOver;
    long orderedAtMillis;
    /** How many troubled nodes have been relieved of its takeover since it was last active. */
    int abandonedTakeovers;
    /** No order is given before this, after a failure with nobody else to turn to. */
    long retryAtMillis = Long.MIN_VALUE;
    /** The old primary, until the new one is active after a hand-over. */
    @Nullable
    NodeState releasing;

    /** Since when a hand-over has had a node that serves, and has waited only for a moment at which it would be brief. */
    @Nullable
    Long handOverDueAtMillis;

    final List<NodeState> replicas = new ArrayList<>();
    final Set<NodeState> loading = new HashSet<>();
    final Map<NodeState, CopyHealth> ailing = new HashMap<>();

    ShardState(ShardId id, int wantedReplicas) {
        this.id = id;
        this.wantedReplicas = wantedReplicas;
    }

    void weigh(CopyStatus copy) {
        sizeBytes = copy.sizeBytes();
        largestFileBytes = copy.largestFileBytes() == 0 ? sizeBytes : Math.min(sizeBytes, copy.largestFileBytes());
        weighed = true;
    }

    /** The primary's node comes first. */
    List<NodeState> goal() {
        return goal;
    }

    void setGoal(List<NodeState> nodes) {
        if (nodes.equals(goal)) return;
        goal.forEach(node -> node.unintend(this));
        goal = List.copyOf(nodes);
        goal.forEach(node -> node.intend(this));
    }

    /** What each replica would bear with so many more of them. */
    double searchCoresPerReplica(int more) {
        return demand.searchCores / Math.max(1, wantedReplicas + loans.size() + searchers() + more);
    }

    /** How many of its goal's nodes are search-only. */
    int searchers() {
        return Group.count(goal, node -> node.searchOnly);
    }

    /** Whether it is new, and that node has most of its files already. */
    boolean startsBeside(NodeState node) {
        return !weighed && !lenders.isEmpty() && lenders.stream().anyMatch(node::holds);
    }

    boolean isMeantToLead(NodeState node) {
        return !goal.isEmpty() && goal.getFirst().equals(node);
    }

    List<NodeState> copies() {
        List<NodeState> copies = new ArrayList<>(replicas);
        if (primary != null) copies.addFirst(primary);
        return copies;
    }

    /** After a restart of the whole cluster it is not, though an operator's move may have given it a goal. */
    boolean isPlaced() {
        return primary != null || !replicas.isEmpty();
    }

    /** Keeps the goal as the operator's. */
    void noteOrder() {
        order = new Layout.Order(names(goal.stream()), pin);
    }

    /** The nodes that have a copy or are meant to. */
    List<NodeState> involved() {
        return Stream.concat(goal.stream(), copies().stream()).distinct().toList();
    }

    /** The old primary stays, as a replica. */
    void setPrimary(@Nullable NodeState node) {
        if (Objects.equals(node, primary)) return;
        if (primary != null) addReplica(primary);
        primary = node;
        if (node == null) return;
        replicas.remove(node);
        loading.remove(node);
        node.assigned.add(this);
    }

    void addReplica(NodeState node) {
        if (!node.keepsUpWith(this)) loading.add(node);
        replicas.add(node);
        node.assigned.add(this);
    }

    void dropCopy(NodeState node) {
        if (node.equals(primary)) primary = null;
        replicas.remove(node);
        loading.remove(node);
        ailing.remove(node);
        node.assigned.remove(this);
    }

    void moveHome(@Nullable Group group) {
        if (home != null) home.remove(this);
        home = group;
        if (group != null) group.add(this);
    }

    @Nullable
    PrimaryStatus statusOn(@Nullable NodeState node) {
        return node == null ? null : node.primaries.get(id);
    }

    boolean isIn(PrimaryState state) {
        PrimaryStatus status = statusOn(primary);
        return status != null && status.state() == state;
    }

    /** For a while, the node is this shard's last choice. */
    void shun(NodeState node, long nowMillis) {
        shunnedUntilMillis.put(node, nowMillis + SHUN_MILLIS);
        if (home != null) home.touch(this);
    }

    boolean shuns(NodeState node) {
        return shunnedUntilMillis.containsKey(node);
    }

    /** Also a full node that it is leaving, which a new controller can tell from the layout and the node's status alone. */
    boolean avoids(NodeState node) {
        return shuns(node) || (!goal.isEmpty() && node.isDownToReserve() && !node.intended.contains(this));
    }

    void forgiveBy(long nowMillis) {
        shunnedUntilMillis.values().removeIf(until -> until <= nowMillis);
    }

    Layout.Assignment toAssignment() {
        return new Layout.Assignment(
                primary == null ? null : primary.name,
                replacesTerm,
                handOver,
                names(replicas.stream()),
                names(replicas.stream().filter(loading::contains)),
                new Layout.Goal(
                        home == null ? 0 : home.id,
                        wantedReplicas,
                        names(goal.stream()),
                        pin,
                        order,
                        feedsOn != null && isMeantToLead(feedsOn) ? spreadFromBytesPerSecond : 0));
    }

    private static List<String> names(Stream<NodeState> nodes) {
        return nodes.map(node -> node.name).toList();
    }
}
