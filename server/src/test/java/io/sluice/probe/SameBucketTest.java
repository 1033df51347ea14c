package io.sluice.probe;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.sim.SimBucket;
import io.sluice.sim.SimFibers;
import io.sluice.sim.SimStore;
import io.sluice.sim.World;
import io.sluice.transport.UnreachableException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SameBucketTest {
    private final SimBucket original = new SimBucket();
    private final SimBucket copy = new SimBucket();
    private World world = new World(1);
    private int reads;

    private final class Peer {
        final SimBucket objects;
        final SimFibers fibers = new SimFibers(world);
        final SimStore.Faults faults = new SimStore.Faults();
        final SameBucket vetting;

        Peer(SimBucket objects) {
            this.objects = objects;
            faults.refused = _ -> ++reads < 0;
            BlobStore store = new SimStore(world, objects, fibers, faults);
            vetting = new SameBucket(fibers, new Bucket(fibers, _ -> store, Bucket.PART_BYTES));
        }

        /** Whichever end agrees to talk, the two must have one bucket. */
        CompletableFuture<Void> connect(Peer called) {
            AtomicBoolean admitted = new AtomicBoolean();
            CompletableFuture<Void> vetted = vetting.vet(question -> {
                CompletableFuture<byte[]> reply = new CompletableFuture<>();
                world.after(
                        1,
                        () -> called.vetting.answer(question).thenAccept(answer -> {
                            admitted.set(answer.admits());
                            world.after(1, () -> {
                                if (answer.admits()) assertThat(called.objects).isSameAs(objects);
                                reply.complete(answer.reply());
                            });
                        }));
                return reply;
            });
            var _ = vetted.thenRun(
                    () -> world.after(0, () -> assertThat(admitted).isTrue()));
            return vetted;
        }

        boolean reaches(Peer called) {
            CompletableFuture<Void> vetted = connect(called);
            assertThat(world.runUntil(vetted::isDone, 10_000)).isTrue();
            if (vetted.isCompletedExceptionally())
                assertThat(vetted.exceptionNow()).isInstanceOf(UnreachableException.class);
            return !vetted.isCompletedExceptionally();
        }
    }

    private void mirror() {
        world.every(10, () -> copy.objects().putAll(original.objects()));
    }

    private List<Peer> start(int count) {
        return Stream.generate(() -> new Peer(original)).limit(count).toList();
    }

    @Test
    void aCopyThatHasEveryNonceOfTheOriginalIsAStrangerBothWays() {
        mirror();
        Peer home = new Peer(original);
        Peer moved = new Peer(copy);
        assertThat(home.reaches(new Peer(original))).isTrue();
        assertThat(moved.reaches(new Peer(copy))).isTrue();
        for (int tries = 0; tries < 5; tries++) {
            assertThat(home.reaches(moved)).isFalse();
            assertThat(moved.reaches(home)).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void requestsGrowWithNodesAndNotWithPairs(boolean hubCalls) {
        Peer hub = new Peer(original);
        List<Peer> nodes = start(200);
        List<CompletableFuture<Void>> joins = nodes.stream()
                .map(node -> hubCalls ? hub.connect(node) : node.connect(hub))
                .toList();
        world.runFor(10_000);
        assertThat(joins).allSatisfy(join -> assertThat(join).isCompleted());
        assertThat(reads).isEqualTo(2 * nodes.size());
        assertThat(original.objects()).hasSize(nodes.size() + 1);

        List<CompletableFuture<Void>> pairs = new ArrayList<>();
        for (Peer caller : nodes) nodes.forEach(called -> pairs.add(caller.connect(called)));
        world.runFor(10);
        assertThat(pairs).allMatch(pair -> pair.isDone() && !pair.isCompletedExceptionally());
        assertThat(reads).isEqualTo(2 * nodes.size());
    }

    @Test
    void aWholeClusterThatCallsOneRestartedNodeAsksTheBucketOnce() {
        List<Peer> nodes = start(50);
        nodes.forEach(node -> assertThat(nodes.getFirst().reaches(node)).isTrue());
        Peer restarted = new Peer(original);
        reads = 0;
        List<CompletableFuture<Void>> calls =
                nodes.stream().map(node -> node.connect(restarted)).toList();
        world.runFor(2_000);
        assertThat(calls).allSatisfy(call -> assertThat(call).isCompleted());
        assertThat(reads).isEqualTo(2);
    }

    @Test
    void nodesThatHaveMetAThirdNeedNoStore() {
        List<Peer> nodes = start(3);
        assertThat(nodes.get(0).reaches(nodes.get(1))).isTrue();
        assertThat(nodes.get(0).reaches(nodes.get(2))).isTrue();
        nodes.forEach(node -> node.faults.cutOffUntil = Long.MAX_VALUE);
        assertThat(nodes.get(2).reaches(nodes.get(1))).isTrue();
        assertThat(new Peer(original).reaches(nodes.get(1))).isFalse();
    }

    @Test
    void aNonceThatWasSweptIsStoredAgain() {
        Peer old = new Peer(original);
        assertThat(old.reaches(new Peer(original))).isTrue();
        world.runFor(ProbeKeys.KEPT_MILLIS);
        original.objects().clear();
        assertThat(old.reaches(new Peer(original))).isTrue();
    }

    @Test
    void underFaultsNoTwoBucketsJoinAndAfterwardsAllOfOneBucketMeet() {
        for (int seed = 0; seed < 20; seed++) {
            world = new World(seed);
            mirror();
            List<Peer> running = new ArrayList<>();
            for (int step = 0; step < 200; step++) {
                if (running.size() == 8) running.remove(world.random().nextInt(8));
                Peer started = new Peer(world.random().nextBoolean() ? original : copy);
                started.faults.rate = 0.1;
                running.add(started);
                for (int call = 0; call < 4; call++) {
                    var _ = running.get(world.random().nextInt(running.size()))
                            .connect(running.get(world.random().nextInt(running.size())));
                }
                world.runFor(world.random().nextLong(20));
            }
            running.forEach(node -> node.faults.rate = 0);
            world.runFor(15_000);
            for (Peer called : running)
                assertThat(running.getFirst().reaches(called))
                        .isEqualTo(running.getFirst().objects.equals(called.objects));
            original.objects().clear();
            copy.objects().clear();
        }
    }
}
