package io.sluice.cluster;

import io.sluice.id.ShardId;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;

/** What an operator can ask of the cluster, through any node. No call blocks. */
public interface ClusterAdmin {
    /** Asks every live node for its status now. It needs no controller. */
    default CompletableFuture<ClusterStatus> status() {
        return status(List.of());
    }

    /** The same, where a node may leave out the shards of other indices than those with these uuids, unless there are none. */
    CompletableFuture<ClusterStatus> status(List<String> indices);

    /**
     * Starts to move copies from one node to another, and completes once no change of controller can lose that. A primary may
     * move to one of its replicas, which swaps their roles. If one makes no sense it fails with a 400, and none starts.
     */
    CompletableFuture<Void> move(List<Move> moves, Origin origin);

    /** Starts or stops emptying a node, and completes as a move does. */
    CompletableFuture<Void> drain(String node, boolean draining, Origin origin);

    CompletableFuture<FeatureLevels> featureLevels();

    /** It cannot be undone. It fails with a 400 if a member, present or absent, lacks that level. */
    CompletableFuture<Void> raiseFeatureLevel(int level, Origin origin);

    /** The cluster's level, and by node the highest that its release has. */
    record FeatureLevels(int level, SortedMap<String, Integer> highest) {}

    /** The request that gave an order. Once nobody waits for it, the order fails with a 503 rather than undo a later one. */
    interface Origin {
        /** Whether its client certainly still waits. */
        boolean isAwaited();
    }

    record Move(ShardId shard, String from, String to) {}

    /** The layout as this node knows it, and the status of each node that answered. */
    record ClusterStatus(Layout layout, SortedMap<String, NodeStatus> nodes) {}
}
