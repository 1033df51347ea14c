package io.sluice.cluster.plan;

import io.sluice.cluster.NodeStatus.PrimaryState;
import io.sluice.transport.FailureTimers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the nodes that answer the controller but cannot do a writer's work: their disk hangs, they cannot reach the store while
 * others can, or other nodes cannot reach them.
 */
final class UnfitWriters {
    private static final Logger LOG = LoggerFactory.getLogger(UnfitWriters.class);
    private static final long STORE_CUT_MILLIS = 3_000;
    private static final long STORE_SLOW_MILLIS = 500;
    private static final long STORE_DOUBT_MILLIS = STORE_CUT_MILLIS / 2;
    /** After an outage, nodes get back to the store at different moments. The first do not yet count against the last. */
    private static final long STORE_RECOVERY_MILLIS = 2_000;

    /** A store that has kept one node in so many waiting, and then answered it, is slow. One zone's fault seldom heals as it spreads. */
    private static final int SLOW_FOR_ONE_NODE_IN = 50;

    private static final int SLOW_FOR_FEWEST_NODES = 3;

    private static final long STORE_PENALTY_MILLIS = 5_000;
    /** A node that gives up a takeover stops reading, and looks well. */
    private static final long TAKEOVER_PENALTY_MILLIS = 60_000;
    /** Long, because nobody calls a node that has lost its primaries, so the complaints stop while the fault lasts. */
    private static final long PEER_PENALTY_MILLIS = 30_000;
    /** Complaints about a node outlive its return by this much. */
    private static final long COMPLAINT_LAG_MILLIS = FailureTimers.COMPLAINT_LAG;

    private final Set<NodeState> cutFromStore = new LinkedHashSet<>();
    private final Set<NodeState> hung = new LinkedHashSet<>();
    private final Map<NodeState, Long> storeSlowAtMillis = new HashMap<>();
    private final Map<NodeState, Long> storeDoubtedAtMillis = new HashMap<>();
    private final Map<NodeState, List<NodeState>> complaints = new LinkedHashMap<>();
    private final Map<NodeState, Long> returnedAtMillis = new HashMap<>();
    private final Map<NodeState, Long> troubledUntilMillis = new LinkedHashMap<>();

    void onStatus(NodeState node, long nowMillis) {
        long failingMillis = node.status.storeFailingMillis();
        if (failingMillis >= STORE_SLOW_MILLIS) storeSlowAtMillis.put(node, nowMillis);
        if (failingMillis >= STORE_DOUBT_MILLIS) storeDoubtedAtMillis.put(node, nowMillis);
        if (failingMillis >= STORE_CUT_MILLIS) cutFromStore.add(node);
        else cutFromStore.remove(node);
        if (node.status.diskHangs()) hung.add(node);
        else hung.remove(node);
        // Its downloads can fill a small machine, which then reaches nobody, so its return is not over.
        if (nowMillis < node.coldUntilMillis && node.isBehind()) returnedAtMillis.put(node, nowMillis);
    }

    void onComplaints(NodeState node, List<NodeState> unreachable) {
        if (unreachable.isEmpty()) complaints.remove(node);
        else complaints.put(node, unreachable);
    }

    void onReturn(NodeState node, long nowMillis) {
        returnedAtMillis.put(node, nowMillis);
    }

    void forget(NodeState node) {
        cutFromStore.remove(node);
        hung.remove(node);
        storeSlowAtMillis.remove(node);
        storeDoubtedAtMillis.remove(node);
        complaints.remove(node);
        returnedAtMillis.remove(node);
        troubledUntilMillis.remove(node);
        node.troubled = false;
    }

