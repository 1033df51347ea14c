package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.Layout;
import io.sluice.id.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A shard that rarely refreshes publishes sooner what it has promised, or what would hold up a move. */
final class EarlyRefreshTest {
    private static final ShardId SHARD = new ShardId("items", 0);

    private final World world = new World(1);
    private final SimBucket bucket = new SimBucket();
    private final SimNetwork network = new SimNetwork(world);
    private final List<SimNode> nodes = new ArrayList<>();
    private final Promises promises = new Promises(world, bucket, nodes, List.of(SHARD));
    private final Clients clients = new Clients(world, nodes, promises, 0);
    private final SimNode first = start("first");
    private final SimNode second = start("second");
    private long layouts;

    @BeforeEach
    void startThePrimary() {
        bucket.observe(promises);
        aimAt(first, second);
        world.runFor(3_000);
    }

    @Test
    void raisingTheIntervalDelaysAndRefusesNoWrite() {
        write();
        first.setRefreshMillis(-1);
        world.runFor(6_000);
        assertThat(published()).isEqualTo(1);
        for (int i = 0; i < 40; i++) {
            write();
            world.runFor(1_000);
            if (i == 20) assertThat(published()).isEqualTo(1);
        }
    }

    @Test
    void aPrimaryThatIsToMovePublishesFirstAndSaysWhenItHas() {
        first.setRefreshMillis(-1);
        write();
        world.runFor(2_000);
        assertThat(published()).isZero();
        assertThat(hasBacklog()).isTrue();
        aimAt(second, first);
        assertThat(world.runUntil(() -> !hasBacklog(), 2_000)).isTrue();
        assertThat(published()).isEqualTo(1);
    }

    private boolean hasBacklog() {
        return first.primaries().getFirst().backlog();
    }

    private int published() {
        return promises.history(SHARD).latest().operations.cardinality();
    }

    private void write() {
        CompletableFuture<Void> write =
                clients.write(SHARD, first.run().primaries.get(SHARD));
        world.runUntil(write::isDone, 2_000);
        assertThat(write).isCompleted();
    }

    private SimNode start(String name) {
        var settings = new SimNode.Settings(5_000, 2_000, 1 << 20, 1 << 20, 1 << 20);
        nodes.add(new SimNode(world, name, settings, bucket, network, promises, _ -> false));
        return nodes.getLast();
    }

    /** The primary stays on the first node, whatever the goal. */
    private void aimAt(SimNode primary, SimNode replica) {
        var goal = new Layout.Goal(1, 1, List.of(primary.name(), replica.name()), Layout.Pin.NONE);
        var assignment = new Layout.Assignment(first.name(), 0, false, List.of(second.name()), List.of(), goal);
        var members = new TreeMap<String, Layout.Member>();
        nodes.forEach(node -> members.put(node.name(), new Layout.Member(node.name(), "", "", "", true, false)));
        Layout layout = new Layout(1, ++layouts, "", members, new TreeMap<>(Map.of(SHARD, assignment)));
        nodes.forEach(node -> node.run().fibers.deliver(0, () -> node.run().view.accept(layout)));
    }
}
