package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.BlobStore;
import io.sluice.cluster.Layout;
import io.sluice.cluster.NodeStatus;
import io.sluice.format.Keys;
import io.sluice.id.ShardId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One shard's primary fails. It loses no acknowledged write, and the other shards of its writer keep their terms. */
final class FailedPrimaryTest {
    private static final ShardId SOUND = new ShardId("sound", 0);
    private static final ShardId BROKEN = new ShardId("broken", 0);

    private final World world = new World(1);
    private final SimBucket bucket = new SimBucket();
    private final SimNetwork network = new SimNetwork(world);
    private final List<SimNode> nodes = new ArrayList<>();
    private final List<SimNode> absent = new ArrayList<>();
    private final Promises promises = new Promises(world, bucket, nodes, List.of(SOUND, BROKEN));
    private final Clients clients = new Clients(world, nodes, promises, 0);
    private final SortedMap<ShardId, Layout.Assignment> assignments = new TreeMap<>();
    private final SimNode first = start("first");
    private final SimNode second = start("second");
    private long layouts;

    @BeforeEach
    void judgeTheBucket() {
        bucket.observe(promises);
        assign(SOUND, first, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsLogIsKeptUntilASuccessorHasReplayedIt(boolean onTheSameWriter) {
        assign(BROKEN, first, 0);
        world.runFor(3_000);
        write(BROKEN, first);
        first.run().primaries.get(BROKEN).link().fail(new IOException("a file is damaged"));
        // Cleanup has many rounds in which to go wrong.
        for (int i = 0; i < 30; i++) {
            write(SOUND, first);
            world.runFor(2_000);
        }
        assertThat(promises.history(BROKEN).latest().operations.cardinality()).isZero();

        SimNode heir = onTheSameWriter ? first : second;
        assign(BROKEN, heir, 1);
        world.runFor(3_000);
        assertThat(promises.history(BROKEN).latest().operations.cardinality()).isEqualTo(1);
        write(BROKEN, heir);
        write(SOUND, first);
        assertThat(promises.history(SOUND).ownerTerm).isEqualTo(1);
        world.runFor(150_000);
        assertThat(bucket.objects().keySet()).noneMatch(key -> key.contains("/log/"));
    }

    @Test
    void aShardWhoseFilesCannotBeReadLeavesTheirSharedPackToTheOthers() {
        assign(BROKEN, first, 0);
        world.runFor(3_000);
        first.failUploadsOf(BROKEN);
        write(BROKEN, first);
        write(SOUND, first);
        assertThat(world.runUntil(
                        () -> !promises.history(SOUND).latest().operations.isEmpty(), 21_000))
                .isTrue();
        assertThat(promises.history(BROKEN).latest().operations.cardinality()).isZero();

        // A controller gives its order once it hears of the failure, which is after the forfeit is stored.
        assertThat(world.runUntil(
                        () -> first.primaries().stream()
                                .anyMatch(primary -> primary.state() == NodeStatus.PrimaryState.FAILED),
                        1_000))
                .isTrue();
        assign(BROKEN, second, 1);
        world.runFor(3_000);
        assertThat(promises.history(BROKEN).latest().operations.cardinality()).isEqualTo(1);
        write(SOUND, first);
        assertThat(promises.history(SOUND).ownerTerm).isEqualTo(1);
        // Another node can load what the pack holds.
        assign(SOUND, second, 1);
        world.runFor(3_000);
        assertThat(promises.history(SOUND).latest().operations.cardinality()).isEqualTo(2);
    }

    @Test
    void aWriterThatHasReleasedEveryShardGivesUpASlotThatItCannotStore() {
        world.runFor(3_000);
        first.storeFaults().unwritable = key -> key.contains("/log/");
        clients.write(SOUND, first.run().primaries.get(SOUND));
        world.runFor(1_000);
        assign(SOUND, second, 1, true);
        world.runFor(10_000);

        assertThat(promises.history(SOUND).ownerTerm).isEqualTo(2);
        assertThat(first.run().context.bucket().health().lastingTroubles()).isEmpty();
        first.storeFaults().unwritable = _ -> false;
        assign(SOUND, first, 2, true);
        world.runFor(3_000);
        write(SOUND, first);
        assertThat(promises.history(SOUND).latest().operations.cardinality()).isEqualTo(1);
        world.runFor(150_000);
        assertThat(bucket.objects().keySet()).noneMatch(key -> key.contains("/log/"));
    }

    @Test
    void aShardThatCannotBeLoadedMovesOnWithoutASeal() {
        assign(BROKEN, second, 0);
        world.runFor(3_000);
        write(BROKEN, second);
        world.runFor(35_000);
        first.fillDisk(5_000);
        assign(BROKEN, first, 1, true);
        world.runFor(6_000);
        assertThat(promises.history(BROKEN).ownerTerm).isEqualTo(2);
        assertThat(promises.history(BROKEN).latest().id.term()).isEqualTo(1);

        assign(BROKEN, second, 2);
        world.runFor(3_000);
        write(BROKEN, second);
        write(SOUND, first);
        assertThat(promises.history(SOUND).ownerTerm).isEqualTo(1);
    }

    @Test
    void aNewShardThatMovesWhileItsBegunMarkFailsCostsNoSeal() {
        first.storeFaults().unwritable = Keys.begun(BROKEN)::equals;
        assign(BROKEN, first, 0);
        world.runFor(3_000);
        assign(BROKEN, second, 1, true);
        world.runFor(15_000);
        write(BROKEN, second);
        write(SOUND, first);
        assertThat(promises.history(SOUND).ownerTerm).isEqualTo(1);
        assertThat(bucket.objects()).containsKey(Keys.begun(BROKEN));
    }

    @Test
    void aClaimThatKeepsFailingEndsOnceAnotherNodeHasTheTerm() {
        first.storeFaults().unwritable = Keys.owner(BROKEN)::equals;
        assign(BROKEN, first, 0);
        world.runFor(5_000);
        assertThat(first.run().context.bucket().health().lastingTroubles()).isNotEmpty();
        assign(BROKEN, second, 0);
        world.runFor(5_000);
        write(BROKEN, second);
        assertThat(first.run().context.bucket().health().lastingTroubles()).isEmpty();
        assertThat(first.run().replication.usesFolder(BROKEN)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1})
    void aShardWhoseOwnerRecordIsLostDoesNotStartEmpty(long termKnownToTheController) {
        assign(BROKEN, first, 0);
        world.runFor(3_000);
        write(BROKEN, first);
        world.runFor(60_000);
        BlobStore.Blob owner = bucket.objects().remove(Keys.owner(BROKEN));
        // A shard of an earlier release has no mark.
        bucket.objects().remove(Keys.begun(BROKEN));
        assign(BROKEN, second, termKnownToTheController);
        world.runFor(3_000);
        assertThat(bucket.objects()).doesNotContainKey(Keys.owner(BROKEN));
        assertThat(second.run().replication.damagedShards().get(BROKEN)).contains("owner is missing");

        bucket.objects().put(Keys.owner(BROKEN), owner);
        assign(BROKEN, second, 1);
        world.runFor(10_000);
        write(BROKEN, second);
    }

    @Test
    void aLostOwnerRecordIsNoticedWhileAllFilesAreInPacks() {
        assign(BROKEN, first, 0);
        world.runFor(3_000);
        write(BROKEN, first);
        assertThat(bucket.objects().keySet()).noneMatch(key -> key.startsWith(Keys.segments(BROKEN)));
        bucket.objects().remove(Keys.owner(BROKEN));
        bucket.objects().remove(Keys.begun(BROKEN));
        assign(BROKEN, second, 0);
        world.runFor(3_000);
        assertThat(bucket.objects()).doesNotContainKey(Keys.owner(BROKEN));
        assertThat(second.run().replication.damagedShards().get(BROKEN)).contains("owner is missing");
    }

    @Test
    void aLostOwnerRecordIsNoticedByANodeThatNeverHeardOfTheShard() {
        tell(List.of(first), BROKEN, first, 0, false);
        world.runFor(3_000);
        write(BROKEN, first);
        bucket.objects().keySet().removeIf(key -> key.startsWith(Keys.shard(BROKEN)));
        assign(BROKEN, second, 0);
        world.runFor(3_000);
        assertThat(bucket.objects()).doesNotContainKey(Keys.owner(BROKEN));
        assertThat(second.run().replication.damagedShards().get(BROKEN)).contains("owner is missing");
    }

    @Test
    void theOtherNodeKnowsThatALogHasLostItsLastSlot() {
        String slot = loseTheWriterAndItsLastSlot();
        assign(BROKEN, second, 1);
        world.runFor(3_000);
        assertThat(second.run().replication.damagedShards().get(BROKEN)).contains(slot + " is damaged");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTakeoverWaitsForSlowWitnessesOfALostSlot(boolean countedOut) {
        SimNode third = start("third");
        SimNode heir = start("unwitting");
        assign(SOUND, first, 0);
        String slot = loseTheWriterAndItsLastSlot();
        for (SimNode witness : List.of(second, third)) {
            witness.run().fibers.pause(5_000, false);
            if (countedOut) absent.add(witness);
        }
        assign(BROKEN, heir, 1);
        world.runFor(8_000);
        assertThat(heir.run().replication.damagedShards().get(BROKEN)).contains(slot + " is damaged");
    }

    private String loseTheWriterAndItsLastSlot() {
        first.setRefreshMillis(-1);
        assign(BROKEN, first, 0);
        world.runFor(3_000);
        write(BROKEN, first);
        String slot = bucket.objects().keySet().stream()
                .filter(key -> key.contains("/log/"))
                .findAny()
                .orElseThrow();
        first.run().fibers.kill();
        // The judge takes a store that keeps its objects for granted.
        bucket.observe(null);
        bucket.objects().remove(slot);
        world.runFor(10);
        return slot;
    }

    private void write(ShardId shard, SimNode node) {
        CompletableFuture<Void> write =
                clients.write(shard, node.run().primaries.get(shard));
        world.runUntil(write::isDone, 2_000);
        assertThat(write).isCompleted();
    }

    private SimNode start(String name) {
        var settings = new SimNode.Settings(20_000, 2_000, 1 << 20, 1 << 20, 1 << 20);
        nodes.add(new SimNode(world, name, settings, bucket, network, promises, _ -> false));
        return nodes.getLast();
    }

    private void assign(ShardId shard, SimNode primary, long replacesTerm) {
        assign(shard, primary, replacesTerm, false);
    }

    private void assign(ShardId shard, SimNode primary, long replacesTerm, boolean handOver) {
        tell(nodes, shard, primary, replacesTerm, handOver);
    }

    private void tell(List<SimNode> hearers, ShardId shard, SimNode primary, long replacesTerm, boolean handOver) {
        assignments.put(shard, new Layout.Assignment(primary.name(), replacesTerm, handOver, List.of(), List.of()));
        SortedMap<String, Layout.Member> members = new TreeMap<>();
        nodes.forEach(node ->
                members.put(node.name(), new Layout.Member(node.name(), "", "", "", !absent.contains(node), false)));
        Layout layout = new Layout(1, ++layouts, "", members, new TreeMap<>(assignments));
        hearers.forEach(
                node -> node.run().fibers.deliver(0, () -> node.run().view.accept(layout)));
    }
}
