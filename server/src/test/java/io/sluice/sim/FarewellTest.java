package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.Layout;
import io.sluice.id.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Refreshes after a replica's node has stopped as planned. Every step is checked for a copy that serves without a refreshed write. */
final class FarewellTest {
    private static final ShardId SHARD = new ShardId("items", 0);

    private final World world = new World(1);
    private final SimBucket bucket = new SimBucket();
    private final SimNetwork network = new SimNetwork(world);
    private final List<SimNode> nodes = new ArrayList<>();
    private final Promises promises = new Promises(world, bucket, nodes, List.of(SHARD));
    private final Clients clients = new Clients(world, nodes, promises, 1);
    private final SimNode writer = start("writer");
    private final SimNode replica = start("replica");
    private long layouts;

    @BeforeEach
    void startServing() {
        bucket.observe(promises);
        world.afterEachStep(promises::checkSearches);
        announce(true);
        world.runFor(3_000);
        assertThat(millisToRefresh()).isLessThan(3_000);
        announce(false);
        world.runFor(1_000);
    }

    @Test
    void nobodyWaitsForIt() {
        stopReplica(3_000);
        assertThat(millisToRefresh()).isLessThan(3_000);
    }

    static IntStream momentsOfAFarewell() {
        return IntStream.of(0, 1, 2, 3, 5, 10, 20, 40, 80, 160, 3_000);
    }

    @ParameterizedTest
    @MethodSource("momentsOfAFarewell")
    void itsNextProcessMissesNoRefreshThoughItCannotReachTheWriter(int killedAfterMillis) {
        stopReplica(killedAfterMillis);
        restartCutOff();
        announce(false);
        millisToRefresh();
    }

    @Test
    void itsNextProcessIsWaitedForIfItBeginsBeforeAHeadHasDroppedIt() {
        writer.storeFaults().cutOffUntil = world.now() + 5_000;
        stopReplica(3_000);
        restartCutOff();
        announce(false);
        awaitProof();
        assertThat(millisToRefresh()).isGreaterThan(9_000);
    }

    @Test
    void itsNextProcessIsWaitedForOnceAHeadListsItAgain() {
        stopReplica(3_000);
        restartCutOff();
        announce(true);
        awaitProof();
        announce(false);
        assertThat(millisToRefresh()).isGreaterThan(9_000);
    }

    private void stopReplica(long patienceMillis) {
        SimNode.Run run = replica.run();
        CompletableFuture<Void> left = run.fibers.run(run.replication::leave);
        world.runUntil(left::isDone, patienceMillis);
        run.fibers.kill();
    }

    private void restartCutOff() {
        network.cut(writer.name(), replica.name(), 60_000);
        network.cut(replica.name(), writer.name(), 60_000);
        replica.restart();
    }

    private void awaitProof() {
        assertThat(world.runUntil(
                        () -> replica.run().replication.copies().stream().anyMatch(copy -> copy.serving()), 10_000))
                .isTrue();
    }

    private long millisToRefresh() {
        ShardHistory history = promises.history(SHARD);
        long before = history.visibleSeqNo;
        long start = world.now();
        var _ = clients.write(SHARD, writer.run().primaries.get(SHARD));
        assertThat(world.runUntil(() -> history.visibleSeqNo > before, 20_000)).isTrue();
        return world.now() - start;
    }

    private SimNode start(String name) {
        var settings = new SimNode.Settings(250, 2_000, 1 << 20, 1 << 20, 1 << 20);
        nodes.add(new SimNode(world, name, settings, bucket, network, promises, _ -> false));
        return nodes.getLast();
    }

    private void announce(boolean replicaAlive) {
        var assignment = new Layout.Assignment(writer.name(), 0, false, List.of(replica.name()), List.of());
        var members = new TreeMap<>(Map.of(
                writer.name(), new Layout.Member(writer.name(), "", "", "", true, false),
                replica.name(), new Layout.Member(replica.name(), "", "", "", replicaAlive, false)));
        Layout layout = new Layout(1, ++layouts, "", members, new TreeMap<>(Map.of(SHARD, assignment)));
        nodes.forEach(node -> node.run().fibers.deliver(0, () -> node.run().view.accept(layout)));
    }
}
