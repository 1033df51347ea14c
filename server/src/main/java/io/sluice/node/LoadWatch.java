package io.sluice.node;

import com.sun.management.OperatingSystemMXBean;
import io.sluice.cluster.Layout;
import io.sluice.cluster.NodeStatus.CopyStatus;
import io.sluice.cluster.NodeStatus.PrimaryState;
import io.sluice.cluster.NodeStatus.PrimaryStatus;
import io.sluice.id.ShardId;
import io.sluice.index.writer.MergeLanes;
import io.sluice.load.Duties;
import io.sluice.load.Duty;
import io.sluice.load.IndexingTotals;
import io.sluice.load.LoadMeter;
import io.sluice.load.NodeLoad;
import io.sluice.membership.ClusterMember;
import io.sluice.replication.Replication;
import io.sluice.replication.follow.Copy;
import io.sluice.runtime.Clock;
import io.sluice.write.primary.Primaries;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Tells the {@link LoadMeter} what this node is doing besides searching, each time that its status is made. For one fiber. */
final class LoadWatch {
    /** A writer that searches for this much of its processors' time is doing a lost replica's work. */
    private static final double STANDING_IN_SHARE = 0.2;

    private final Clock clock;
    private final ClusterMember cluster;
    private final Replication replication;
    private final WarmthReporter warmth;
    private final LoadMeter meter;
    private final Primaries writes;
    private final MergeLanes merges;
    private final Duties duties = new Duties();
    private final LostReplicas lostReplicas = new LostReplicas();
    private final WithheldTime withheld = WithheldTime.ofThisMachine();

    LoadWatch(
            Clock clock,
            ClusterMember cluster,
            Replication replication,
            WarmthReporter warmth,
            LoadMeter meter,
            Primaries writes,
            MergeLanes merges) {
        this.clock = clock;
        this.cluster = cluster;
        this.replication = replication;
        this.warmth = warmth;
        this.meter = meter;
        this.writes = writes;
        this.merges = merges;
    }

    NodeLoad given(List<CopyStatus> copies, List<PrimaryStatus> primaries) {
        boolean takingOver = primaries.stream().anyMatch(it -> it.state() == PrimaryState.TAKING_OVER);
        long now = clock.millis();
        if (cluster.isController() && !cluster.layout().controller().equals(cluster.localNode()))
            duties.onCampaigning(now);
        duties.onPrimaries(!primaries.isEmpty(), takingOver, writes.delayMillis(), now);
        duties.onSpread(!primaries.isEmpty() && copies.stream().anyMatch(this::isSpread));
        List<ShardId> cold = warmth.coldAmong(copies);
        boolean shorthanded = primaries.stream().anyMatch(this::isShorthanded);
        meter.setDuty(warmth.isOnlyWarmingUp(copies) ? Duty.WARMING_UP : duties.duty(shorthanded, now));
        boolean standsIn = lostReplicas.review(
                cluster.layout(), primaries.stream().map(PrimaryStatus::shard).toList());
        merges.setSearchesFirst(standsIn && meter.searchShare() >= STANDING_IN_SHARE);
        meter.setWithheldShare(withheld.share(now));
        Map<ShardId, Long> seqNos = new HashMap<>();
        for (CopyStatus status : copies) {
            Copy copy = replication.copy(status.shard());
            if (copy != null && status.serving()) seqNos.put(status.shard(), copy.appliedSeqNo());
        }
        return meter.report(warmth.isWarm(), cold, seqNos, this::indexing);
    }

    private IndexingTotals indexing() {
        return new IndexingTotals(
                writes.indexedBytes(),
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime());
    }

    private boolean isSpread(CopyStatus copy) {
        Layout.Assignment placed = cluster.layout().shards().get(copy.shard());
        return placed != null && placed.goal().spreadFromBytesPerSecond() > 0;
    }

    private boolean isShorthanded(PrimaryStatus primary) {
        Layout layout = cluster.layout();
        Layout.Assignment placed = layout.shards().get(primary.shard());
        return placed != null && layout.isShorthanded(placed);
    }
}
