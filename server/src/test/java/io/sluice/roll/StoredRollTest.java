package io.sluice.roll;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.format.Keys;
import io.sluice.format.Orders;
import io.sluice.format.Roll;
import io.sluice.sim.SimBucket;
import io.sluice.sim.SimFibers;
import io.sluice.sim.SimStore;
import io.sluice.sim.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The roll's three keys act as one that is replaced with {@code If-Match}. */
final class StoredRollTest {
    private World world = new World(1);
    private SimBucket objects = new SimBucket();
    private final SimStore.Faults faults = new SimStore.Faults();

    private <T> CompletableFuture<T> start(BiFunction<StoredRoll, Requests, T> node) {
        SimFibers fibers = new SimFibers(world);
        SimStore store = new SimStore(world, objects, fibers, faults);
        Requests requests = new Bucket(fibers, _ -> store, Bucket.PART_BYTES).requests(Priority.URGENT, () -> true);
        return fibers.supply(() -> node.apply(new StoredRoll(fibers), requests));
    }

    private <T> T run(BiFunction<StoredRoll, Requests, T> node) {
        CompletableFuture<T> result = start(node);
        world.runFor(3_000);
        assertThat(result).isCompleted();
        return result.join();
    }

    private static Roll roll(long version) {
        return new Roll(1, version, List.of(), 0, 0, Orders.NONE);
    }

    private void write(long version) {
        boolean won = run((stored, requests) -> stored.replace(requests, stored.read(requests), roll(version)));
        assertThat(won).isTrue();
    }

    private long read() {
        return run((stored, requests) -> stored.read(requests).roll().version());
    }

    private void fail(int key) {
        faults.refused = Keys.ROLL.get(key)::equals;
        faults.unwritable = faults.refused;
    }

    @Test
    void aChangeThatOneKeyMissedIsReadWhileAnotherFails() {
        for (int version = 0; version < 9; version++) {
            fail(version / 3);
            write(version);
            fail(version % 3);
            assertThat(read()).isEqualTo(version);
        }
    }

    @Test
    void aHalfMadeChangeThatWasReadStays() {
        write(1);
        faults.unwritable = key -> !key.equals(Keys.ROLL.getFirst());
        var _ = start((stored, requests) -> {
            long until = world.now() + 1_000;
            return stored.replace(requests.onlyWhile(() -> world.now() < until), stored.read(requests), roll(2));
        });
        world.runFor(3_000);
        assertThat(read()).as("two keys agree, so nothing need be written").isEqualTo(1);
        fail(2);
        assertThat(read()).isEqualTo(2);
        fail(0);
        assertThat(read()).isEqualTo(2);
    }

    @Test
    void oneWholeCopyIsEnough() {
        write(7);
        objects.objects().remove(Keys.ROLL.get(0));
        objects.objects().put(Keys.ROLL.get(1), new BlobStore.Blob(new byte[9], "damaged"));
        assertThat(read()).isEqualTo(7);
    }

    @Test
    void ofRivalChangesOneWinsAtMostAndIsReadWhicheverKeyFailsLater() {
        int wins = 0;
        for (int seed = 0; seed < 300; seed++) {
            world = new World(seed);
            objects = new SimBucket();
            faults.refused = faults.unwritable = _ -> false;
            write(0);
            if (seed % 4 < 3) fail(seed % 4);
            List<Long> winners = new ArrayList<>();
            for (long version : List.of(1L, 2L, 3L)) {
                var _ = start((stored, requests) -> {
                    StoredRoll.Found found = stored.read(requests);
                    return found.roll().version() == 0
                            && stored.replace(requests, found, roll(version))
                            && winners.add(version);
                });
            }
            world.runFor(3_000);
            assertThat(winners).as("seed %d", seed).hasSizeLessThan(2);
            wins += winners.size();
            long first = read();
            for (int key = 0; key < 3; key++) {
                fail(key);
                assertThat(read()).as("seed %d", seed).isEqualTo(first);
            }
            assertThat(winners).as("seed %d", seed).isSubsetOf(Set.of(first));
        }
        assertThat(wins).isGreaterThan(150);
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "0, 2", "1, 0", "1, 2", "2, 0", "2, 1"})
    void aMarkThatLostNeverUndoesTheChangeThatWon(int losersKey, int readersMissingKey) {
        race(roll(2), roll(1).challenged(7), losersKey);
        fail(readersMissingKey);
        assertThat(read()).isEqualTo(2);
    }

    /** A known issue: it should read the winner's. */
    @Test
    void aControllersChangeThatLostCanUndoAnothersIfEachMissesADifferentKey() {
        race(roll(2), roll(3), 0);
        fail(2);
        assertThat(read()).isEqualTo(3);
    }

    /** Two changes to one version, of which the loser reaches only one key, and the winner only the others. */
    private void race(Roll winner, Roll loser, int losersKey) {
        write(1);
        StoredRoll.Found base = run(StoredRoll::read);
        faults.unwritable = Keys.ROLL.get(losersKey)::equals;
        boolean won = run((stored, requests) -> stored.replace(requests, base, winner));
        faults.unwritable = _ -> false;
        boolean alsoWon = run((stored, requests) -> stored.replace(requests, base, loser));
        assertThat(List.of(won, alsoWon)).containsExactly(true, false);
    }

    @Test
    void aReadIsDatedFromTheTriesThatWereAnswered() {
        write(1);
        faults.refused = _ -> true;
        CompletableFuture<StoredRoll.Found> found = start(StoredRoll::read);
        world.runFor(6_000);
        faults.refused = _ -> false;
        assertThat(world.runUntil(found::isDone, 2_000)).isTrue();
        assertThat(found.join().at().ageMillis()).isLessThan(1_500);
    }
}
