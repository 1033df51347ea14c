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
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The roll's three keys act as one that is replaced with {@code If-Match}. */
final class StoredRollTest {
    private static final Roll.Office OFFICE = new Roll.Office("node", false, 1);

    private World world = new World(1);
    private SimBucket objects = new SimBucket();
    private final SimStore.Faults faults = new SimStore.Faults();

    private <T> CompletableFuture<T> start(BiFunction<StoredRoll, Requests, T> node) {
        return start(new SimFibers(world), faults, node);
    }

    private <T> CompletableFuture<T> start(
            SimFibers fibers, SimStore.Faults own, BiFunction<StoredRoll, Requests, T> node) {
        SimStore store = new SimStore(world, objects, fibers, own);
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
        return new Roll(1, version, List.of(), 0, Orders.NONE, OFFICE);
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
        leaveHalfMade(0);
        fail(2);
        assertThat(read()).isEqualTo(2);
        fail(0);
        assertThat(read()).isEqualTo(2);
    }

    @Test
    void aHalfMadeChangeThatNoReadMeetsHoldsUpOnlyOneTry() {
        leaveHalfMade(2);
        faults.unwritable = Keys.ROLL.getFirst()::equals;
        boolean won = run((stored, requests) -> stored.replace(requests, stored.read(requests), roll(3)));
        assertThat(won).isFalse();
        write(3);
    }

    /** Version 2 reaches only that key. */
    private void leaveHalfMade(int reached) {
        write(1);
        faults.unwritable = key -> !key.equals(Keys.ROLL.get(reached)) && hasPromised(key);
        var _ = start((stored, requests) -> {
            long until = world.now() + 1_000;
            return stored.replace(requests.onlyWhile(() -> world.now() < until), stored.read(requests), roll(2));
        });
        world.runFor(3_000);
        assertThat(read()).as("two keys agree, so nothing need be written").isEqualTo(1);
    }

    private boolean hasPromised(String key) {
        return Roll.Vote.decode(objects.objects().get(key).bytes()).bidder() != 0;
    }

