package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.Layout;
import io.sluice.id.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A client that waits for each acknowledgment gets one for each beat of the log, unless its slots leave early. */
final class EarlySlotsTest {
    private static final ShardId SHARD = new ShardId("items", 0);

    /** Under this limit, any slot is large enough to leave early. */
    private static final long TINY_LOG_BYTES = 700;

    @Test
    void aBusyShardDoesNotWaitForTheBeat() {
        assertThat(meanWaitMillis(true, 400, TINY_LOG_BYTES)).isLessThan(60);
    }

    @Test
    void aQuietShardAShortShareOrASmallSlotCostsNoMoreRequests() {
        assertThat(meanWaitMillis(false, 400, TINY_LOG_BYTES)).isGreaterThan(90);
        assertThat(meanWaitMillis(true, 25, TINY_LOG_BYTES)).isGreaterThan(90);
        assertThat(meanWaitMillis(true, 400, 1 << 20)).isGreaterThan(90);
    }

    /** Of the writes that found the shard busy, or of the others. */
    private static double meanWaitMillis(boolean busy, double share, long logBytes) {
        World world = new World(1);
        SimBucket bucket = new SimBucket();
        List<SimNode> nodes = new ArrayList<>();
        Promises promises = new Promises(world, bucket, nodes, List.of(SHARD));
        bucket.observe(promises);
        var settings = new SimNode.Settings(250, 2_000, 1 << 20, 1 << 20, logBytes);
        SimNode node = new SimNode(world, "only", settings, bucket, new SimNetwork(world), promises, _ -> false);
        nodes.add(node);
        node.setRequestShare(share);
        node.run().fibers.deliver(0, () -> node.run().view.accept(layoutOf(node.name())));
        world.runFor(3_000);

        Clients clients = new Clients(world, nodes, promises, 0);
        ModelPrimary primary = Objects.requireNonNull(node.run().primaries.get(SHARD));
        LongSummaryStatistics waits = new LongSummaryStatistics();
        for (int i = 0; i < 600; i++) {
            boolean counts = primary.isBusy() == busy;
            long sentAt = world.now();
            CompletableFuture<Void> write = clients.write(SHARD, primary);
            world.runUntil(write::isDone, 2_000);
            assertThat(write).isCompleted();
            if (counts) waits.accept(world.now() - sentAt);
        }
        return waits.getAverage();
    }

    private static Layout layoutOf(String node) {
        var goal = new Layout.Goal(1, 1, List.of(node), Layout.Pin.NONE);
        var assignment = new Layout.Assignment(node, 0, false, List.of(), List.of(), goal);
        var members = new TreeMap<>(Map.of(node, new Layout.Member(node, "", "", "", true, false)));
        return new Layout(1, 1, "", members, new TreeMap<>(Map.of(SHARD, assignment)));
    }
}
