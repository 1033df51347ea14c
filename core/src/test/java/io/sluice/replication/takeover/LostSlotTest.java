package io.sluice.replication.takeover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.binary.AtFeatureLevel;
import io.sluice.blob.BlobException;
import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.blob.StoreRequest;
import io.sluice.format.Extent;
import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.format.LogSlot;
import io.sluice.format.Owner;
import io.sluice.format.Pointer;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.ThreadFibers;
import io.sluice.sim.InstantStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** A slot that has vanished is not the log's end wherever a later slot shows that it was stored. */
final class LostSlotTest {
    private static final String DEAD = "a-0123456789abcdef";
    private static final ShardId SHARD = new ShardId("u", 0);
    private static final int MEMORY_BYTES = 64_000;
    private static final Head SEALED = Head.empty(DEAD).seal(Head.LOG_OPEN);

    private final Fibers fibers = new ThreadFibers();
    private final InstantStore store = new InstantStore();
    private final Requests requests =
            new Bucket(fibers, _ -> store, Bucket.PART_BYTES).requests(Priority.URGENT, () -> true);
    private final Seals seals = new Seals(fibers, requests);

    @Test
    void anySlotButTheLastIsMissed() {
        for (int lost = 0; lost < 19; lost++) {
            writeLog(20, slot -> slot);
            store.remove(Keys.log(DEAD, lost));
            assertThat(seal().range().to()).as("without slot %d", lost).isEqualTo(20);
        }
    }

    @Test
    void aGapLongerThanAnyReadAheadIsMissed() {
        writeLog(200, slot -> slot);
        for (int slot = 0; slot < 199; slot++) store.remove(Keys.log(DEAD, slot));
        assertThat(seal().range().to()).isEqualTo(200);
    }

    @Test
    void theReadsAheadStandInForAListingThatIsRefused() {
        store.fault = (verb, _) -> verb == StoreRequest.Verb.LIST ? BlobException.Kind.REFUSED : null;
        writeLog(6, slot -> slot);
        store.remove(Keys.log(DEAD, 4));
        assertThat(seal().range().to()).isEqualTo(6);
    }

    @Test
    void slotsThatSayNothingProveALossByTheirNumber() {
        writeLog(4 + LogSlot.MAX_IN_FLIGHT + 1, _ -> 0);
        store.remove(Keys.log(DEAD, 4));
        assertThat(seal().range().to()).isEqualTo(4 + LogSlot.MAX_IN_FLIGHT + 1);
    }

    @Test
    void aGapThatACrashCanLeaveEndsTheLog() {
        writeLog(4 + LogSlot.MAX_IN_FLIGHT, slot -> Math.min(slot, 4));
        store.remove(Keys.log(DEAD, 4));
        assertThat(replay(seal())).hasSize(4);
    }

    /** A marker that is sent may land late, once cleanup has freed the slot. */
    @Test
    void noMarkerIsSentForASlotThatWasStoredJustAfterItWasRead() {
        writeLog(6, slot -> slot);
        List<StoreRequest.Verb> verbs = new CopyOnWriteArrayList<>();
        store.fault = (verb, key) -> {
            if (!key.equals(Keys.log(DEAD, 3))) return null;
            verbs.add(verb);
            return verbs.size() == 1 ? BlobException.Kind.NOT_FOUND : null;
        };
        assertThat(replay(seal())).hasSize(6);
        assertThat(verbs).doesNotContain(StoreRequest.Verb.PUT);
    }

    @Test
    void aLogThatCleanupIsRemovingHasLostNothing() {
        writeLog(20, slot -> slot);
        store.set(Keys.head(DEAD), SEALED.seal(20).encode());
        store.remove(Keys.log(DEAD, 4));
        assertThat(seal().range().to()).isEqualTo(4);
    }

    @Test
    void theReplayNamesTheSlotUntilItIsPutBack() {
        writeLog(6, slot -> slot);
        Owner.LogRange range = seal().range();
        String key = Keys.log(DEAD, 5);
        byte[] backup = store.bytes(key);
        store.remove(key);
        assertThatThrownBy(() -> survey(range, false)).hasMessageContaining("is gone");
        assertThatThrownBy(() -> replay(survey(range, true)))
                .hasMessageContaining(key + " is damaged (the store has lost");
        store.set(key, backup);
        assertThat(replay(survey(range, true))).hasSize(6);
    }

