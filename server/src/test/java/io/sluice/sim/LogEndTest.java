package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.blob.BlobStore;
import io.sluice.cluster.Layout;
import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.id.ShardId;
import io.sluice.replication.message.Messages;
import io.sluice.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer's one witness takes its shard over, which the writer is never told, and the store loses the log's last object. */
final class LogEndTest {
    private static final ShardId SHARD = new ShardId("items", 0);

    private final World world = new World(1);
    private final SimNetwork network = new SimNetwork(world);
    private final SimBucket bucket = new SimBucket();
    private final Promises promises = new Promises(world, bucket, new ArrayList<>(), List.of(SHARD));
    private final SimNode writer = start("writer");
    private final SimNode witness = start("witness");

    @Test
    void aWitnessOfManyWritersForgetsOnlyLogsThatNoShardNeeds() {
        writeOneSlotAmong(writer, witness);
        String slot = lose("/log/0");
        writer.run().fibers.kill();
        for (int i = 0; i < 100; i++) {
            String other = "other-" + i;
            bucket.put(Keys.head(other), Head.empty(other).encode(), BlobStore.Condition.NONE);
            callWitness(Messages.SLOTS_STORED, new Encoder().string(other).number(7));
        }
        world.runFor(20_000);
        layOut(1, witness);

        assertThat(witness.run().replication.damagedShards().get(SHARD)).contains(slot + " is damaged");
        assertThat(callWitness(Messages.SLOTS_WITNESSED, new Encoder().string("other-0"))
                        .number())
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostSealLetsNoWritePass(boolean cutOff) {
        writeOneSlotAmong(writer, witness);
        if (cutOff) network.cut(writer.name(), witness.name(), 60_000);

        assertThat(writeInPlaceOfTheSeal(witness)).isCompletedExceptionally();
    }

    @Test
    void norDoesItForAWriterThatKnowsOfNoOtherNode() {
        writeOneSlotAmong(writer);

        assertThat(writeInPlaceOfTheSeal(witness)).isCompletedExceptionally();
    }

    @Test
    void norInThePlaceOfTheFirstSlot() {
        bucket.observe(promises);
        layOut(0, writer);

        assertThat(writeInPlaceOfTheSeal(witness, 0)).isCompletedExceptionally();
    }

    @Test
    void norWhileTheTakeoversLinksToTheWitnessesAreRefused() {
        SimNode successor = start("successor");
        writeOneSlotAmong(writer, witness);
        network.refuseCalls(successor.name(), witness.name());
        network.refuseCalls(successor.name(), writer.name());
        tell(successor, layout(1, successor, witness, writer));

        assertThat(writeInPlaceOfTheSeal(successor)).isCompletedExceptionally();
    }

    @Test
    void norForAWriterThatHasOutlivedItsWitness() {
        writeOneSlotAmong(writer, witness);
        network.cut(writer.name(), witness.name(), 60_000);
        tell(
                writer,
                new Layout(
                        1, 9, "", layout(0, writer).nodes(), layout(0, writer).shards()));
        assertThat(write(7)).isCompleted();

        assertThat(writeInPlaceOfTheSeal(witness, 2)).isCompletedExceptionally();
    }

    @Test
    void aLostSealLetsNoWritePassThoughTheWitnessAnswersOnlyTheWriter() {
        SimNode successor = start("successor");
        writeOneSlotAmong(writer, witness);
        network.cut(successor.name(), witness.name(), 60_000);
        tell(successor, layout(1, successor, witness));

        assertThat(writeInPlaceOfTheSeal(successor)).isCompletedExceptionally();
    }

    @Test
    void norDoesItForASuccessorThatKnowsOfNoWitness() {
        writeOneSlotAmong(writer, witness);

        assertThat(writeInPlaceOfTheSeal(start("successor"))).isCompletedExceptionally();
    }

    private void writeOneSlotAmong(SimNode... nodes) {
        bucket.observe(promises);
        writer.setRefreshMillis(-1);
        layOut(0, nodes);
        assertThat(write(0)).isCompleted();
    }

    private CompletableFuture<Long> writeInPlaceOfTheSeal(SimNode successor) {
        return writeInPlaceOfTheSeal(successor, 1);
    }

    private CompletableFuture<Long> writeInPlaceOfTheSeal(SimNode successor, long slot) {
        // So that the writer does not come upon its sealed head as a follower.
        writer.storeFaults().refused = key -> key.endsWith("/head");
        layOut(1, successor);
        assertThat(successor.run().primaries).containsKey(SHARD);
        String seal = lose("/log/" + slot);
        writer.storeFaults().refused =
                key -> key.endsWith("/head") && !bucket.objects().containsKey(seal);
        CompletableFuture<Long> write = write(1);
        assertThat(bucket.objects()).containsKey(seal);
        return write;
    }

    private CompletableFuture<Long> write(int operation) {
        CompletableFuture<Long> write = writer.run().primaries.get(SHARD).write(operation);
        assertThat(world.runUntil(write::isDone, 2_000)).isTrue();
        return write;
    }

    private String lose(String ending) {
        String lost = bucket.objects().keySet().stream()
                .filter(key -> key.endsWith(ending))
                .findAny()
                .orElseThrow();
        // The judge takes a store that keeps its objects for granted.
        bucket.observe(null);
        bucket.objects().remove(lost);
        return lost;
    }

    private Decoder callWitness(Transport.Action action, Encoder request) {
        CompletableFuture<byte[]> reply =
                witness.run().context.transport().call(witness.name(), action, request.toBytes(), Messages.TIMEOUT);
        assertThat(world.runUntil(reply::isDone, 1_000)).isTrue();
        return Decoder.message(reply.join());
    }

    private SimNode start(String name) {
        return new SimNode(
                world,
                name,
                new SimNode.Settings(20_000, 2_000, 1 << 20, 1 << 20, 1 << 20),
                bucket,
                network,
                promises,
                _ -> false);
    }

    /** The first is the primary. */
    private static Layout layout(long replacesTerm, SimNode... nodes) {
        SortedMap<String, Layout.Member> members = new TreeMap<>();
        for (SimNode node : nodes) members.put(node.name(), new Layout.Member(node.name(), "a", "", "", true, false));
        var assignment = new Layout.Assignment(nodes[0].name(), replacesTerm, false, List.of(), List.of());
        return new Layout(1, replacesTerm + 1, "", members, new TreeMap<>(Map.of(SHARD, assignment)));
    }

    private static void tell(SimNode node, Layout layout) {
        node.run().fibers.deliver(0, () -> node.run().view.accept(layout));
    }

    /** Only these nodes are in the layout and get it. */
    private void layOut(long replacesTerm, SimNode... nodes) {
        for (SimNode node : nodes) tell(node, layout(replacesTerm, nodes));
        world.runUntil(
                () -> nodes[0].run().primaries.containsKey(SHARD)
                        && nodes[0].run().primaries.get(SHARD).serving(),
                10_000);
    }
}
