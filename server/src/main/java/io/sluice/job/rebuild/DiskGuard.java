package io.sluice.job.rebuild;

import io.sluice.cluster.NodeStatus;
import io.sluice.indices.health.ClusterHealth;
import io.sluice.indices.health.WantedCopy;
import io.sluice.job.JobRecord;
import io.sluice.write.message.FeedState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one look at the disks allows a rebuild. Copies show on a disk only seconds after they were sent, so it slows down before it must stop.
 *
 * @param shortage why it must wait
 * @param sharePerSecond how much of the whole source it may copy
 */
record DiskGuard(@Nullable String shortage, double sharePerSecond) {
    static final DiskGuard ROOMY = new DiskGuard(null, Double.POSITIVE_INFINITY);

    /** What refreshes and logs may need before the next look at the disks. */
    private static final long SPARE_BYTES = 2L << 30;

    /** From sending a copy until the runner sees the room that it takes, with slack for a mapping that stores more. */
    private static final int LAG_SECONDS = 10;

    /** The health is that of both indices. A node must keep a fifth of its disk, or if that is less, room to merge its largest copy of the target. */
    static DiskGuard of(ClusterHealth health, String source) {
        double sourceBytes = health.copies()
                .filter(copy -> copy.primary() && copy.index().name().equals(source))
                .mapToLong(WantedCopy::sizeBytes)
                .sum();
        Map<String, Double> bytesOnceFilled = new HashMap<>();
        double share = ROOMY.sharePerSecond;
        for (WantedCopy copy : health.copies().toList()) {
            String name = copy.node();
            NodeStatus node = name == null ? null : health.nodes().get(name);
            if (name == null || node == null || copy.index().name().equals(source)) continue;
            long kept = Math.min(node.totalDiskBytes() / 5, SPARE_BYTES + copy.sizeBytes());
            if (node.freeDiskBytes() < kept)
                return new DiskGuard(
                        "the disk of [" + name
                                + "] is nearly full. Free some, add nodes, or give the target fewer replicas",
                        0);
            double bytes =
                    bytesOnceFilled.merge(name, sourceBytes / copy.index().shards(), Double::sum);
            share = Math.min(share, sharePerSecond(node.freeDiskBytes(), kept, bytes));
        }
        return new DiskGuard(null, share);
    }

    /** It aims a little beyond the limit, so that it gets there and says why it waits. */
    static double sharePerSecond(long freeBytes, long keptBytes, double bytesOnceFilled) {
        return (freeBytes - 0.9 * keptBytes + 1) / LAG_SECONDS / bytesOnceFilled;
    }

    /** Documents a second, given the operator's wish. */
    double rate(double wished, List<FeedState> feeds) {
        if (shortage != null) return 0;
        if (sharePerSecond >= 1) return wished;
        double safe = sharePerSecond
                * feeds.stream()
                        .mapToLong(feed -> feed.done() + feed.left() + 1)
                        .sum();
        // A feed counts its documents only with its first copies, and may get just a tenth of an even share.
        if (feeds.contains(FeedState.START)) safe = Math.max(safe, 10.0 * feeds.size());
        return wished == JobRecord.Wishes.UNLIMITED ? safe : Math.min(wished, safe);
    }
}