    @Test
    void oneWholeCopyIsEnough() {
        write(7);
        objects.objects().remove(Keys.ROLL.get(0));
        damage(1);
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

    @ParameterizedTest
    @CsvSource({"0, 1", "0, 2", "1, 0", "1, 2", "2, 0", "2, 1"})
    void aControllersChangeThatLostNeverUndoesAnothers(int losersKey, int readersMissingKey) {
        race(roll(2), roll(3), losersKey);
        fail(readersMissingKey);
        assertThat(read()).isEqualTo(2);
    }

    /** Each change adds a name, so a roll spells out the changes that it descends from. */
    @Test
    void allNodesSeeOneHistoryWhileKeysFailDifferentlyForEach() {
        int changes = 0;
        for (int seed = 0; seed < 200; seed++) {
            world = new World(seed);
            objects = new SimBucket();
            List<Roll.Entry> history = new ArrayList<>();
            List<CompletableFuture<Boolean>> nodes = new ArrayList<>();
            for (int node = 0; node < 2 + seed % 3; node++) nodes.add(keepAddingNames(history, seed % 2 * 0.03));
            world.runFor(90_000);
            for (CompletableFuture<Boolean> node : nodes)
                assertThat(node).as("seed %d", seed).isCompleted();
            changes += history.size();
        }
        assertThat(changes).isGreaterThan(2_000);
    }

    /** For 30 s. {@code history} is the longest roll that any node has read or won. */
    private CompletableFuture<Boolean> keepAddingNames(List<Roll.Entry> history, double faultRate) {
        SimStore.Faults own = new SimStore.Faults();
        own.rate = faultRate;
        world.every(world.random().nextLong(100, 2_000), () -> {
            own.refused = someKeys()::contains;
            own.unwritable = someKeys()::contains;
        });
        SimFibers fibers = new SimFibers(world);
        return start(fibers, own, (stored, requests) -> {
            while (world.now() < 30_000) {
                long until = world.now() + world.random().nextLong(3_000);
                try {
                    addName(stored, requests.onlyWhile(() -> world.now() < until), history);
                } catch (CancellationException _) {
                    // As if it had died halfway.
                }
                fibers.sleep(world.random().nextLong(300));
            }
            return true;
        });
    }

    private List<String> someKeys() {
        return Keys.ROLL.stream().filter(_ -> world.random().nextInt(5) == 0).toList();
    }

    private void addName(StoredRoll stored, Requests requests, List<Roll.Entry> history) {
        int knownBefore = history.size();
        StoredRoll.Found found = stored.read(requests);
        List<Roll.Entry> names =
                new ArrayList<>(found.roll() == null ? List.of() : found.roll().entries());
        assertThat(names).hasSizeGreaterThanOrEqualTo(knownBefore);
        extend(history, names);
        names.add(new Roll.Entry("", "", true, world.random().nextLong(), false, 1));
        if (stored.replace(requests, found, new Roll(1, 1, names, 0, Orders.NONE, OFFICE))) extend(history, names);
    }

    private static void extend(List<Roll.Entry> history, List<Roll.Entry> seen) {
        int shared = Math.min(history.size(), seen.size());
        assertThat(seen.subList(0, shared)).isEqualTo(history.subList(0, shared));
        history.addAll(seen.subList(shared, seen.size()));
    }

    /** A mark that stays for 8 s lets a second cluster start. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hundredsOfNodesUndoAMarkWithoutOutbiddingEachOther(boolean aKeyFails) {
        write(1);
        if (aKeyFails) fail(0);
        Set<Long> undone = new HashSet<>();
        for (int node = 0; node < 300; node++) {
            SimFibers fibers = new SimFibers(world);
            var _ = start(fibers, faults, (stored, requests) -> {
                for (fibers.sleep(world.random().nextLong(1_000)); undone.size() < 10; fibers.sleep(1_000)) {
                    StoredRoll.Found found = stored.read(requests);
                    if (found.roll().challenge() == 0) undone.add(found.roll().version());
                    else stored.replace(requests, found, found.roll().challenged(0));
                }
                return true;
            });
        }
        for (long version = 2; version <= 10; version++) {
            Roll marked = roll(version).challenged(7);
            world.runFor(2_000);
            var _ = start((stored, requests) -> stored.replace(requests, stored.read(requests), marked));
            assertThat(world.runUntil(() -> undone.contains(marked.version()), 3_000))
                    .isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "2, false", "0, true", "1, true", "2, true"})
    void aDamagedOrMissingCopyIsReplacedThoughNothingChanges(int number, boolean missing) {
        write(7);
        String key = Keys.ROLL.get(number);
        Roll.Vote whole = Roll.Vote.decode(objects.objects().remove(key).bytes());
        if (!missing) damage(number);
        CompletableFuture<?> reads = start((stored, requests) ->
                Stream.generate(() -> stored.read(requests)).limit(30).toList());
        world.runFor(10_000);
        assertThat(reads).isCompleted();
        Roll.Vote mended = Roll.Vote.decode(objects.objects().get(key).bytes());
        assertThat(mended.accepted()).isEqualTo(whole.accepted());
        assertThat(mended.promised()).isGreaterThanOrEqualTo(whole.promised());
        for (String other : Keys.ROLL)
            assertThat(objects.objects().get(other).bytes()).isEqualTo(mended.encode());
    }

    @Test
    void aDamagedCopyDoesNotHelpAnOldOneToAMajority() {
        write(1);
        fail(0);
        write(2);
        damage(1);
        fail(2);
        CompletableFuture<StoredRoll.Found> found = start(StoredRoll::read);
        world.runFor(5_000);
        faults.refused = _ -> false;
        assertThat(world.runUntil(found::isDone, 3_000)).isTrue();
        assertThat(found.join().roll().version()).isEqualTo(2);
    }

    @Test
    void twoKeysGoOnBesideOneThatCannotBeMended() {
        write(1);
        damage(0);
        faults.unwritable = Keys.ROLL.getFirst()::equals;
        CompletableFuture<Integer> refusals = start((stored, requests) -> {
            int refused = 0;
            for (int version = 2; version <= 20; version++)
                if (!stored.replace(requests, stored.read(requests), roll(version))) refused++;
            return refused;
        });

        assertThat(world.runUntil(refusals::isDone, 60_000)).isTrue();
        assertThat(refusals.join()).isLessThanOrEqualTo(1);
        assertThat(read()).isEqualTo(20);
    }

    @Test
    void aRoundThatCountedOnADamagedKeyCannotWin() {
        assertThat(aWonChangeIsMissed(new SimStore.Faults())).isFalse();
    }

    @Test
    void norCanItIfTheOtherKeysRefusedTheRepairsWrites() {
        SimStore.Faults repairs = new SimStore.Faults();
        repairs.unwritable = Keys.ROLL.subList(1, 3)::contains;
        assertThat(aWonChangeIsMissed(repairs)).isFalse();
    }

    /** The first key takes a change and is damaged. Another node rebuilds it, and then the last key takes that change too. */
    private boolean aWonChangeIsMissed(SimStore.Faults ofRepair) {
        write(1);
        faults.unwritable = key -> !key.equals(Keys.ROLL.getFirst()) && hasPromised(key);
        CompletableFuture<Boolean> slow =
                start((stored, requests) -> stored.replace(requests, stored.read(requests), roll(2)));
        world.runFor(1_000);
        damage(0);
        SimFibers fibers = new SimFibers(world);
        var _ = start(
                fibers,
                ofRepair,
                (_, requests) -> RollKey.fetch(fibers, requests, Keys.ROLL.getFirst(), new SeenKeys()));
        world.runFor(2_000);
        faults.unwritable = Keys.ROLL.get(1)::equals;
        world.runFor(10_000);
        fail(2);
        return slow.getNow(false) && read() != 2;
    }

    @Test
    void aCopyThatHasVanishedDoesNotHelpAnOldOneToAMajority() {
        write(1);
        assertThat(readAfterACopyVanished(true)).isEqualTo(2);
    }

    @Test
    void aNewNodeLearnsFromAnotherKeyThatACopyHasVanished() {
        boolean won = run((stored, requests) -> {
            boolean all = true;
            for (int change = 0; change < 3; change++) all &= stored.replace(requests, stored.read(requests), roll(1));
            return all;
        });
        assertThat(won).isTrue();
        assertThat(readAfterACopyVanished(false)).isEqualTo(2);
    }

    /** The key that is left dates from before any node had seen all three. */
    @Test
    void aNewNodeTellsAVanishedCopyOfANewRollFromOneThatNeverWas() {
        write(1);
        assertThat(readAfterACopyVanished(false)).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void itDoesSoWhicheverKeyFailedAtTheFirstStart(int key) {
        fail(key);
        write(1);
        assertThat(readAfterACopyVanished(false)).isEqualTo(2);
    }

    /** It looks just like the last case, apart from the missing key's mark. */
    @Test
    void aKeyThatNeverWasStandsInAtOnceForOneThatFails() {
        fail(1);
        write(1);
        fail(2);
        assertThat(read()).isEqualTo(1);
        write(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aFirstStartNeedsOnlyTwoOfTheMarks(int key) {
        faults.refused = faults.unwritable = ("begun/" + Keys.ROLL.get(key))::equals;
        write(1);
        assertThat(read()).isEqualTo(1);
    }

    @Test
    void aNodeThatSawNoKeysLongAgoCannotBringALostOneBackEmpty() {
        StoredRoll.Found none = run(StoredRoll::read);
        fail(0);
        write(1);
        objects.objects().remove(Keys.ROLL.get(1));
        fail(2);
        CompletableFuture<Boolean> late = start((stored, requests) -> stored.replace(requests, none, roll(2)));
        world.runFor(5_000);
        faults.refused = faults.unwritable = _ -> false;
        assertThat(world.runUntil(late::isDone, 10_000)).isTrue();
        assertThat(late.join()).isFalse();
        assertThat(read()).isEqualTo(1);
    }

    /** It reads the first key before that is lost and rebuilt without version 2, and the second after a late write of that version. */
    @Test
    void aSlowReadDoesNotCountAVoteThatIsGone() {
        write(1);
        BlobStore.Blob old = objects.objects().get(Keys.ROLL.get(0));
        Roll.Version next = new Roll.Version(Roll.Vote.decode(old.bytes()).promised() + 1, roll(2));
        BlobStore.Blob halfMade = new BlobStore.Blob(Roll.Vote.accepting(next).encode(), "half made");
        objects.objects().put(Keys.ROLL.get(0), halfMade);
        faults.refused = Keys.ROLL.subList(1, 3)::contains;
        CompletableFuture<StoredRoll.Found> found = start(StoredRoll::read);
        world.runFor(1_000);
        objects.objects().put(Keys.ROLL.get(0), old);
        objects.objects().put(Keys.ROLL.get(1), halfMade);
        fail(2);
        assertThat(world.runUntil(found::isDone, 5_000)).isTrue();
        fail(1);
        assertThat(read()).isEqualTo(found.join().roll().version());
    }

    /** One key missed version 2, another is deleted, and the third fails for a while. */
    private long readAfterACopyVanished(boolean hasReadBefore) {
        SimFibers fibers = new SimFibers(world);
        CompletableFuture<StoredRoll.Found> found = start(fibers, faults, (stored, requests) -> {
            if (hasReadBefore) stored.read(requests);
            fibers.sleep(6_000);
            return stored.read(requests);
        });
        world.runFor(1_000);
        fail(0);
        write(2);
        objects.objects().remove(Keys.ROLL.get(1));
        fail(2);
        world.runFor(8_000);
        faults.refused = faults.unwritable = _ -> false;
        assertThat(world.runUntil(found::isDone, 10_000)).isTrue();
        return found.join().roll().version();
    }

    private void damage(int key) {
        objects.objects().put(Keys.ROLL.get(key), new BlobStore.Blob(new byte[9], "damaged"));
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
