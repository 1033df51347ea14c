package io.sluice.replication.takeover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.BlobException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.format.LogSlot;
import io.sluice.id.ShardId;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.ThreadFibers;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A log of any length, such as release 0.1.0 could leave, is replayed in little memory, and never past damage. */
final class LongLogTest {
    private static final String DEAD = "a~1";
    private static final int SHARDS = 3;
    private static final int SLOTS = 400;
    private static final int MEMORY_BYTES = 64_000;
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private final Fibers fibers = new ThreadFibers();
    private final Map<String, byte[]> objects = new HashMap<>();
    private final Requests requests =
            new Bucket(fibers, _ -> store(), Bucket.PART_BYTES).requests(Priority.URGENT, () -> true);
    private final SlotBuffer buffer = new SlotBuffer(fibers, requests, MEMORY_BYTES);
    private long bytesRead;

    @Test
    void shardsGetEveryRecordInOrderWhileLittleIsReadAhead() {
        writeLog(slot -> slot % 10 == 0 ? 10 : 5_000);
        SealedLog log = seal();
        assertThat(log.range().to()).isEqualTo(SLOTS);
        assertThat(log.slots().stream()
                        .filter(slot -> slot.content() != null)
                        .mapToLong(SealedLog.Slot::length)
                        .sum())
                .isBetween(1L, (long) MEMORY_BYTES);
        assertThat(bytesRead).as("of 5 MB").isLessThan(8 * MEMORY_BYTES);

        bytesRead = 0;
        List<Integer> numbers = fibers.supply(() ->
                        replay(log, 0, slot -> assertThat(bytesRead).isLessThan(15_100L * slot + MEMORY_BYTES)))
                .join();
        assertThat(numbers).isEqualTo(IntStream.range(0, SLOTS).boxed().toList());
    }

    @Test
    void shardsAtDifferentSpeedsFinishThoughSomeSlotsAreOverTheLimit() {
        writeLog(slot -> slot % 50 == 7 ? MEMORY_BYTES : 3_000);
        SealedLog log = seal();
        List<CompletableFuture<List<Integer>>> replays = IntStream.range(0, SHARDS)
                .mapToObj(shard ->
                        fibers.supply(() -> replay(log, shard, slot -> fibers.sleep(slot % 9 == shard ? shard : 0))))
                .toList();
        for (CompletableFuture<List<Integer>> replay : replays)
            assertThat(replay.orTimeout(1, TimeUnit.MINUTES).join())
                    .isEqualTo(IntStream.range(0, SLOTS).boxed().toList());
    }

    @Test
    void slotsCountAsTheyAreUnpacked() {
        byte[] zeros = new LogSlot(false, List.of(new LogSlot.Item(new ShardId("u", 0), 1, new byte[30_000]))).encode();
        assertThat(zeros.length).isLessThan(100);
        for (int slot = 0; slot < SLOTS; slot++) objects.put(Keys.log(DEAD, slot), zeros);
        SealedLog log = seal();
        assertThat(log.slots()).filteredOn(slot -> slot.content() != null).hasSize(2);
        assertThat(fibers.supply(() -> replay(log, 0, _ -> {})).join()).hasSize(SLOTS);
    }

    @Test
    void aLogThatIsRemovedMeanwhileCancelsTheReplay() {
        writeLog(_ -> 5_000);
        SealedLog log = seal();
        objects.put(Keys.log(DEAD, 200), LogSlot.SEAL.encode());
        assertThatThrownBy(() -> fibers.supply(() -> replay(log, 0, _ -> {})).join())
                .hasRootCauseInstanceOf(CancellationException.class)
                .hasMessageContaining("is gone");
    }

