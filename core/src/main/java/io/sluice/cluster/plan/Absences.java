package io.sluice.cluster.plan;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Decides when an absent node is given up. Many absent at once are an outage, such as a zone's, which is waited out for much
 * longer: the nodes are likely to return with their disks, and rebuilding their copies would reshuffle the whole cluster
 * just when it is short of machines.
 */
final class Absences {
    /** Nodes that were lost together are replaced together, in one regrouping. */
    private static final long LOST_TOGETHER_MILLIS = 1_000;

    private static final int OUTAGE_MIN_NODES = 3;
    private static final double OUTAGE_SHARE = 0.2;
    private static final int OUTAGE_PATIENCE = 10;

    private final long replaceAfterMillis;
    /** The longest absent first. */
    private final LinkedHashMap<NodeState, Long> sinceMillis = new LinkedHashMap<>();

    /** The last nodes to return from an outage get the usual time from its end. */
    private long stragglersUntilMillis = Long.MIN_VALUE;

    Absences(Duration replaceAfter) {
        this.replaceAfterMillis = replaceAfter.toMillis();
    }

    void onGone(NodeState node, long nowMillis) {
        sinceMillis.put(node, nowMillis);
    }

    void onReturn(NodeState node) {
        sinceMillis.remove(node);
    }

    /** Returns the nodes whose time is up, and forgets them. */
    List<NodeState> giveUp(Collection<NodeState> everyNode, long nowMillis) {
        int withCopies = Group.count(sinceMillis.keySet(), node -> !node.assigned.isEmpty() && !node.searchOnly);
        boolean outage = withCopies >= OUTAGE_MIN_NODES
                && withCopies >= OUTAGE_SHARE * Group.count(everyNode, node -> !node.searchOnly);
        if (outage) stragglersUntilMillis = nowMillis + replaceAfterMillis;
        else if (nowMillis < stragglersUntilMillis) return List.of();
        long deadline = nowMillis - replaceAfterMillis * (outage ? OUTAGE_PATIENCE : 1);
        if (sinceMillis.isEmpty() || sinceMillis.firstEntry().getValue() > deadline) return List.of();
        List<NodeState> lost = new ArrayList<>();
        while (!sinceMillis.isEmpty() && sinceMillis.firstEntry().getValue() <= deadline + LOST_TOGETHER_MILLIS)
            lost.add(sinceMillis.pollFirstEntry().getKey());
        return lost;
    }
}
