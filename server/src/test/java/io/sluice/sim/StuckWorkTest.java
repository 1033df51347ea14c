package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.BlobStore;
import io.sluice.blob.Priority;
import io.sluice.cluster.Layout;
import io.sluice.format.Extent;
import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.format.Manifest;
import io.sluice.format.Owner;
import io.sluice.id.ShardId;
import io.sluice.replication.cleanup.Janitor;
import io.sluice.shard.Freshness;
import io.sluice.shard.IndexFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A read, a merge, a copy or a step of cleanup that is stuck holds up only itself, and only for as long as its cause lasts. */
final class StuckWorkTest {
    private static final ShardId ITEMS = new ShardId("items", 0);
    private static final ShardId OTHER = new ShardId("other", 0);
    private static final long GRACE_MILLIS = 2_000;

    private final World world = new World(1);
    private final SimBucket bucket = new SimBucket();
    private final SimNetwork network = new SimNetwork(world);
    private final List<SimNode> nodes = new ArrayList<>();
    private final Promises promises = new Promises(world, bucket, nodes, List.of(ITEMS, OTHER));
    private final Clients clients = new Clients(world, nodes, promises, 0);
    private final SortedMap<ShardId, Layout.Assignment> assignments = new TreeMap<>();
    private final SimNode primary = start("primary");
    private final SimNode replica = start("replica");
    private final SimNode spare = start("spare");
    private final List<String> absent = new ArrayList<>();
    private long layouts;

    @BeforeEach
    void writeOnce() {
        bucket.addEmptyCatalog();
        bucket.observe(promises);
        assign(ITEMS, primary, 0, replica);
        assign(OTHER, primary, 0, replica);
        world.runFor(3_000);
        write();
    }

    @Test
    void anOwnerRecordThatCannotBeReadStopsNoOtherShardsSearches() {
        nodes.forEach(node -> node.storeFaults().refused = Keys.owner(OTHER)::equals);
        assign(OTHER, spare, 1, replica);
        world.runFor(30_000);
        assertThat(serves(replica, OTHER)).isFalse();
        assertThat(serves(replica, ITEMS)).isTrue();
    }

    @Test
    void aMergeWaitsForAReplicaThatLostTheStoreBeforeItEnded() throws IOException {
        replica.storeFaults().cutOffUntil = world.now() + 30_000;
        world.runFor(15_000);
        CompletableFuture<?> merge = merge(List.of());
        assertThat(world.runUntil(merge::isDone, 14_000)).isFalse();
        assertThat(world.runUntil(merge::isDone, 30_000)).isTrue();
    }

    @Test
    void aLoneReplicaThatCannotFetchHoldsAMergeBackOnlyForAWhile() throws IOException {
        replica.storeFaults().refused = key -> key.startsWith(Keys.segments(ITEMS));
        CompletableFuture<?> merge = merge(List.of());
        assertThat(world.runUntil(merge::isDone, 50_000)).isFalse();
        assertThat(world.runUntil(merge::isDone, 30_000)).isTrue();
    }

    @Test
    void aLargeMergeWaitsForAReplicaThatRestarts() throws IOException {
        assign(ITEMS, primary, 0, replica, spare);
        replica.storeFaults().refused = key -> key.startsWith(Keys.segments(ITEMS));
        CompletableFuture<?> merge = merge(List.of());
        world.runFor(5_000);
        replica.fibers().kill();
        absent.add(replica.name());
        assign(ITEMS, primary, 0, replica, spare);
        assertThat(world.runUntil(merge::isDone, 20_000)).isFalse();
        replica.storeFaults().refused = _ -> false;
        replica.restartOnItsDisk();
        absent.clear();
        assign(ITEMS, primary, 0, replica, spare);
        assertThat(world.runUntil(merge::isDone, 20_000)).isTrue();
        assertThat(storage(replica).has(entry().merges().getFirst().getFirst().file()))
                .isTrue();
    }

    /** Its 24 stripes share two streams, so each fails in the hiccup, and most then wait for minutes. */
    @Test
    void aHiccupIsForgottenAsSoonAsBytesMoveAgain() throws IOException {
        assign(ITEMS, primary, 0, replica, spare);
        world.runFor(30_000);
        Set<String> before = Set.copyOf(bucket.objects().keySet());
        Predicate<String> merged = key -> key.startsWith(Keys.segments(ITEMS)) && !before.contains(key);
        replica.storeFaults().refused = merged;
        CompletableFuture<?> merge = primary.run()
                .primaries
                .get(ITEMS)
                .link()
                .admitMerge(List.of(storage(primary).write("merged", new byte[24_000])));
        var health = replica.run().context.bucket().health();
        world.runFor(15_000);
        assertThat(health.lastingTroubles()).isNotEmpty();
        replica.storeFaults().refused = _ -> false;
        replica.storeFaults().crawling = merged;
        world.runFor(15_000);
        assertThat(health.lastingTroubles()).isEmpty();
        assertThat(world.runUntil(merge::isDone, 200_000)).isTrue();
        assertThat(storage(replica).has(entry().merges().getFirst().getFirst().file()))
                .isTrue();
    }