    @Test
    void whicheverBitOfTheLastSlotFlipsItsShardStopsAndMostlyNoOther() {
        byte[] whole = new LogSlot(false, List.of(new LogSlot.Item(new ShardId("u", 0), 1, new byte[40]))).encode();
        int othersStopped = 0;
        for (int bit = 0; bit < whole.length * Byte.SIZE; bit++) {
            objects.put(Keys.log(DEAD, 0), flipped(whole, bit));
            SealedLog log = seal();
            assertThat(replayed(log, 0, _ -> {}))
                    .failsWithin(PATIENCE)
                    .withThrowableThat()
                    .withMessageContaining("log/0 is damaged");
            othersStopped += replayed(log, 1, _ -> {})
                    .handle((_, failure) -> failure == null ? 0 : 1)
                    .join();
        }
        assertThat(othersStopped).as("the bits of the list of shards").isEqualTo(3 * Integer.SIZE);
    }

    @Test
    void aGapAfterADamagedSlotIsBlamedOnIt() {
        writeLog(_ -> 100);
        objects.put(Keys.log(DEAD, 200), new byte[300]);
        IntConsumer gapAt201 = slot -> {
            if (slot == 201) throw new CorruptDataException("some are missing");
        };
        assertThat(replayed(seal(), 0, gapAt201))
                .failsWithin(PATIENCE)
                .withThrowableThat()
                .withMessageContaining("log/200 is damaged");
    }

    @Test
    void aSealWithAFlippedBitStillEndsTheLog() {
        byte[] seal = LogSlot.SEAL.encodeFor(Keys.log(DEAD, 0));
        for (int bit = 0; bit < seal.length * Byte.SIZE; bit++) {
            objects.put(Keys.log(DEAD, 0), flipped(seal, bit));
            assertThat(seal().slots()).isEmpty();
        }
    }

    private static byte[] flipped(byte[] whole, int bit) {
        byte[] bytes = whole.clone();
        bytes[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
        return bytes;
    }

    private CompletableFuture<List<Integer>> replayed(SealedLog log, int shard, IntConsumer afterSlot) {
        return fibers.supply(() -> replay(log, shard, afterSlot));
    }

    private void writeLog(IntUnaryOperator recordBytes) {
        for (int slot = 0; slot < SLOTS; slot++) {
            List<LogSlot.Item> items = new ArrayList<>();
            for (int shard = 0; shard < SHARDS; shard++) {
                byte[] payload = new byte[recordBytes.applyAsInt(slot)];
                new Random((long) slot * SHARDS + shard).nextBytes(payload);
                ByteBuffer.wrap(payload).putInt(slot);
                items.add(new LogSlot.Item(new ShardId("u", shard), 1, payload));
            }
            objects.put(Keys.log(DEAD, slot), new LogSlot(false, items).encode());
        }
    }

    private SealedLog seal() {
        return fibers.supply(() -> new Seals(fibers, requests)
                        .sealLog(
                                Head.empty(DEAD).seal(Head.LOG_OPEN),
                                MEMORY_BYTES,
                                CompletableFuture.completedFuture(0L)))
                .join();
    }

    private List<Integer> replay(SealedLog log, int shard, IntConsumer afterSlot) {
        List<Integer> numbers = new ArrayList<>();
        new ShardLog(buffer, log, new ShardId("u", shard), LostSlotTest.base())
                .replay(
                        items -> {
                            items.forEach(item ->
                                    numbers.add(ByteBuffer.wrap(item.payload()).getInt()));
                            afterSlot.accept(numbers.getLast());
                        },
                        () -> {});
        return numbers;
    }

    private BlobStore store() {
        return (BlobStore) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {BlobStore.class},
                (_, method, arguments) -> method.getName().equals("getStart")
                        ? start((String) arguments[0], (int) arguments[1])
                        : CompletableFuture.completedFuture("written"));
    }

    private CompletableFuture<BlobStore.Start> start(String key, int maxBytes) {
        byte[] bytes = objects.get(key);
        if (bytes == null)
            return CompletableFuture.failedFuture(new BlobException(BlobException.Kind.NOT_FOUND, key, null));
        byte[] start = Arrays.copyOf(bytes, Math.min(maxBytes, bytes.length));
        bytesRead += start.length;
        return CompletableFuture.completedFuture(new BlobStore.Start(start, bytes.length));
    }
}
