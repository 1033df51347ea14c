package io.sluice.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.format.Keys;
import io.sluice.format.Orders;
import io.sluice.format.Roll;
import io.sluice.roll.StoredRoll;
import io.sluice.sim.SimBucket;
import io.sluice.sim.SimFibers;
import io.sluice.sim.SimStore;
import io.sluice.sim.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(ints = {3, 4})
final class OldClusterCheckTest {
    private final World world = new World(1);
    private final SimBucket objects = new SimBucket();
    private final SimStore.Faults faults = new SimStore.Faults();
    private SimFibers oldNode;

    /** Release 0.3.0 names no controller, and its roll has version 3. */
    @Parameter
    int format;

    @BeforeEach
    void runTheOlderRelease() {
        oldNode = keepRoll(format == 3 ? "" : "old", 1);
        world.runFor(1_000);
    }

    @Test
    void anOlderNodeThatKeepsRunningIsNamedAndCanStillReadItsRoll() {
        world.every(
                10,
                () -> assertThat(Keys.ROLL)
                        .allMatch(key -> objects.objects().get(key).bytes()[3] == format));
        List<CompletableFuture<Void>> nodes =
                Stream.generate(this::pass).limit(30).toList();
        world.runFor(30_000);
        for (CompletableFuture<Void> passed : nodes) {
            assertThat(passed).isDone();
            assertThatThrownBy(passed::join)
                    .hasMessageContaining("the nodes [old] still run an older release")
                    .hasMessageContaining("Stop every node");
        }
    }

    @Test
    void aWholeClusterPassesOnceTheOlderNodesHaveStopped() {
        oldNode.kill();
        List<CompletableFuture<Void>> nodes =
                Stream.generate(this::pass).limit(300).toList();
        world.runFor(8_000);
        assertThat(nodes).noneMatch(CompletableFuture::isDone);
        world.runFor(12_000);
        assertThat(nodes).allSatisfy(passed -> assertThat(passed).isCompleted());
    }

    @Test
    void anOutageOfTheStoreDoesNotCountAsTheirSilence() {
        CompletableFuture<Void> passed = pass();
        world.runFor(600);
        faults.cutOffUntil = world.now() + 60_000;
        world.runFor(90_000);
        assertThat(passed).isCompletedExceptionally();
    }

    @Test
    void aControllerOfThisReleaseIsNoOlderNode() {
        oldNode.kill();
        CompletableFuture<Void> passed = pass();
        world.runFor(1_000);
        keepRoll("new", 2);
        world.runFor(2_000);
        assertThat(passed).isCompleted();
    }

    private SimFibers keepRoll(String controller, int level) {
        List<Roll.Entry> entries = List.of(new Roll.Entry("old", "old:1", true, 1, false, 1));
        Roll roll = new Roll(1, 1, entries, 0, Orders.NONE, new Roll.Office(controller, false, level));
        SimFibers fibers = new SimFibers(world);
        Requests requests = open(fibers).requests(Priority.URGENT, () -> true);
        StoredRoll stored = new StoredRoll(fibers);
        fibers.start(() -> {
            while (true) {
                StoredRoll.Found found = stored.read(requests);
                if (!roll.equals(found.roll())) stored.replace(requests, found, roll);
                fibers.sleep(2_000);
            }
        });
        return fibers;
    }

    private CompletableFuture<Void> pass() {
        SimFibers fibers = new SimFibers(world);
        return fibers.run(new OldClusterCheck(fibers, open(fibers))::pass);
    }

    private Bucket open(SimFibers fibers) {
        SimStore store = new SimStore(world, objects, fibers, faults);
        return new Bucket(fibers, _ -> store, Bucket.PART_BYTES);
    }
}
