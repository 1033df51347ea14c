package io.sluice.sim.scale;

import io.sluice.id.ShardId;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Where a simulated cluster's copies are. */
interface Placed {
    /** The listener runs when a copy of the shard serves a new checkpoint. */
    void onServe(Consumer<ShardId> listener);

    /** The shard's primary, if it takes writes. */
    @Nullable
    SizedPrimary primaryOf(ShardId shard);

    /** The replicas that searches are sent to. */
    List<SizedStorage> healthyReplicas(ShardId shard);
}
