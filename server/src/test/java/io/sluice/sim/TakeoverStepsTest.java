package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.Layout;
import io.sluice.id.ShardId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every request takes equally long here, so the wait of a write counts the requests that it needs one after another. */
final class TakeoverStepsTest {
    private static final long REQUEST_MILLIS = 400;
    private static final ShardId SHARD = new ShardId("items", 0);

    private final World world = new World(1);
    private final SimBucket bucket = new SimBucket();
    private final SimNetwork network = new SimNetwork(world);
    private final List<SimNode> nodes = new ArrayList<>();
    private final Promises promises = new Promises(world, bucket, nodes, List.of(SHARD));
    private final Clients clients = new Clients(world, nodes, promises, 0);
    private final SimNode writer = start("writer");
    private final SimNode heir = start("heir");
    private final SimNode third = start("third");
    private long layouts;

    @BeforeEach
    void leaveAWriteInTheLog() {
        bucket.observe(promises);
        world.afterEachStep(promises::checkSearches);
        order(writer, 0, false);
        world.runFor(10_000);
        requireAcknowledged(writeOn(writer));
    }

    /** The owner record, the head and the race; the head's seal and the log; its seal; the claim; a pack; a head. */
    @Test
    void aFailoverTakesSixRequests() {
        writer.fibers().kill();
        assertThat(requestsUntilHeirAcknowledges(false)).isEqualTo(6);
    }

    /** A pack and a head, the claim, and again a pack and a head. */
    @Test
    void aMoveTakesFive() {
        assertThat(requestsUntilHeirAcknowledges(true)).isEqualTo(5);
    }

    @Test
    void nothingIsAnsweredBeforeTheFirstCheckpointAndItsSuccessorNeedsNoneOfIt() {
        writer.fibers().kill();
        heir.storeFaults().unwritable = key -> key.contains("/pack");
        order(heir, 1, false);
        CompletableFuture<Void> write = writeOn(heir);
        CompletableFuture<BitSet> get = heir.run().primaries.get(SHARD).read();
        world.runFor(5_000);
        assertThat(promises.history(SHARD).logged.cardinality()).isEqualTo(2);
        assertThat(write).isNotDone();
        assertThat(get).isNotDone();

        order(third, 2, false);
        requireAcknowledged(writeOn(third));
        heir.storeFaults().unwritable = _ -> false;
        world.runFor(35_000);
        assertThat(write).isCompletedExceptionally();
        assertThat(get).isCompletedExceptionally();
        assertThat(promises.history(SHARD).latest().operations.stream()).containsExactly(0, 2);
    }

    private long requestsUntilHeirAcknowledges(boolean handOver) {
        long began = world.now();
        order(heir, 1, handOver);
        requireAcknowledged(writeOn(heir));
        return (world.now() - began) / REQUEST_MILLIS;
    }

    private CompletableFuture<Void> writeOn(SimNode node) {
        var primaries = node.run().primaries;
        assertThat(world.runUntil(
                        () -> primaries.containsKey(SHARD)
                                && primaries.get(SHARD).takesWrites(),
                        30_000))
                .isTrue();
        return clients.write(SHARD, primaries.get(SHARD));
    }

    private void requireAcknowledged(CompletableFuture<Void> write) {
        world.runUntil(write::isDone, 30_000);
        assertThat(write).isCompleted();
    }

    private SimNode start(String name) {
        var settings = new SimNode.Settings(-1, 60_000, 1 << 20, 1 << 20, 1 << 20);
        var node = new SimNode(world, name, settings, bucket, network, promises, _ -> false);
        node.storeFaults().fixedMillis = REQUEST_MILLIS;
        node.run().context.bucket().testConditionsBy(() -> node.fibers().sleep(REQUEST_MILLIS));
        nodes.add(node);
        return node;
    }

    private void order(SimNode primary, long replacesTerm, boolean handOver) {
        List<String> replicas = nodes.stream()
                .filter(node -> !node.equals(primary))
                .map(SimNode::name)
                .toList();
        SimNode.layOut(
                nodes,
                ++layouts,
                List.of(SHARD),
                new Layout.Assignment(primary.name(), replacesTerm, handOver, replicas, List.of()));
    }
}
