package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.Layout;
import io.sluice.cluster.NodeStatus;
import io.sluice.format.Keys;
import io.sluice.id.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One shard's large flush cannot be stored, and its records hold back the start of a log that it shares. */
final class StuckUploadTest {
    private static final ShardId SOUND = new ShardId("sound", 0);
    private static final ShardId STUCK = new ShardId("stuck", 0);
    private static final long PACK_BYTES = 64;
    private static final long LOG_BYTES = 400L * ModelPrimary.RECORD_BYTES;

    private final World world = new World(1);
    private final SimBucket bucket = new SimBucket();
    private final List<SimNode> nodes = new ArrayList<>();
    private final Promises promises = new Promises(world, bucket, nodes, List.of(SOUND, STUCK));
    private final Clients clients = new Clients(world, nodes, promises, 0);
    private final SimNode node = new SimNode(
            world,
            "writer",
            new SimNode.Settings(1_000, 2_000, PACK_BYTES, 1 << 20, LOG_BYTES),
            bucket,
            new SimNetwork(world),
            promises,
            _ -> false);

    @BeforeEach
    void startBothPrimaries() {
        nodes.add(node);
        bucket.observe(promises);
        order(0);
        world.runFor(3_000);
        node.storeFaults().unwritable = StuckUploadTest::isFlush;
    }

    @Test
    void theOtherShardsGoOnAndItsWritesAreKept() {
        write(STUCK, 100);
        for (int i = 0; i < 60; i++) write(SOUND, 10);
        assertThat(promises.history(SOUND).ownerTerm).isEqualTo(1);

        node.storeFaults().unwritable = _ -> false;
        order(1);
        world.runFor(10_000);
        assertThat(promises.history(STUCK).latest().operations.cardinality()).isEqualTo(100);
    }

    @Test
    void itKeepsItsTermWhileEveryWriteFails() {
        write(STUCK, 120);
        write(SOUND, 100);
        node.storeFaults().unwritable = _ -> true;
        world.runFor(30_000);
        assertThat(node.primaries()).anyMatch(NodeStatus.PrimaryStatus::refusesWrites);
        node.storeFaults().unwritable = _ -> false;
        world.runFor(5_000);
        write(STUCK, 1);
        assertThat(promises.history(STUCK).ownerTerm).isEqualTo(1);
    }

    @Test
    void anUploadThatGetsNoAnswerHoldsThemUpNoLongerThanOneThatFails() {
        node.storeFaults().unanswered = StuckUploadTest::isFlush;
        fillTheLog();
        world.runFor(6_000);
        write(SOUND, 10);

        node.storeFaults().unanswered = _ -> false;
        order(1);
        world.runFor(10_000);
        assertThat(promises.history(STUCK).latest().operations.cardinality()).isEqualTo(150);
    }

    @Test
    void anUploadThatIsOnlySlowIsLeftToFinish() {
        node.storeFaults().trickled = StuckUploadTest::isFlush;
        fillTheLog();
        assertKeepsItsTerm();
    }

    @Test
    void aTryThatWasLostInAnOutageIsNotHeldAgainstIt() {
        node.storeFaults().unanswered = StuckUploadTest::isFlush;
        fillTheLog();
        node.storeFaults().unwritable = _ -> true;
        world.runFor(15_000);
        node.storeFaults().unwritable = _ -> false;
        node.storeFaults().unanswered = _ -> false;
        assertKeepsItsTerm();
    }

    private void fillTheLog() {
        node.storeFaults().unwritable = _ -> false;
        write(STUCK, 150);
        write(SOUND, 125);
        assertThat(IntStream.range(0, 150)
                        .mapToObj(_ -> clients.write(SOUND, node.run().primaries.get(SOUND))))
                .anyMatch(CompletableFuture::isCompletedExceptionally);
    }

    private void assertKeepsItsTerm() {
        world.runFor(70_000);
        write(STUCK, 1);
        assertThat(promises.history(STUCK).ownerTerm).isEqualTo(1);
    }

    private static boolean isFlush(String key) {
        return key.startsWith(Keys.SHARDS + "stuck") && !key.equals(Keys.owner(STUCK));
    }

    private void write(ShardId shard, int count) {
        List<CompletableFuture<Void>> writes = new ArrayList<>();
        for (int i = 0; i < count; i++)
            writes.add(clients.write(shard, node.run().primaries.get(shard)));
        world.runFor(1_000);
        assertThat(writes).allSatisfy(write -> assertThat(write).isCompleted());
    }

    private void order(long replacesTerm) {
        var assignment = new Layout.Assignment(node.name(), replacesTerm, false, List.of(), List.of());
        var members = new TreeMap<>(Map.of(node.name(), new Layout.Member(node.name(), "", "", "", true, false)));
        var layout = new Layout(
                1, replacesTerm + 1, "", members, new TreeMap<>(Map.of(SOUND, assignment, STUCK, assignment)));
        node.run().fibers.deliver(0, () -> node.run().view.accept(layout));
    }
}
