package io.sluice.node;

import com.sun.management.OperatingSystemMXBean;
import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.cluster.NodeStatus.CopyStatus;
import io.sluice.load.NodeLoad;
import io.sluice.runtime.Clock;
import io.sluice.warmup.SlowStart;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the {@link SlowStart} how this node is doing, each time that its status is made. */
final class Warmth {
    private static final Logger LOG = LoggerFactory.getLogger(Warmth.class);

    private final OperatingSystemMXBean system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    private final Clock clock;
    private final ClusterView cluster;
    private final SlowStart slowStart;

    Warmth(Clock clock, ClusterView cluster, SlowStart slowStart) {
        this.clock = clock;
        this.cluster = cluster;
        this.slowStart = slowStart;
    }

    int given(List<CopyStatus> copies) {
        int before = slowStart.warmth();
        if (before == NodeLoad.WARM) return before;
        long keepingUp = copies.stream().filter(CopyStatus::keepsUp).count();
        slowStart.observe(
                keepingUp == 0
                        ? SlowStart.Copies.BEHIND
                        : keepingUp < copies.size() ? SlowStart.Copies.SOME_KEEP_UP : SlowStart.Copies.ALL_KEEP_UP,
                copies.stream().anyMatch(this::isStarted),
                system.getProcessCpuTime() / 1_000_000,
                clock.millis());
        if (slowStart.warmth() > before) LOG.info("asks for {}% of its searches", slowStart.warmth());
        return slowStart.warmth();
    }

    private boolean isStarted(CopyStatus copy) {
        Layout.Assignment placed = cluster.layout().shards().get(copy.shard());
        return placed != null
                && placed.copies().contains(cluster.localNode())
                && !placed.loading().contains(cluster.localNode());
    }
}
