package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.Layout;
import io.sluice.format.Head;
import io.sluice.id.ShardId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The store loses the last slot of a log, together with more than the writer's node. A node's zone is its name's letter. */
final class WitnessesTest {
    private static final ShardId SHARD = new ShardId("items", 0);

    private final World world = new World(1);
    private final SimBucket bucket = new SimBucket();
    private final SimNetwork network = new SimNetwork(world);
    private final List<SimNode> nodes = new ArrayList<>();
    private final Promises promises = new Promises(world, bucket, nodes, List.of(SHARD));
    private final Clients clients = new Clients(world, nodes, promises, 0);
    private final SortedMap<String, Layout.Member> members = new TreeMap<>();
    private long layouts;

    @Test
    void theLossIsKnownWithoutTheWritersZone() {
        SimNode writer = start("a1");
        List<SimNode> zone = List.of(writer, start("a2"), start("a3"));
        start("b1");
        SimNode successor = start("b2");
        String slot = writeAndLose(writer);
        zone.forEach(this::kill);
        assertNoticed(slot, successor);
    }

    @Test
    void theLossIsKnownAmongNodesOfOtherNames() {
        SimNode writer = start("a1");
        start("a9");
        String slot = writeAndLose(writer);
        writer.run().fibers.kill();
        members.remove(writer.name());
        for (int i = 2; i < 8; i++) start("a" + i);
        assertNoticed(slot, start("a8"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBlankWitnessDoesNotHideASlowOne(boolean onlyAStandInKnows) {
        SimNode writer = start("a1");
        List<SimNode> slow = List.of(start("a3"), start("a4"));
        if (onlyAStandInKnows) countOut(slow.getFirst());
        String slot = writeAndLose(writer);
        kill(writer);
        for (SimNode witness : slow) {
            witness.run().fibers.pause(2_000, false);
            countOut(witness);
        }
        assertNoticed(slot, start("a2"));
    }

    /** The controller may not have counted the witness out yet. */
    @ParameterizedTest
    @CsvSource({"a2, false", "a2, true", "a1, true"})
    void aWitnessThatRestartsInTimeIsHeard(String returning, boolean countedOut) {
        SimNode writer = start("a1");
        List<SimNode> crashed = List.of(writer, start("a2"), start("a3"));
        SimNode successor = start("a4");
        String slot = writeAndLose(writer);
        for (SimNode node : crashed) {
            node.run().fibers.kill();
            if (countedOut || node.equals(writer)) countOut(node);
            Runnable listen = network.refuseCalls(successor.name(), node.name());
            if (node.name().equals(returning))
                world.after(7_000, () -> {
                    node.restartOnItsDisk();
                    listen.run();
                });
        }
        assign(successor, 1);
        world.runFor(6_000);

        assertThat(successor.run().replication.damagedShards().get(SHARD)).contains(slot + " is damaged");
    }

    @Test
    void aRestartOfEveryNodeHoldsUpNoTakeover() {
        SimNode writer = start("a1");
        SimNode successor = start("a2");
        start("a3");
        bucket.observe(promises);
        assign(writer, 0);
        write(writer, 1_000);
        for (SimNode node : nodes) {
            node.run().fibers.kill();
            node.restartOnItsDisk();
        }
        assign(successor, 1);

        assertThat(successor.run().primaries).containsKey(SHARD);
    }

    @Test
    void theLastNodeWritesNoHeadForEachSlotAndTrustsAWitnessThatReturns() {
        SimNode writer = start("a1");
        SimNode other = start("a2");
        writer.setRefreshMillis(-1);
        bucket.observe(promises);
        assign(writer, 0);
        kill(other);
        assign(writer, 0);
        write(writer, 1_000);
        long heads = head().counter();
        for (int i = 0; i < 5; i++) write(writer, 300);
        assertThat(head().counter()).isEqualTo(heads);

        other.restartOnItsDisk();
        members.put("a2", new Layout.Member("a2", "a", "", "", true, false));
        assign(writer, 0);
        kill(writer);
        assign(other, 1);
        assertThat(other.run().primaries).containsKey(SHARD);
    }

    @Test
    void aSilentWitnessCostsOneHeadAndIsTrustedAgainOnceItHasCaughtUp() {
        SimNode writer = start("a1");
        SimNode silent = start("a2");
        start("a3");
        bucket.observe(promises);
        writer.setRefreshMillis(-1);
        assign(writer, 0);
        long heads = head().counter();
        write(writer, 300);
        assertThat(head().counter()).isEqualTo(heads);

        silent.run().fibers.pause(2_000, false);
        for (int i = 0; i < 5; i++) write(writer, 300);
        assertThat(head().counter()).isEqualTo(heads + 1);
        assertThat(head().testimony().reliable()).containsExactly("a3");

        world.runFor(1_000);
        write(writer, 300);
        assertThat(world.runUntil(() -> head().testimony() == null, 60_000)).isTrue();
    }

    @Test
    void theHeadStandsInWhileNoWitnessAnswers() {
        SimNode writer = start("a1");
        List<SimNode> others = List.of(start("a2"), start("a3"));
        bucket.observe(promises);
        writer.setRefreshMillis(-1);
        assign(writer, 0);
        others.forEach(other -> network.cut(writer.name(), other.name(), 60_000));
        write(writer, 1_000);
        String slot = writeAndLose(writer);
        kill(writer);
        assertNoticed(slot, others.getFirst());
    }

    @Test
    void aHeadThatCannotBeReadIsWrittenInstead() {
        SimNode writer = writerWithASilentWitness();
        writer.storeFaults().refused = key -> key.endsWith("/head");

        for (int i = 0; i < 3; i++) write(writer, 1_500);
    }

    @Test
    void aNewWitnessHoldsUpNoWriteThoughTheHeadCannotBeRead() {
        SimNode writer = writerWithASilentWitness();
        write(writer, 1_000);
        writer.storeFaults().refused = key -> key.endsWith("/head");
        start("b1");
        assign(writer, 0);

        write(writer, 1_500);
    }

    /** A known issue. Only a head can tell a takeover not to trust that witness. */
    @Test
    void aWriteWaitsWhileAWitnessIsSilentAndTheHeadCannotBeWritten() {
        SimNode writer = writerWithASilentWitness();
        writer.storeFaults().unwritable = key -> key.endsWith("/head");
        CompletableFuture<Void> write =
                clients.write(SHARD, writer.run().primaries.get(SHARD));
        assertThat(world.runUntil(write::isDone, 5_000)).isFalse();

        writer.storeFaults().unwritable = _ -> false;
        world.runUntil(write::isDone, 5_000);
        assertThat(write).isCompleted();
    }

    /** A known issue. Nothing else shows that no takeover has given up on the witnesses. */
    @Test
    void aWriteWaitsWhileTheLastLookIsOldAndTheHeadIsOutOfReach() {
        SimNode writer = writerWithASilentWitness();
        world.runFor(70_000);
        writer.storeFaults().refused = key -> key.endsWith("/head");
        writer.storeFaults().unwritable = key -> key.endsWith("/head");
        world.runFor(5_000);
        CompletableFuture<Void> write =
                clients.write(SHARD, writer.run().primaries.get(SHARD));
        assertThat(world.runUntil(write::isDone, 3_000)).isFalse();

        writer.storeFaults().refused = _ -> false;
        world.runUntil(write::isDone, 3_000);
        assertThat(write).isCompleted();
    }

    /** A known issue. The writer has stopped relying on the witness that the successor can reach, and only the other knows how long its log is. */
    @Test
    void aWriterThatIsCutOffTogetherWithAWitnessFailsOverEightSecondsLate() {
        SimNode writer = start("a1");
        SimNode together = start("a2");
        SimNode successor = start("a3");
        bucket.observe(promises);
        assign(writer, 0);
        for (SimNode cutOff : List.of(writer, together)) {
            network.cut(cutOff.name(), successor.name(), 60_000);
            network.cut(successor.name(), cutOff.name(), 60_000);
        }
        write(writer, 1_000);
        countOut(writer);
        countOut(together);
        // Told of the order, it would release the shard.
        nodes.remove(writer);

        long orderedAt = world.now();
        assign(successor, 1);
        assertThat(world.runUntil(() -> successor.run().primaries.containsKey(SHARD), 10_000))
                .isTrue();
        assertThat(world.now() - orderedAt).isBetween(8_000L, 9_000L);
    }

    private SimNode writerWithASilentWitness() {
        SimNode writer = start("a1");
        SimNode silent = start("a2");
        start("a3");
        bucket.observe(promises);
        writer.setRefreshMillis(-1);
        assign(writer, 0);
        write(writer, 1_000);
        silent.run().fibers.pause(60_000, false);
        return writer;
    }

    private Head head() {
        return Head.decode(bucket.objects().get(lastKeyWith("/head")).bytes());
    }

    private String lastKeyWith(String part) {
        return bucket.objects().keySet().stream()
                .filter(key -> key.contains(part))
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    private void write(SimNode writer, long withinMillis) {
        CompletableFuture<Void> write =
                clients.write(SHARD, writer.run().primaries.get(SHARD));
        world.runFor(withinMillis);
        assertThat(write).isCompleted();
    }

    @Test
    void aWitnessThatMissedTheLastNotesDoesNotHideASlowOne() {
        SimNode writer = start("a1");
        SimNode cutOff = start("a2");
        SimNode slow = start("a3");
        bucket.observe(promises);
        writer.setRefreshMillis(-1);
        assign(writer, 0);
        network.cut(writer.name(), cutOff.name(), 60_000);
        // The head that this causes counts only the first slot.
        write(writer, 1_000);
        String slot = writeAndLose(writer);
        kill(writer);
        slow.run().fibers.pause(2_000, false);
        countOut(slow);
        assertNoticed(slot, cutOff);
    }

    @Test
    void anIdleWriterTellsAWitnessThatJoins() {
        SimNode writer = start("a1");
        String slot = writeAndLose(writer);
        SimNode successor = start("a2");
        assign(writer, 0);
        kill(writer);
        assertNoticed(slot, successor);
    }

    @Test
    void anAbsentWitnessHoldsUpNoTakeoverFromAWriterThatNeverWrote() {
        SimNode writer = start("a1");
        SimNode silent = start("a2");
        SimNode successor = start("a3");
        bucket.observe(promises);
        assign(writer, 0);
        kill(writer);
        silent.run().fibers.pause(60_000, false);
        countOut(silent);
        assign(successor, 1);
        assertThat(successor.run().primaries).containsKey(SHARD);
    }

    private void kill(SimNode node) {
        node.run().fibers.kill();
        countOut(node);
    }

    private void countOut(SimNode node) {
        members.put(node.name(), new Layout.Member(node.name(), "a", "", "", false, false));
    }

    private String writeAndLose(SimNode writer) {
        bucket.observe(promises);
        writer.setRefreshMillis(-1);
        assign(writer, 0);
        write(writer, 1_000);
        String slot = lastKeyWith("/log/");
        // The judge takes a store that keeps its objects for granted.
        bucket.observe(null);
        bucket.objects().remove(slot);
        return slot;
    }

    private void assertNoticed(String slot, SimNode successor) {
        assign(successor, 1);
        assertThat(successor.run().replication.damagedShards().get(SHARD)).contains(slot + " is damaged");
    }

    private SimNode start(String name) {
        var settings = new SimNode.Settings(20_000, 2_000, 1 << 20, 1 << 20, 1 << 20);
        nodes.add(new SimNode(world, name, settings, bucket, network, promises, _ -> false));
        members.put(name, new Layout.Member(name, name.substring(0, 1), "", "", true, false));
        return nodes.getLast();
    }

    private void assign(SimNode primary, long replacesTerm) {
        Layout.Assignment assignment = new Layout.Assignment(primary.name(), replacesTerm, false, List.of(), List.of());
        Layout layout = new Layout(1, ++layouts, "", new TreeMap<>(members), new TreeMap<>(Map.of(SHARD, assignment)));
        nodes.forEach(node -> node.run().fibers.deliver(0, () -> node.run().view.accept(layout)));
        world.runFor(3_000);
    }
}
