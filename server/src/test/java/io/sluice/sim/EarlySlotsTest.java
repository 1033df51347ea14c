package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.Layout;
import io.sluice.id.ShardId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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

    @Test
    void clientsThatWaitForEachAnswerDoNotWaitForTheBeat() {
        for (int clients : List.of(1, 2, 16)) {
            assertThat(new Rig(400, 1 << 20, 10).writesPerSecond(clients, 5_000))
                    .isGreaterThan(20.0 * clients);
            assertThat(new Rig(25, 1 << 20, 10).writesPerSecond(clients, 5_000)).isLessThan(10.5 * clients);
        }
    }

    /** This allowance starts with 540 slots. */
    @Test
    void theBeatReturnsOnceTheAllowanceIsSpent() {
        Rig rig = new Rig(400, 1 << 20, 0.05);
        assertThat(rig.writesPerSecond(1, 15_000)).isGreaterThan(20);
        rig.writesPerSecond(1, 15_000);
        assertThat(rig.writesPerSecond(1, 15_000)).isLessThan(10.2);
    }

    @Test
    void writesThatComeRegardlessKeepToTheBeat() {
        for (int perSecond : List.of(5, 17, 50)) {
            assertThat(new Rig(400, 1 << 20, 10).slotsPerSecond(perSecond)).isLessThan(10.5);
        }
    }

    /** Its slots would reach the log's limit long before the refresh. */
    @Test
    void aQuickClientOfAnIndexThatNeverRefreshesIsNotHeldBack() {
        Rig rig = new Rig(100_000, 1 << 20, 10);
        rig.node.setRefreshMillis(-1);
        rig.node.storeFaults().fixedMillis = 2;
        assertThat(rig.writesPerSecond(1, 12_000)).isGreaterThan(220);
    }

    /** Of the writes that found the shard busy, or of the others. No slot leaves early but for a load. */
    private static double meanWaitMillis(boolean busy, double share, long logBytes) {
        Rig rig = new Rig(share, logBytes, 0);
        LongSummaryStatistics waits = new LongSummaryStatistics();
        for (int i = 0; i < 600; i++) {
            boolean counts = rig.primary.isBusy() == busy;
            long sentAt = rig.world.now();
            CompletableFuture<Void> write = rig.write();
            rig.world.runUntil(write::isDone, 2_000);
            assertThat(write).isCompleted();
            if (counts) waits.accept(rig.world.now() - sentAt);
        }
        return waits.getAverage();
    }

    private static final class Rig {
        final World world = new World(1);
        final SimNode node;
        final ModelPrimary primary;
        private final Clients clients;
        private long written;

        Rig(double share, long logBytes, double allowance) {
            SimBucket bucket = new SimBucket();
            List<SimNode> nodes = new ArrayList<>();
            Promises promises = new Promises(world, bucket, nodes, List.of(SHARD));
            bucket.observe(promises);
            var settings = new SimNode.Settings(250, 2_000, 1 << 20, 1 << 20, logBytes);
            node = new SimNode(world, "only", settings, bucket, new SimNetwork(world), promises, _ -> false);
            nodes.add(node);
            node.setRequestShare(share);
            node.run().context.bucket().allowLog(allowance);
            node.run().fibers.deliver(0, () -> node.run().view.accept(layoutOf(node.name())));
            world.runFor(3_000);

            clients = new Clients(world, nodes, promises, 0);
            primary = Objects.requireNonNull(node.run().primaries.get(SHARD));
        }

        CompletableFuture<Void> write() {
            return clients.write(SHARD, primary);
        }

        double writesPerSecond(int count, long millis) {
            long before = written;
            for (int i = 0; i < count; i++) writeUntil(world.now() + millis);
            world.runFor(millis + 1_000);
            return (double) (written - before) * 1_000 / (double) millis;
        }

        private void writeUntil(long end) {
            if (world.now() >= end) return;
            var _ = write().thenRun(() -> {
                written++;
                world.after(world.random().nextLong(3), () -> writeUntil(end));
            });
        }

        /** The writes of a slot are acknowledged at one instant. */
        double slotsPerSecond(int writesPerSecond) {
            Set<Long> instants = new HashSet<>();
            for (int i = 0; i < 30 * writesPerSecond; i++)
                world.after(world.random().nextLong(30_000), () -> write().thenRun(() -> instants.add(world.now())));
            world.runFor(31_000);
            return instants.size() / 30.0;
        }
    }

    private static Layout layoutOf(String node) {
        var goal = new Layout.Goal(1, 1, List.of(node), Layout.Pin.NONE);
        var assignment = new Layout.Assignment(node, 0, false, List.of(), List.of(), goal);
        var members = new TreeMap<>(Map.of(node, new Layout.Member(node, "", "", "", true, false)));
        return new Layout(1, 1, "", members, new TreeMap<>(Map.of(SHARD, assignment)));
    }
}
