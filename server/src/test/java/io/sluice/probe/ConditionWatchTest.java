package io.sluice.probe;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.cluster.FakeView;
import io.sluice.cluster.Layout;
import io.sluice.sim.SimBucket;
import io.sluice.sim.SimFibers;
import io.sluice.sim.SimNetwork;
import io.sluice.sim.SimStore;
import io.sluice.sim.World;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Two sites are two buckets to a key that has not been replicated yet. */
final class ConditionWatchTest {
    private final World world = new World(1);
    private final SimNetwork network = new SimNetwork(world);
    private final SimBucket site = new SimBucket();

    @Test
    void nodesThatWriteToTwoSitesAllStopWriting() {
        List<Bucket> nodes = List.of(start("a", site), start("b", site), start("c", new SimBucket()));
        world.runFor(5_000);
        assertThat(nodes).allSatisfy(node -> assertThat(node.health().unsafe()).contains("[a] and [c]"));
    }

    @Test
    void oneSitePassesAndKeepsNothing() {
        List<Bucket> nodes = List.of(start("a", site), start("b", site), start("c", site));
        world.runFor(50_000);
        assertThat(nodes).allSatisfy(node -> assertThat(node.health().unsafe()).isNull());
        assertThat(site.objects()).isEmpty();
    }

    @Test
    void aStoreThatIgnoresConditionsIsFoundOutBeforeTheCallerOfTheTestGoesOn() {
        SimFibers fibers = new SimFibers(world);
        Bucket bucket = start("a", fibers, ignoringConditions(storeOf(site, fibers)));
        world.runFor(1_000);
        assertThat(bucket.health().unsafe()).isNull();

        CompletableFuture<String> known = fibers.supply(() -> {
            bucket.testConditions();
            return String.valueOf(bucket.health().unsafe());
        });
        assertThat(world.runUntil(known::isDone, 1_000)).isTrue();
        assertThat(known.join()).contains("not atomic");
    }

    private static BlobStore ignoringConditions(BlobStore store) {
        return (BlobStore) Proxy.newProxyInstance(
                BlobStore.class.getClassLoader(), new Class<?>[] {BlobStore.class}, (_, method, arguments) -> {
                    if (!method.getName().equals("put")) return method.invoke(store, arguments);
                    // A racer's body waits for the others, which one thread cannot read.
                    return store.put((String) arguments[0], BlobStore.Body.of(new byte[1]), BlobStore.Condition.NONE);
                });
    }

    private BlobStore storeOf(SimBucket objects, SimFibers fibers) {
        return new SimStore(world, objects, fibers, new SimStore.Faults());
    }

    private Bucket start(String name, SimBucket objects) {
        SimFibers fibers = new SimFibers(world);
        return start(name, fibers, storeOf(objects, fibers));
    }

    private Bucket start(String name, SimFibers fibers, BlobStore store) {
        Bucket bucket = new Bucket(fibers, _ -> store, Bucket.PART_BYTES);
        SortedMap<String, Layout.Member> members = new TreeMap<>();
        for (String node : List.of("a", "b", "c")) members.put(node, new Layout.Member(node, "", "", "", true, false));
        FakeView view = new FakeView(name);
        view.accept(new Layout(1, 1, "a", members, new TreeMap<>()));
        ConditionWatch watch = new ConditionWatch(fibers, bucket, network.connect(name, fibers), view);
        fibers.start(() -> watch.run(60_000));
        return bucket;
    }
}
