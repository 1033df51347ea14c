package io.sluice.node;

import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.cluster.NodeStatus.CopyStatus;
import io.sluice.id.ShardId;
import io.sluice.runtime.Clock;
import io.sluice.warmup.SlowStart;
import io.sluice.warmup.SlowStart.OwnCopy;
import io.sluice.warmup.SlowStart.Service;
import java.util.List;

/** Tells the {@link SlowStart} how this node's copies stand, each time that its status is made. */
final class WarmthReporter {
    private final Clock clock;
    private final ClusterView cluster;
    private final SlowStart slowStart;

    WarmthReporter(Clock clock, ClusterView cluster, SlowStart slowStart) {
        this.clock = clock;
        this.cluster = cluster;
        this.slowStart = slowStart;
    }

    boolean isWarm() {
        return slowStart.isWarm();
    }

    /** Whether the process is cold, and the layout gives none of its copies any searches yet. */
    boolean isOnlyWarmingUp(List<CopyStatus> copies) {
        return !isWarm() && !copies.isEmpty() && copies.stream().allMatch(copy -> serviceOf(copy) == Service.WAITING);
    }

    List<ShardId> coldAmong(List<CopyStatus> copies) {
        return List.copyOf(slowStart.observe(
                copies.stream()
                        .map(copy -> new OwnCopy(
                                copy.shard(),
                                copy.keepsUp() || copy.keepsUpInPart(),
                                serviceOf(copy),
                                copy.sizeBytes()))
                        .toList(),
                clock.millis()));
    }

    private Service serviceOf(CopyStatus copy) {
        String self = cluster.localNode();
        Layout.Assignment placed = cluster.layout().shards().get(copy.shard());
        if (placed == null) return Service.WAITING;
        if (self.equals(placed.primary())) return Service.PRIMARY;
        return placed.copies().contains(self) && !placed.loading().contains(self) ? Service.REPLICA : Service.WAITING;
    }
}
