package io.sluice.membership;

import io.sluice.cluster.NodeStatus;
import io.sluice.id.ShardId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** What membership needs from the rest of its node. No call may block. */
public interface MemberHost {
    NodeStatus status();

    /** Completes once {@link #shards} is as new as this call. */
    CompletableFuture<?> refreshCatalog();

    /** Rises with each change of {@link #shards}. */
    long catalogVersion();

    /** Every shard that should exist, in a fixed order, with its number of replicas. */
    Map<ShardId, Integer> shards();

    /** By uuid, the indices among whose files each restored, cloned or rewound one started. */
    default Map<String, List<String>> lenders() {
        return Map.of();
    }

    /** The store requests a second that this node may use. */
    void onShare(double requestsPerSecond);

    /** This node is about to be {@linkplain Leases#isLiveMember vouched for} after a break, and may have missed changes of the catalog. */
    void onReturn();

    /** The cluster's feature level has risen. */
    void onLevel(int level);

    /** This process can never be a member, and should end. */
    void onExpelled(String reason);
}