    /** An upload tells of its bytes only at its end. */
    @Test
    void aSlowUploadAfterAHiccupIsNoFailure() {
        primary.storeFaults().unwritable = key -> key.startsWith("large");
        var store = primary.run().context.bucket();
        // The third waits for a stream.
        for (String key : List.of("large", "larger", "largest"))
            primary.fibers()
                    .start(() -> store.requests(Priority.LARGE_MERGE, () -> true)
                            .putWhole(key, BlobStore.Body.of(new byte[100])));

        world.runFor(5_000);
        assertThat(store.health().lastingTroubles()).isNotEmpty();
        primary.storeFaults().unwritable = _ -> false;
        primary.storeFaults().trickled = key -> key.startsWith("large");
        world.runFor(6_000);
        assertThat(bucket.objects()).doesNotContainKey("large");
        assertThat(store.health().lastingTroubles()).isEmpty();
    }

    @Test
    void aTransferThatStallsIsATroubleBetweenItsFailuresToo() {
        var store = spare.run().context.bucket();
        spare.storeFaults().cutOffUntil = Long.MAX_VALUE;
        spare.fibers()
                .start(() -> store.requests(Priority.LARGE_MERGE, () -> true)
                        .putWhole("large", BlobStore.Body.of(new byte[100])));
        world.runFor(30_000);
        for (int second = 0; second < 20; second++) {
            world.runFor(1_000);
            assertThat(store.health().isFailing("large")).isTrue();
        }
    }

    @Test
    void aMergeThatNoLiveReplicaCanCheckIsReadBack() throws IOException {
        replica.fibers().kill();
        absent.add(replica.name());
        assign(ITEMS, primary, 0, replica);
        world.runFor(15_000);
        CompletableFuture<?> merge = merge(List.of());
        assertThat(world.runUntil(() -> !bucket.uploads().isEmpty(), 5_000)).isTrue();
        Set<String> before = Set.copyOf(bucket.objects().keySet());
        assertThat(world.runUntil(() -> bucket.uploads().isEmpty(), 30_000)).isTrue();
        String key = bucket.objects().keySet().stream()
                .filter(stored -> stored.startsWith(Keys.segments(ITEMS)) && !before.contains(stored))
                .findAny()
                .orElseThrow();
        byte[] rotten = bucket.get(key).bytes().clone();
        rotten[rotten.length / 2] ^= 1;
        bucket.objects().put(key, blob(rotten));
        assertThat(world.runUntil(merge::isDone, 30_000)).isTrue();
        world.runFor(3_000);
        assertThat(entry().merges())
                .singleElement()
                .matches(files -> !files.getFirst().key().equals(key));
    }

    @Test
    void aLoadingCopyFetchesAMergeThatSharesAFileWithItsCheckpoint() throws IOException {
        // The shared file is then older than the pack that brings the checkpoint.
        write();
        replica.storeFaults().cutOffUntil = Long.MAX_VALUE;
        CompletableFuture<?> merge = merge(List.of(manifest().files().getFirst().file()));
        world.runFor(3_000);
        // The merge's object is slow to come, so the checkpoint's download overtakes it.
        String slow = entry().merges().getFirst().getFirst().key();
        spare.storeFaults().refused = slow::equals;
        assign(ITEMS, primary, 0, replica, spare);
        world.runFor(5_000);
        spare.storeFaults().refused = _ -> false;
        assign(ITEMS, primary, 0, spare);
        assertThat(world.runUntil(merge::isDone, 30_000)).isTrue();
    }

    @Test
    void aCopyLetsGoOfAStaleViewThatFillsItsDisk() {
        storage(replica).fillWithServedFiles();
        write();
        world.runFor(30_000);
        assertThat(serves(replica, ITEMS)).isTrue();
    }

    @Test
    void aCopyThatIsReopenedForDamageGoesOnReportingItsDiskUntilThatWorks() {
        replica.fillDisk(30_000);
        write();
        world.runFor(20_000);
        for (int i = 0; i < 20; i++) {
            replica.damageFile();
            world.runFor(250);
            assertThat(replica.run().replication.copies())
                    .anyMatch(copy -> copy.shard().equals(ITEMS) && copy.failure() != null);
        }
        world.runFor(20_000);
        assertThat(serves(replica, ITEMS)).isTrue();
        assertThat(replica.run().replication.copies()).allMatch(copy -> copy.failure() == null);
    }

    @Test
    void aCopyThatCannotOpenItsFolderHoldsUpNoCleanup() {
        spare.foldersFail = true;
        assign(ITEMS, primary, 0, replica, spare);
        for (int i = 0; i < 5; i++) write();
        world.runFor(30 * GRACE_MILLIS);
        assertThat(bucket.objects().keySet()).noneMatch(key -> key.contains("/packs/"));

        spare.foldersFail = false;
        world.runFor(10_000);
        assertThat(serves(spare, ITEMS)).isTrue();
    }

