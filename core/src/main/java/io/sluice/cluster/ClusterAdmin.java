package io.sluice.cluster;

import io.sluice.id.ShardId;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;

/** What an operator can ask of the cluster, through any node. No call blocks. */
public interface ClusterAdmin {
    /** Asks every live node for its status now. It needs no controller. */
    CompletableFuture<ClusterStatus> status();

    /**
     * Starts to move the copy on one node to another, and completes once no change of controller can lose that. A primary may
     * move to one of its replicas, which swaps their roles. A move that makes no sense fails with a 400.
     */
    CompletableFuture<Void> move(ShardId shard, String from, String to);

    /** Starts or stops emptying a node, and completes as a move does. */
    CompletableFuture<Void> drain(String node, boolean draining);

    /** The layout as this node knows it, and the status of each node that answered. */
    record ClusterStatus(Layout layout, SortedMap<String, NodeStatus> nodes) {}
}
