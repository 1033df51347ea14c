package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.BlobStore;
import io.sluice.cluster.Layout;
import io.sluice.format.Keys;
import io.sluice.format.Owner;
import io.sluice.id.ShardId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What replication does by its node's standing: with no controller, a damaged head, or a name that another process may still use. */
final class NodeStandingTest {
    private static final ShardId KEPT = new ShardId("kept", 0);
    private static final ShardId TAKEN = new ShardId("taken", 0);

    private final World world = new World(1);
    private final SimBucket bucket = new SimBucket();
    private final SimNetwork network = new SimNetwork(world);
    private final List<SimNode> nodes = new ArrayList<>();
    private final Promises promises = new Promises(world, bucket, nodes, List.of(KEPT, TAKEN));
    private final Clients clients = new Clients(world, nodes, promises, 0);
    private final SimNode first = start("first");
    private final SimNode second = start("second");

    @BeforeEach
    void writeToBoth() {
        bucket.observe(promises);
        order(first, 0, KEPT, TAKEN);
        world.runFor(3_000);
        write(KEPT, first);
        write(TAKEN, first);
    }

    @Test
    void aSealedWriterTakesBackOnlyWhatNobodyElseHas() {
        order(second, 1, TAKEN);
        world.runFor(30_000);
        assertThat(promises.history(KEPT).ownerTerm)
                .as("a controller may yet give it away")
                .isOne();

        first.view().setUnled(true);
        world.runFor(30_000);
        write(KEPT, first);
        write(TAKEN, second);
        assertThat(promises.history(KEPT).ownerTerm).isEqualTo(2);
        assertThat(promises.history(TAKEN).ownerTerm).isEqualTo(2);
    }

    @Test
    void aPrimaryThatFailsIsOpenedAgainEachTime() {
        first.view().setUnled(true);
        for (int failures = 1; failures <= 2; failures++) {
            first.run().primaries.get(KEPT).link().fail(new IOException("a file is damaged"));
            world.runFor(15_000);
            assertThat(promises.history(KEPT).latest().operations.cardinality()).isEqualTo(failures);
            write(KEPT, first);
        }
    }

    @Test
    void aRefreshWaitsWhileACopyMayHaveATwin() {
        first.view().setMayHaveTwin(true);
        CompletableFuture<Void> visible = first.run().primaries.get(KEPT).link().awaitVisible(0, true);
        assertThat(world.runUntil(visible::isDone, 5_000)).isFalse();
        first.view().setMayHaveTwin(false);
        assertThat(world.runUntil(visible::isDone, 1_000)).isTrue();
    }

    @Test
    void aCopyServesOnceTheRefreshThatWaitedForItsNameIsConfirmed() {
        first.view().setMayHaveTwin(true);
        first.view().setSoleFor(() -> -1);
        CompletableFuture<Void> visible = first.run().primaries.get(KEPT).link().awaitVisible(0, true);
        world.runFor(2_000);

        long soleAt = world.now();
        first.storeFaults().cutOffUntil = soleAt + 1_000;
        first.view().setMayHaveTwin(false);
        first.view().setSoleFor(() -> world.now() - soleAt);
        assertThat(world.runUntil(visible::isDone, 6_000)).isTrue();
        assertThat(first.run().replication.copy(KEPT).freshness().ageMillis())
                .isLessThanOrEqualTo(world.now() - soleAt);
    }

    enum Damage {
        REPLACED,
        ROTTEN,
        MISSING
    }

    @ParameterizedTest
    @CsvSource({"REPLACED,true", "REPLACED,false", "ROTTEN,true", "ROTTEN,false", "MISSING,true", "MISSING,false"})
    void aRunningWriterMendsItsHeadAndLosesNothing(Damage damage, boolean publishing) {
        first.view().setUnled(true);
        damageHead(damage);
        if (publishing) {
            var _ = first.run().primaries.get(KEPT).link().awaitVisible(0, true);
        }
        world.runFor(30_000);

        for (ShardId shard : List.of(KEPT, TAKEN)) {
            assertThat(promises.history(shard).latest().operations.cardinality())
                    .isOne();
            assertThat(first.run().replication.copy(shard).freshness().ageMillis())
                    .isLessThan(5_000);
            write(shard, first);
        }
    }

    /** A known issue. */
    @Test
    void aDeadWritersDamagedHeadStopsItsShardsUntilItIsPutBack() {
        first.fibers().kill();
        BlobStore.Blob sound = bucket.get(headKey());
        damageHead(Damage.ROTTEN);
        second.view().setUnled(true);
        order(second, 1, TAKEN);
        world.runFor(30_000);
        assertThat(promises.history(TAKEN).ownerTerm).isOne();

        bucket.objects().put(headKey(), sound);
        world.runFor(30_000);
        assertThat(promises.history(TAKEN).latest().operations.cardinality()).isOne();
        write(TAKEN, second);
    }

    private String headKey() {
        return Keys.head(Owner.decode(bucket.get(Keys.owner(KEPT)).bytes()).writer());
    }

    private void damageHead(Damage damage) {
        String etag = damage == Damage.ROTTEN ? bucket.get(headKey()).etag() : "other";
        if (damage == Damage.MISSING) bucket.objects().remove(headKey());
        else bucket.objects().put(headKey(), new BlobStore.Blob(new byte[40], etag));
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

    /** No other node hears of it. */
    private static void order(SimNode node, long replacesTerm, ShardId... shards) {
        SortedMap<ShardId, Layout.Assignment> assignments = new TreeMap<>();
        for (ShardId shard : shards)
            assignments.put(shard, new Layout.Assignment(node.name(), replacesTerm, false, List.of(), List.of()));
        Layout.Member member = new Layout.Member(node.name(), "", "", "", true, false);
        Layout layout = new Layout(1, 1, "", new TreeMap<>(Map.of(node.name(), member)), assignments);
        node.fibers().deliver(0, () -> node.view().accept(layout));
    }
}