    @Test
    void aKeyThatCannotBeDeletedOrReadKeepsNoOtherShardsGarbage() {
        List<String> garbage = new ArrayList<>();
        for (String index : List.of("a-unreadable", "b-damaged", "c-undeletable", "d")) {
            ShardId shard = new ShardId(index, 0);
            bucket.objects().put(Keys.owner(shard), blob(new Owner(2, Owner.TOMBSTONE, Owner.Base.EMPTY).encode()));
            garbage.add(Keys.segment(shard, 1, 0));
            bucket.objects().put(garbage.getLast(), blob(new byte[1]));
        }
        String damaged = Keys.owner(new ShardId("b-damaged", 0));
        bucket.objects().put(damaged, blob(new byte[9]));
        spare.storeFaults().refused = key -> key.contains("a-unreadable") || key.equals(garbage.get(2));
        spare.fibers().start(() -> {
            Janitor janitor = new Janitor(spare.run().context);
            while (true) {
                janitor.sweep(shard -> assignments.containsKey(shard));
                spare.fibers().sleep(GRACE_MILLIS);
            }
        });
        world.runFor(30_000);
        assertThat(garbage).filteredOn(key -> bucket.objects().containsKey(key)).isEqualTo(garbage.subList(0, 3));
        var health = spare.run().context.bucket().health();
        assertThat(health.damage()).singleElement().asString().contains(damaged);
        assertThat(health.lastingTroubles().toString()).contains(garbage.get(2));

        spare.storeFaults().refused = _ -> false;
        world.runFor(30_000);
        assertThat(garbage).filteredOn(key -> bucket.objects().containsKey(key)).containsExactly(garbage.get(1));
        assertThat(health.lastingTroubles()).isEmpty();
    }

    @Test
    void anUploadThatTheStoreListsOnlyByItsKeyIsAborted() throws IOException {
        nodes.forEach(node -> node.storeFaults().forgetsUploads = true);
        var _ = merge(List.of());
        assertThat(world.runUntil(() -> !bucket.uploads().isEmpty(), 5_000)).isTrue();
        primary.fibers().kill();
        assignments.remove(OTHER);
        assign(ITEMS, replica, 1);
        world.runFor(90_000);
        assertThat(bucket.uploads()).isEmpty();
    }

    private static BlobStore.Blob blob(byte[] bytes) {
        return new BlobStore.Blob(bytes, "planted");
    }

    private CompletableFuture<?> merge(List<IndexFile> shared) throws IOException {
        List<IndexFile> files = new ArrayList<>(List.of(storage(primary).write("merged", new byte[4_000])));
        files.addAll(shared);
        return primary.run().primaries.get(ITEMS).link().admitMerge(files);
    }

    private Head.Entry entry() {
        return Head.decode(bucket.get(Keys.head(
                                Owner.decode(bucket.get(Keys.owner(ITEMS)).bytes())
                                        .writer()))
                        .bytes())
                .entry(ITEMS);
    }

    private Manifest manifest() {
        Extent place = entry().checkpoint().manifest();
        return Manifest.decode(
                Arrays.copyOfRange(bucket.get(place.key()).bytes(), (int) place.offset(), (int) place.end()));
    }

    private static ModelStorage storage(SimNode node) {
        return (ModelStorage) node.run().replication.copy(ITEMS).storage();
    }

    private static boolean serves(SimNode node, ShardId shard) {
        Freshness freshness = node.run().replication.copy(shard).freshness();
        return freshness != null && freshness.ageMillis() <= Freshness.LIMIT_MILLIS;
    }

    private void write() {
        CompletableFuture<Void> write =
                clients.write(ITEMS, primary.run().primaries.get(ITEMS));
        world.runFor(3_000);
        assertThat(write).isCompleted();
    }

    private SimNode start(String name) {
        var settings = new SimNode.Settings(1_000, GRACE_MILLIS, 60, 1_000, 1 << 20);
        nodes.add(new SimNode(world, name, settings, bucket, network, promises, _ -> false));
        return nodes.getLast();
    }

    private void assign(ShardId shard, SimNode holder, long replacesTerm, SimNode... replicas) {
        List<String> names = Arrays.stream(replicas).map(SimNode::name).toList();
        assignments.put(shard, new Layout.Assignment(holder.name(), replacesTerm, replacesTerm > 0, names, List.of()));
        SortedMap<String, Layout.Member> members = new TreeMap<>();
        nodes.forEach(node -> members.put(
                node.name(), new Layout.Member(node.name(), "", "", "", !absent.contains(node.name()), false)));
        Layout layout = new Layout(1, ++layouts, "", members, new TreeMap<>(assignments));
        nodes.forEach(node -> node.run().fibers.deliver(0, () -> node.run().view.accept(layout)));
    }
}