    @Test
    void theBackupOfAnotherSlotMendsNothing() {
        writeLog(6, slot -> slot);
        Owner.LogRange range = seal().range();
        String key = Keys.log(DEAD, 5);
        LogSlot ofAnotherShard = new LogSlot(false, List.of(new LogSlot.Item(new ShardId("v", 0), 1, new byte[1])), 5);

        for (byte[] wrong :
                List.of(store.bytes(Keys.log(DEAD, 4)), ofAnotherShard.encodeFor(Keys.log("b-0123456789abcdef", 5)))) {
            store.set(key, wrong);
            assertThatThrownBy(() -> replay(seal()))
                    .hasMessageContaining(key + " is damaged (it was written under another key");
            assertThatThrownBy(() -> replay(survey(range, true))).hasMessageContaining(key + " is damaged");
        }
        store.set(key, LogSlot.SEAL.encode());
        assertThatThrownBy(() -> survey(range, true)).hasMessageContaining(key);
    }

    @Test
    void aSealThatIsCopiedOverASlotIsADamagedSlot() {
        copyASealOverTheLastOfSixSlots();

        assertThatThrownBy(() -> replay(seal()))
                .hasMessageContaining(Keys.log(DEAD, 5) + " is damaged (it was written under another key");
    }

    /** A known issue: the replay should fail. These seals are all alike, and no owner record has this log's end yet. */
    @Test
    @AtFeatureLevel(1)
    void aSealOfFeatureLevelOneThatIsCopiedOverASlotEndsTheLogThere() {
        copyASealOverTheLastOfSixSlots();

        assertThat(replay(seal(6))).hasSize(5);
    }

    private void copyASealOverTheLastOfSixSlots() {
        writeLog(2, slot -> slot);
        byte[] seal = store.bytes(Keys.log(DEAD, seal().range().to()));
        writeLog(6, slot -> slot);
        store.set(Keys.log(DEAD, 5), seal);
    }

    @Test
    void aWitnessShowsThatTheLastSlotsAreLost() {
        writeLog(4, slot -> slot);
        SealedLog log = seal(6);
        assertThat(log.range().to()).isEqualTo(6);
        assertThatThrownBy(() -> replay(log)).hasMessageContaining(Keys.log(DEAD, 4) + " is damaged");
    }

    @Test
    void aBucketThatHasGoneFarBackGetsOneMarker() {
        writeLog(4, slot -> slot);
        SealedLog log = seal(20_000);
        assertThat(log.range().to()).isEqualTo(5);
        assertThatThrownBy(() -> replay(log)).hasMessageContaining(Keys.log(DEAD, 4) + " is damaged");
    }

    @Test
    void aLongLostTailIsMarkedWhole() {
        writeLog(4, slot -> slot);
        assertThat(seal(600).range().to()).isEqualTo(600);
    }

    @Test
    void onlyTheSlotsThatWereGivenUpAreLeftOut() {
        writeLog(6, slot -> slot);
        store.remove(Keys.log(DEAD, 1));
        store.remove(Keys.log(DEAD, 2));
        SealedLog log = seal();
        assertThatThrownBy(() -> replay(log, Keys.log(DEAD, 1))).hasMessageContaining(Keys.log(DEAD, 2));
        assertThat(replay(log, Keys.log(DEAD, 1), Keys.log(DEAD, 2))).hasSize(4);
    }

    private void writeLog(int slots, LongUnaryOperator storedBelow) {
        store.keys().forEach(store::remove);
        store.set(Keys.head(DEAD), SEALED.encode());
        List<LogSlot.Item> items = List.of(new LogSlot.Item(SHARD, 1, new byte[1]));
        for (int slot = 0; slot < slots; slot++)
            store.set(
                    Keys.log(DEAD, slot),
                    new LogSlot(false, items, storedBelow.applyAsLong(slot)).encodeFor(Keys.log(DEAD, slot)));
    }

    /** Of a checkpoint in term 1. */
    static Owner.Base base(String... givenUp) {
        Pointer checkpoint = new Pointer(new CheckpointId(1, 1), new Extent("pack", 0, 0), 0);
        return new Owner.Base(checkpoint, null, List.of(), List.of(), List.of(givenUp), null);
    }

    private SealedLog seal() {
        return seal(0);
    }

    private SealedLog seal(long witnessed) {
        return fibers.supply(() -> seals.sealLog(SEALED, MEMORY_BYTES, CompletableFuture.completedFuture(witnessed)))
                .join();
    }

    private SealedLog survey(Owner.LogRange range, boolean needed) {
        return fibers.supply(() -> seals.survey(range, MEMORY_BYTES, () -> needed))
                .join();
    }

    private List<LogSlot.Item> replay(SealedLog log, String... givenUp) {
        List<LogSlot.Item> items = new ArrayList<>();
        fibers.run(() -> new ShardLog(new SlotBuffer(fibers, requests, MEMORY_BYTES), log, SHARD, base(givenUp))
                        .replay(items::addAll, () -> {}))
                .join();
        return items;
    }
}
