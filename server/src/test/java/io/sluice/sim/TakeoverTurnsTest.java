package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.binary.AtFeatureLevel;
import io.sluice.cluster.Layout;
import io.sluice.cluster.NodeStatus;
import io.sluice.format.Keys;
import io.sluice.id.ShardId;
import io.sluice.load.Passes;
import io.sluice.shard.Freshness;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A writer of many shards is killed, and their takeovers last longer than a copy's proof does. */
final class TakeoverTurnsTest {
    private static final List<ShardId> SHARDS =
            IntStream.range(0, 300).mapToObj(i -> new ShardId("wide", i)).toList();

    private final World world = new World(1);
    private final SimBucket bucket = new SimBucket();
    private final SimNetwork network = new SimNetwork(world);
    private final List<SimNode> nodes = new ArrayList<>();
    private final Promises promises = new Promises(world, bucket, nodes, SHARDS);
    private final SimNode writer = start("writer");
    private final SimNode heir = start("heir");
    private final SimNode replica = start("replica");
    private long layouts;

    @BeforeEach
    void startTheShards() {
        bucket.observe(promises);
        order(writer, 0);
        assertThat(world.runUntil(() -> active(writer).size() == SHARDS.size(), 120_000))
                .isTrue();
        world.runFor(10_000);
        writer.run().fibers.kill();
    }

    @Test
    @AtFeatureLevel(3)
    void theShardThatARequestWaitsForGoesFirst() {
        order(heir, 1);
        world.runFor(1_000);
        heir.fibers().start(() -> heir.run().replication.hastenTakeover(SHARDS.getLast()));
        world.runFor(1_000);
        assertThat(active(heir)).contains(SHARDS.getLast()).hasSizeLessThan(SHARDS.size() / 4);
    }

    @Test
    @AtFeatureLevel(3)
    void copiesServeThroughoutWithoutReadingAnOwnerRecordEach() {
        List<String> read = ownerRequestsOf(replica);
        long began = heir.fibers().millis();
        order(heir, 1);
        while (active(heir).size() < SHARDS.size()) {
            world.runFor(500);
            assertThat(replica.run().replication.copies())
                    .hasSameSizeAs(SHARDS)
                    .allMatch(NodeStatus.CopyStatus::serving);
            assertThat(heir.fibers().millis() - began).isLessThan(120_000);
        }
        assertThat(heir.fibers().millis() - began).isGreaterThan(Freshness.LIMIT_MILLIS);
        assertThat(read.size()).isLessThan(SHARDS.size() / 4);
    }

    @Test
    @AtFeatureLevel(3)
    void aRestartFindsItsOrdersVoidWithoutReadingAnOwnerRecordEach() {
        heir.run().fibers.kill();
        heir.knowShardsAtStart();
        heir.restartOnItsDisk();
        List<String> read = ownerRequestsOf(heir);
        order(heir, 0);
        world.runFor(5_000);
        assertThat(heir.primaries())
                .hasSameSizeAs(SHARDS)
                .allMatch(primary -> primary.state() == NodeStatus.PrimaryState.ORDER_VOID && primary.term() == 1);
        assertThat(read.size()).isLessThan(10);
    }

    private static List<String> ownerRequestsOf(SimNode node) {
        Set<String> owners = SHARDS.stream().map(Keys::owner).collect(Collectors.toSet());
        List<String> keys = new ArrayList<>();
        node.storeFaults().refused = key -> {
            if (owners.contains(key)) keys.add(key);
            return false;
        };
        return keys;
    }

    private static List<ShardId> active(SimNode node) {
        return node.primaries().stream()
                .filter(primary -> primary.state() == NodeStatus.PrimaryState.ACTIVE)
                .map(NodeStatus.PrimaryStatus::shard)
                .toList();
    }

    private SimNode start(String name) {
        var settings = new SimNode.Settings(1_000, 60_000, 1 << 20, 1 << 20, 1 << 20, new Passes(60));
        var node = new SimNode(world, name, settings, bucket, network, promises, _ -> false);
        nodes.add(node);
        return node;
    }

    private void order(SimNode primary, long replacesTerm) {
        List<String> replicas = Stream.of(heir, replica)
                .filter(node -> !node.equals(primary))
                .map(SimNode::name)
                .toList();
        SimNode.layOut(
                nodes,
                ++layouts,
                SHARDS,
                new Layout.Assignment(primary.name(), replacesTerm, false, replicas, List.of()));
    }
}
