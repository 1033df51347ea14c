package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.Layout;
import io.sluice.format.Keys;
import io.sluice.id.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The work that a node does when many shards come or go at once. */
final class WideIndexTest {
    private static final List<ShardId> SHARDS =
            IntStream.range(0, 300).mapToObj(i -> new ShardId("wide", i)).toList();

    private final World world = new World(1);
    private final SimBucket bucket = new SimBucket();
    private final SimNetwork network = new SimNetwork(world);
    private final List<SimNode> nodes = new ArrayList<>();
    private final Promises promises = new Promises(world, bucket, nodes, SHARDS);
    private final SimNode writer = start("writer");
    private final SimNode replica = start("replica");
    private long layouts;
    private int walksOfTheLayout;

    @BeforeEach
    void judgeTheBucket() {
        bucket.observe(promises);
    }

    @Test
    void copiesThatWaitForTheirFirstOwnersTakeTurnsToAsk() {
        Set<String> owners = SHARDS.stream().map(Keys::owner).collect(Collectors.toSet());
        List<String> read = new ArrayList<>();
        replica.storeFaults().refused = key -> {
            if (owners.contains(key)) read.add(key);
            return false;
        };
        send(replica, SHARDS);
        world.runFor(10_000);
        assertThat(read.size()).isBetween(SHARDS.size(), 2 * SHARDS.size());
    }

    @Test
    void theyAllFindTheirOwnersSoonWithoutHints() {
        network.cut(writer.name(), replica.name(), 60_000);
        send(replica, SHARDS);
        world.runFor(3_000);
        send(writer, SHARDS);
        world.runFor(5_000);
        assertThat(replica.run().replication.copies())
                .hasSameSizeAs(SHARDS)
                .allMatch(copy -> copy.applied().term() == 1);
    }

    @Test
    void rolesThatEndTogetherDoNotEachWalkTheLayout() {
        send(writer, SHARDS);
        world.runFor(5_000);
        walksOfTheLayout = 0;
        send(writer, SHARDS.subList(0, 1));
        world.runFor(30_000);
        assertThat(SHARDS).filteredOn(writer.run().replication::usesFolder).containsExactly(SHARDS.getFirst());
        assertThat(walksOfTheLayout).isBetween(1, 10);
    }

    private SimNode start(String name) {
        var settings = new SimNode.Settings(1_000, 5_000, 1 << 20, 1 << 20, 1 << 20);
        var node = new SimNode(world, name, settings, bucket, network, promises, _ -> false);
        nodes.add(node);
        return node;
    }

    private void send(SimNode to, List<ShardId> shards) {
        SortedMap<String, Layout.Member> members = new TreeMap<>();
        nodes.forEach(node -> members.put(node.name(), new Layout.Member(node.name(), "", "", "", true, false)));
        SortedMap<ShardId, Layout.Assignment> assignments = new TreeMap<>() {
            @Override
            public void forEach(BiConsumer<? super ShardId, ? super Layout.Assignment> action) {
                walksOfTheLayout++;
                super.forEach(action);
            }

            @Override
            public Set<Map.Entry<ShardId, Layout.Assignment>> entrySet() {
                walksOfTheLayout++;
                return super.entrySet();
            }
        };
        for (ShardId shard : shards)
            assignments.put(shard, new Layout.Assignment(writer.name(), 0, false, List.of(replica.name()), List.of()));
        Layout layout = new Layout(1, ++layouts, "", members, assignments);
        to.run().fibers.deliver(0, () -> to.run().view.accept(layout));
    }
}
