package io.sluice.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.BlobException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.id.ShardId;
import io.sluice.runtime.SafetyTimes;
import io.sluice.sim.SimBucket;
import io.sluice.sim.SimFibers;
import io.sluice.sim.SimNetwork;
import io.sluice.sim.SimStore;
import io.sluice.sim.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node may conclude about changes of the catalog from what it knows of its membership. */
final class FootingTest {
    private final World world = new World(1);
    private final SimBucket objects = new SimBucket();
    private final SimNetwork network = new SimNetwork(world);
    private SimStore.Faults faults = new SimStore.Faults();
    private boolean live = true;
    private long knownSince;
    private boolean knowsMembers = true;

    @Test
    void aReadFromBeforeTheOthersKnewOfANodeGivesNoLease() {
        knownSince = Long.MAX_VALUE;
        SharedCatalog joining = share("joining", List.of());
        var _ = joining.refresh();
        world.runFor(500);
        assertThat(joining.leaseMillis()).isZero();

        knownSince = world.now();
        assertThat(joining.leaseMillis()).isLessThan(joining.freshness().ageMillis());
        world.runFor(SafetyTimes.CATALOG_LEASE);
        assertThat(joining.leaseMillis()).isEqualTo(SafetyTimes.CATALOG_LEASE);
    }

    @Test
    void aNodeThatIsCutOffHasNotToldAllJustBecauseThoseItKnowsHaveConfirmed() {
        SharedCatalog node = share("node", List.of());
        assertThat(change(node).acknowledged()).isTrue();
        knowsMembers = false;
        assertThat(change(node).acknowledged()).isFalse();
    }

    @Test
    void anAbsentNodeThatMayHaveATwinConfirmsOnlyForItself() {
        SharedCatalog running = share("running", List.of("absent"));
        SharedCatalog absent = share("absent", List.of());
        for (boolean twin : new boolean[] {false, true}) {
            absent.suspectTwinWhile(() -> twin);
            assertThat(change(running)).isEqualTo(new CatalogService.Change(true, twin));
        }
    }

    @Test
    void aNodeWithoutTheStoreLearnsFromAnotherWhetherItHasMissedAChange() {
        SharedCatalog running = share("running", List.of());
        faults = new SimStore.Faults();
        SharedCatalog returning = share("absent", List.of());
        faults.cutOffUntil = Long.MAX_VALUE;
        returning.onJoined();
        assertThat(world.runUntil(returning::hearsOfChanges, 2_000)).isTrue();

        var _ = running.update(
                old -> new Catalog(old.clusterUuid(), old.version(), old.indices(), List.of(new ShardId("gone", 0))));
        world.runFor(2_000);
        returning.onJoined();
        assertThat(world.runUntil(returning::hearsOfChanges, 10_000)).isFalse();
    }

    /** Every node joins a new controller, and its searches wait until it has caught up. */
    @Test
    void aNodeThatWasThrottledLatelyCatchesUpWithoutItsPauseBetweenReads() {
        SharedCatalog node = share("node", List.of());
        faults.fixedMillis = 20;
        throttleOnce();
        assertThat(world.runUntil(node.refresh()::isDone, 5_000)).isTrue();
        assertThat(world.runUntil(node.refresh()::isDone, 300)).isFalse();

        node.onJoined();
        world.runFor(10);
        CompletableFuture<Catalog> askedMeanwhile = node.refresh();
        assertThat(world.runUntil(node::hearsOfChanges, 90)).isTrue();
        assertThat(world.runUntil(askedMeanwhile::isDone, 100)).isTrue();
    }

    /** The slower reads end less than a pause before their lease does. */
    @ParameterizedTest
    @ValueSource(ints = {20, 700})
    void withNoControllerASearchWaitsForOneReadAtMostAndMissesNoChangeThatOutlastedItsLease(int readMillis) {
        SharedCatalog changer = share("running", List.of());
        faults = new SimStore.Faults();
        SharedCatalog node = share("node", List.of());
        RecentCatalog recent = new RecentCatalog(node);
        faults.fixedMillis = readMillis;
        AtomicInteger reads = throttleOnce();
        assertThat(world.runUntil(node.refresh()::isDone, 5_000)).isTrue();
        live = false;

        NavigableMap<Long, Long> versionsByTime = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));
        changer.onChange(changed -> versionsByTime.put(world.now(), changed.version()));
        List<CompletableFuture<Long>> waits = new ArrayList<>();
        for (int search = 0; search < 800; search++) {
            ShardId mark = new ShardId("change", search);
            if (search % 20 == 0) {
                var _ = changer.update(
                        old -> new Catalog(old.clusterUuid(), old.version(), old.indices(), List.of(mark)));
            }
            long sentAt = world.now();
            long promised = versionsByTime
                    .floorEntry(sentAt - SafetyTimes.CATALOG_LEASE)
                    .getValue();
            waits.add(recent.lookUp(Catalog::version, Duration.ZERO).thenApply(version -> {
                assertThat(version).isGreaterThanOrEqualTo(promised);
                return world.now() - sentAt;
            }));
            world.runFor(10);
        }
        world.runFor(2_000);

        assertThat(versionsByTime).hasSizeGreaterThan(20);
        assertThat(waits)
                .allSatisfy(wait -> assertThat(wait.getNow(Long.MAX_VALUE)).isLessThan(readMillis + 50L));
        assertThat(reads).hasValueLessThan(11);
    }

    /** Returns the count of the node's requests. */
    private AtomicInteger throttleOnce() {
        AtomicInteger requests = new AtomicInteger();
        faults.refused = key -> {
            if (requests.getAndIncrement() > 0) return false;
            throw new BlobException(BlobException.Kind.THROTTLED, key, null);
        };
        return requests;
    }

    private CatalogService.Change change(SharedCatalog node) {
        CompletableFuture<CatalogService.Change> change = node.update(same -> same);
        assertThat(world.runUntil(change::isDone, 10_000)).isTrue();
        return change.join();
    }

    private SharedCatalog share(String name, List<String> absent) {
        SimFibers fibers = new SimFibers(world);
        BlobStore store = new SimStore(world, objects, fibers, faults);
        CompletableFuture<BucketCatalog> opening =
                fibers.supply(() -> new BucketCatalog(fibers, new Bucket(fibers, _ -> store, Bucket.PART_BYTES)));
        assertThat(world.runUntil(opening::isDone, 10_000)).isTrue();
        fibers.start(opening.join()::keepFresh);
        var audience = new SharedCatalog.Audience(List.of(name.equals("absent") ? "running" : name), absent);
        SharedCatalog catalog =
                new SharedCatalog(fibers, opening.join(), network.connect(name, fibers), () -> audience, _ -> {});
        catalog.standOn(new SharedCatalog.Footing() {
            @Override
            public boolean isLiveMember() {
                return live;
            }

            @Override
            public long knownMillis() {
                return Math.max(0, world.now() - knownSince);
            }

            @Override
            public boolean knowsMembers() {
                return knowsMembers;
            }
        });
        return catalog;
    }
}
