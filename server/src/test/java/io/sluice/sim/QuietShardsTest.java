package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.Layout;
import io.sluice.format.Keys;
import io.sluice.id.ShardId;
import io.sluice.load.Passes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Many small shards take a write each, one after another, and then go quiet. */
final class QuietShardsTest {
    private static final long GRACE_MILLIS = 10_000;
    private static final List<ShardId> SHARDS =
            IntStream.range(0, 60).mapToObj(i -> new ShardId("shop" + i, 0)).toList();

    private final World world = new World(1);
    private final SimBucket bucket = new SimBucket();
    private final SimNetwork network = new SimNetwork(world);
    private final List<SimNode> nodes = new ArrayList<>();
    private final Promises promises = new Promises(world, bucket, nodes, SHARDS);
    private final Clients clients = new Clients(world, nodes, promises, 0);
    private final SimNode writer = start("writer");
    private final SimNode replica = start("replica");
    private final List<String> puts = new ArrayList<>();

    @BeforeEach
    void writeToEach() {
        bucket.addEmptyCatalog();
        bucket.observe(promises);
        SimNode.layOut(
                nodes, 1, SHARDS, new Layout.Assignment(writer.name(), 0, false, List.of(replica.name()), List.of()));
        world.runFor(10_000);
        for (ShardId shard : SHARDS) {
            var _ = write(shard);
            world.runFor(200);
        }
        world.runFor(3_000);
        writer.storeFaults().unwritable = key -> !puts.add(key);
    }

    @Test
    void eachLeavesItsPackWithOneRequestAndTheyShareHeads() {
        world.runFor(3 * GRACE_MILLIS);

        for (ShardId shard : SHARDS) {
            assertThat(Objects.requireNonNull(writer.run().replication.published(shard))
                            .files())
                    .isNotEmpty()
                    .noneMatch(file -> Keys.isPack(file.key()));
            assertThat(puts)
                    .filteredOn(key -> key.startsWith(Keys.shard(shard)))
                    .hasSize(1);
        }
        assertThat(puts).filteredOn(key -> key.startsWith(Keys.WRITERS)).hasSizeLessThan(SHARDS.size() / 3);
    }

    @Test
    void aWriteDoesNotWaitForTheSharedHead() {
        ShardId shard = SHARDS.getFirst();
        world.runUntil(() -> puts.stream().anyMatch(key -> key.startsWith(Keys.shard(shard))), 3 * GRACE_MILLIS);
        world.runFor(200);
        long before = appliedSeqNo(shard);
        var _ = write(shard);

        assertThat(world.runUntil(() -> appliedSeqNo(shard) > before, 1_300)).isTrue();
    }

    private long appliedSeqNo(ShardId shard) {
        return Objects.requireNonNull(replica.run().replication.copy(shard)).appliedSeqNo();
    }

    private CompletableFuture<Void> write(ShardId shard) {
        return clients.write(shard, writer.run().primaries.get(shard));
    }

    private SimNode start(String name) {
        var settings = new SimNode.Settings(1_000, GRACE_MILLIS, 1 << 20, 1 << 20, 1 << 20, new Passes(10));
        nodes.add(new SimNode(world, name, settings, bucket, network, promises, _ -> false));
        return nodes.getLast();
    }
}
