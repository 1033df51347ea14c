package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.Layout;
import io.sluice.format.Keys;
import io.sluice.id.ShardId;
import io.sluice.replication.takeover.Retirement;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An index is deleted just after a node has claimed its shard. The node's other primaries must not notice. */
final class DeletionDuringTakeoverTest {
    private static final ShardId KEPT = new ShardId("kept", 0);
    private static final ShardId DOOMED = new ShardId("doomed", 0);

    private final World world = new World(1);
    private final SimBucket bucket = new SimBucket();
    private final SimNetwork network = new SimNetwork(world);
    private final List<SimNode> nodes = new ArrayList<>();
    private final Promises promises = new Promises(world, bucket, nodes, List.of(KEPT, DOOMED));
    private final SortedMap<ShardId, Layout.Assignment> assignments = new TreeMap<>();
    private final SimNode claimant = start("claimant");
    private final SimNode other = start("other");
    private long layouts;
    private boolean deleted;

    @BeforeEach
    void judgeTheBucket() {
        bucket.observe(promises);
    }

    @Test
    void beforeTheShardHasEverPublished() {
        assign(KEPT, claimant, 0);
        deleteOnceClaimed(1);
    }

    @Test
    void whileItsBegunMarkCannotBeStored() {
        claimant.storeFaults().unwritable = Keys.begun(DOOMED)::equals;
        assign(KEPT, claimant, 0);
        deleteOnceClaimed(1);
    }

    @Test
    void whileTheShardLoadsAfterAMove() {
        assign(KEPT, claimant, 0);
        assign(DOOMED, other, 0);
        world.runFor(3_000);
        deleteOnceClaimed(2);
    }

    private void deleteOnceClaimed(long term) {
        world.runFor(3_000);
        ModelPrimary kept = claimant.run().primaries.get(KEPT);
        assign(DOOMED, claimant, term - 1);
        assertThat(world.runUntil(() -> promises.history(DOOMED).ownerTerm == term, 10_000))
                .isTrue();

        deleted = true;
        SimNode.Run asked = other.run();
        CompletableFuture<Void> retired = asked.fibers.run(
                () -> new Retirement(asked.fibers, asked.context.bucket(), asked.replication::witnessedSlots)
                        .retire(List.of(DOOMED)));
        world.runFor(500);
        assignments.remove(DOOMED);
        sendLayout();
        assertThat(world.runUntil(retired::isDone, 5_000))
                .as("the deletion ends without waiting to seal")
                .isTrue();
        world.runFor(30_000);

        assertThat(retired).isCompleted();
        assertThat(promises.history(DOOMED).retired).isTrue();
        assertThat(claimant.run().replication.usesFolder(DOOMED)).isFalse();
        CompletableFuture<Void> write = new Clients(world, nodes, promises, 0).write(KEPT, kept);
        world.runFor(1_000);
        assertThat(write).isCompleted();
    }

    private SimNode start(String name) {
        var settings = new SimNode.Settings(1_000, 5_000, 1 << 20, 1 << 20, 1 << 20);
        var node =
                new SimNode(world, name, settings, bucket, network, promises, shard -> deleted && shard.equals(DOOMED));
        nodes.add(node);
        return node;
    }

    private void assign(ShardId shard, SimNode primary, long replacesTerm) {
        assignments.put(shard, new Layout.Assignment(primary.name(), replacesTerm, true, List.of(), List.of()));
        sendLayout();
    }

    private void sendLayout() {
        SortedMap<String, Layout.Member> members = new TreeMap<>();
        nodes.forEach(node -> members.put(node.name(), new Layout.Member(node.name(), "", "", "", true, false)));
        Layout layout = new Layout(1, ++layouts, "", members, new TreeMap<>(assignments));
        nodes.forEach(node -> node.run().fibers.deliver(0, () -> node.run().view.accept(layout)));
    }
}
