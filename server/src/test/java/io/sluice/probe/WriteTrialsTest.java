package io.sluice.probe;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.blob.StoreHealth;
import io.sluice.cluster.FakeView;
import io.sluice.cluster.Layout;
import io.sluice.sim.SimBucket;
import io.sluice.sim.SimFibers;
import io.sluice.sim.SimNetwork;
import io.sluice.sim.SimStore;
import io.sluice.sim.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node is blamed for a write that fails only if another would do better. */
final class WriteTrialsTest {
    private final World world = new World(1);
    private final SimNetwork network = new SimNetwork(world);
    private final SimBucket objects = new SimBucket();
    private List<String> names = List.of("a", "b");

    private record Node(SimFibers fibers, Bucket bucket) {}

    @ParameterizedTest
    @ValueSource(strings = {"begun/i.0", "catalog", "definitions/i/1-0", "shards/i.0/owner"})
    void aKeyThatFailsForAllIsNoNodesFault(String key) {
        objects.objects().put("catalog", new BlobStore.Blob(new byte[3], "stored"));
        Predicate<String> fails = failing -> failing.startsWith(key);
        assertThat(isBlamed(key, fails, fails)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"writers/a-1/head", "shards/i.0/segments/1-1"})
    void aFailingKeyThatASuccessorWouldNotUseCounts(String key) {
        assertThat(isBlamed(key, key::equals, key::equals)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"catalog", "definitions/"})
    void theCatalogCountsIfItFailsForOneNodeOnly(String prefix) {
        BlobStore.Blob catalog = new BlobStore.Blob(new byte[3], "stored");
        objects.objects().put("catalog", catalog);
        String key = prefix.equals("catalog") ? prefix : prefix + "i/1-0";
        assertThat(isBlamed(key, failing -> failing.startsWith(prefix), _ -> false))
                .isTrue();
        assertThat(objects.objects())
                .containsEntry("catalog", catalog)
                .allSatisfy((left, _) -> assertThat(left).doesNotStartWith("definitions/"));
    }

    @Test
    void aKindOfKeyThatFailsForOneNodeCounts() {
        assertThat(isBlamed("shards/i.0/owner", key -> key.endsWith("/owner"), _ -> false))
                .isTrue();
    }

    @Test
    void theClaimsOfAFailoverDoNotWaitForATrialEach() {
        start("b", _ -> false);
        Node node = start("a", key -> key.startsWith("shards/"));
        List<String> keys = IntStream.range(0, 200)
                .mapToObj(shard -> "shards/i." + shard + "/owner")
                .toList();
        for (String key : keys) {
            write(node, key);
            world.runFor(50);
        }
        StoreHealth health = node.bucket().health();
        assertThat(world.runUntil(() -> keys.stream().allMatch(health::failsAlone), 5_000))
                .isTrue();
        assertThat(health.failingMillis()).isLessThan(1_000);
    }

    @Test
    void aFailingLogCountsBehindManyFailingClaims() {
        start("b", _ -> false);
        Node node = start("a", key -> key.startsWith("shards/") || key.startsWith("writers/"));
        for (int shard = 0; shard < 48; shard++) write(node, "shards/i." + shard + "/owner");
        world.runFor(100);
        write(node, "writers/a-1/log/1");
        assertThat(world.runUntil(() -> node.bucket().health().failingMillis() >= 3_000, 6_000))
                .isTrue();
    }

    @Test
    void aFailingLogCountsBehindWritesThatFailEverywhereAndOnlyWhileItFails() {
        Set<String> failing = new HashSet<>(Set.of("/owner", "/log/"));
        start("b", key -> key.endsWith("/owner"));
        Node node = start("a", key -> failing.stream().anyMatch(key::contains));
        for (int shard = 0; shard < 48; shard++) write(node, "shards/i." + shard + "/owner");
        world.runFor(60_000);
        write(node, "writers/a-1/log/1");
        StoreHealth health = node.bucket().health();
        assertThat(world.runUntil(() -> health.failingMillis() >= 3_000, 4_000)).isTrue();
        world.runFor(20_000);
        assertThat(health.hasStuckWriteUnder("writers/", 10_000)).isTrue();

        failing.remove("/log/");
        world.runFor(2_000);
        assertThat(health.hasStuckWriteUnder("writers/", 10_000)).isFalse();
        assertThat(world.runUntil(() -> health.failingMillis() >= 3_000, 60_000))
                .isFalse();
    }

    @Test
    void aClaimIsTriedBehindClaimsThatFailEverywhere() {
        start("b", key -> key.contains("shards/i."));
        Node node = start("a", key -> key.contains("shards/i.") || key.startsWith("shards/"));
        for (int shard = 0; shard < 48; shard++) write(node, "shards/i." + shard + "/owner");
        world.runFor(60_000);
        write(node, "shards/j.0/owner");
        assertThat(world.runUntil(() -> node.bucket().health().failsAlone("shards/j.0/owner"), 12_000))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"b", "c", "d"})
    void theCatalogCountsIfAnyPeerCanWriteIt(String healthy) {
        names = List.of("a", "b", "c", "d");
        objects.objects().put("catalog", new BlobStore.Blob(new byte[3], "stored"));
        for (String peer : names.subList(1, 4)) start(peer, key -> key.equals("catalog") && !peer.equals(healthy));
        Node node = start("a", "catalog"::equals);
        write(node, "catalog");
        assertThat(world.runUntil(() -> node.bucket().health().failingMillis() >= 3_000, 6_000))
                .isTrue();
    }

    private static void write(Node node, String key) {
        node.fibers()
                .start(() -> node.bucket()
                        .requests(Priority.URGENT, () -> true)
                        .putWhole(key, BlobStore.Body.of(new byte[1])));
    }

    private boolean isBlamed(String key, Predicate<String> failsHere, Predicate<String> failsElsewhere) {
        start("b", failsElsewhere);
        Node node = start("a", failsHere);
        write(node, key);
        return world.runUntil(() -> node.bucket().health().failingMillis() >= 3_000, 60_000);
    }

    private Node start(String name, Predicate<String> unwritable) {
        SimFibers fibers = new SimFibers(world);
        SimStore.Faults faults = new SimStore.Faults();
        faults.unwritable = unwritable;
        SimStore store = new SimStore(world, objects, fibers, faults);
        Bucket bucket = new Bucket(fibers, _ -> store, Bucket.PART_BYTES);
        SortedMap<String, Layout.Member> members = new TreeMap<>();
        for (String node : names) members.put(node, new Layout.Member(node, "", "", "", true, false));
        FakeView view = new FakeView(name);
        view.accept(new Layout(1, 1, "a", members, new TreeMap<>()));
        fibers.start(new WriteTrials(fibers, bucket, network.connect(name, fibers), view)::run);
        // As a node's reads of heads do.
        fibers.start(() -> {
            while (true) {
                bucket.requests(Priority.URGENT, () -> true).get("other");
                fibers.sleep(1_000);
            }
        });
        return new Node(fibers, bucket);
    }
}