    /** Sets {@link NodeState#troubled}, and returns the nodes for which it changed. */
    List<NodeState> judge(Collection<NodeState> everyNode, long nowMillis) {
        if (!cutFromStore.isEmpty() && othersReachStore(everyNode, nowMillis) && !isSlowPair(everyNode, nowMillis)) {
            long patience = isSlowForMany(everyNode, nowMillis) ? FailureTimers.PAIR_PATIENCE : STORE_CUT_MILLIS;
            for (NodeState node : cutFromStore) {
                if (node.troubled || node.status.storeFailingMillis() >= patience)
                    troubledUntilMillis.merge(node, nowMillis + storePenaltyMillis(node), Math::max);
            }
        }
        hung.forEach(node -> troubledUntilMillis.merge(node, nowMillis + STORE_PENALTY_MILLIS, Math::max));
        blamedByPeers(nowMillis)
                .forEach(node -> troubledUntilMillis.merge(node, nowMillis + PEER_PENALTY_MILLIS, Math::max));
        List<NodeState> changed = new ArrayList<>();
        troubledUntilMillis.forEach((node, until) -> {
            boolean troubled = until > nowMillis;
            if (troubled != node.troubled) changed.add(node);
            if (troubled && !node.troubled)
                LOG.warn(
                        "node [{}] is cut off from {}",
                        node.name,
                        hung.contains(node) ? "its disk" : cutFromStore.contains(node) ? "the store" : "other nodes");
            node.troubled = troubled;
        });
        troubledUntilMillis.values().removeIf(until -> until <= nowMillis);
        return changed;
    }

    private static long storePenaltyMillis(NodeState node) {
        boolean takingOver =
                node.status.primaries().stream().anyMatch(primary -> primary.state() == PrimaryState.TAKING_OVER);
        return takingOver ? TAKEOVER_PENALTY_MILLIS : STORE_PENALTY_MILLIS;
    }

    /**
     * Two starved nodes each wait seconds for the store's answers, in turn. A good moment of the only witness then proves nothing, and a
     * failover adds to the work of both.
     */
    private boolean isSlowPair(Collection<NodeState> everyNode, long nowMillis) {
        return everyNode.size() == 2
                && everyNode.stream().allMatch(node -> {
                    Long slowAt = storeSlowAtMillis.get(node);
                    return slowAt != null
                            && nowMillis - slowAt < FailureTimers.PAIR_MEMORY
                            && node.status.storeFailingMillis() < FailureTimers.PAIR_PATIENCE;
                });
    }

    /** Among many nodes, some always have a good moment. A successor would wait as long, and its takeover adds to the store's work. */
    private boolean isSlowForMany(Collection<NodeState> everyNode, long nowMillis) {
        long answeredLate = storeDoubtedAtMillis.entrySet().stream()
                .filter(doubted -> nowMillis - doubted.getValue() < FailureTimers.PAIR_PATIENCE
                        && doubted.getKey().status.storeFailingMillis() < STORE_DOUBT_MILLIS)
                .count();
        return answeredLate >= Math.max(SLOW_FOR_FEWEST_NODES, everyNode.size() / SLOW_FOR_ONE_NODE_IN);
    }

    /** Only a node with copies is sure to be trying. */
    private boolean othersReachStore(Collection<NodeState> everyNode, long nowMillis) {
        List<NodeState> others = everyNode.stream()
                .filter(node -> node.alive && !cutFromStore.contains(node))
                .toList();
        List<NodeState> trying =
                others.stream().filter(node -> !node.assigned.isEmpty()).toList();
        boolean alone = cutFromStore.size() == 1 && trying.isEmpty();
        return (alone ? others : trying).stream().anyMatch(node -> {
            Long doubtedAt = storeDoubtedAtMillis.get(node);
            return node.status.storeFailingMillis() < STORE_SLOW_MILLIS
                    && (doubtedAt == null || nowMillis - doubtedAt >= STORE_RECOVERY_MILLIS);
        });
    }

    /** A broken link has two ends. The one to blame has several broken links, and more than each node at their other ends. */
    private List<NodeState> blamedByPeers(long nowMillis) {
        Map<NodeState, Set<NodeState>> broken = new LinkedHashMap<>();
        complaints.forEach((from, targets) -> targets.stream()
                .filter(to -> hasSettled(from, nowMillis) && hasSettled(to, nowMillis))
                .forEach(to -> {
                    broken.computeIfAbsent(from, _ -> new HashSet<>()).add(to);
                    broken.computeIfAbsent(to, _ -> new HashSet<>()).add(from);
                }));
        return broken.entrySet().stream()
                .filter(links -> links.getValue().stream()
                        .allMatch(other -> broken.getOrDefault(other, Set.of()).size()
                                < links.getValue().size()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private boolean hasSettled(NodeState node, long nowMillis) {
        Long returnedAt = returnedAtMillis.get(node);
        return node.alive && (returnedAt == null || nowMillis - returnedAt >= COMPLAINT_LAG_MILLIS);
    }
}
