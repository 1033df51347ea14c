package io.sluice.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.format.LogSlot;
import io.sluice.id.ShardId;
import io.sluice.memory.MemoryBudget;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.ThreadFibers;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ChaptersTest {
    private static final int PLACES = 4;
    private static final int SHARDS = 20;
    private static final int CHAPTERS = 6;
    private static final int CHAPTER_BYTES = 1_000;
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private final Fibers fibers = new ThreadFibers();
    private final MemoryBudget memory = new MemoryBudget(1 << 20);
    private final Set<Integer> inHeap = ConcurrentHashMap.newKeySet();
    private final Chapters chapters = new Chapters(
            fibers,
            new Bucket(fibers, _ -> store(), Bucket.PART_BYTES).requests(Priority.RECOVERY, () -> true),
            new ChapterRoom(fibers, memory, PLACES));

    @Test
    void manyShardsHoldFewChaptersTogetherAndThoseAreCounted() {
        List<CompletableFuture<List<Integer>>> replays = IntStream.range(0, SHARDS)
                .mapToObj(shard -> replay(shard, () -> {
                    fibers.sleep(1);
                    assertThat(inHeap).hasSizeLessThanOrEqualTo(PLACES);
                    assertThat(memory.usedBytes()).isBetween((long) CHAPTER_BYTES, (long) PLACES * CHAPTER_BYTES);
                }))
                .toList();
        for (int shard = 0; shard < SHARDS; shard++)
            assertThat(replays.get(shard)).succeedsWithin(PATIENCE).isEqualTo(numbersOf(shard));
        assertThat(memory.usedBytes()).isZero();
    }

    @Test
    void aReplayThatFailsLeavesItsPlaces() {
        for (int shard = 0; shard <= PLACES; shard++) {
            assertThat(replay(shard, () -> {
                        throw new IllegalStateException("the disk is full");
                    }))
                    .failsWithin(PATIENCE)
                    .withThrowableThat()
                    .withMessageContaining("the disk is full");
        }
        assertThat(replay(SHARDS, () -> {})).succeedsWithin(PATIENCE).isEqualTo(numbersOf(SHARDS));
    }

    private static List<Integer> numbersOf(int shard) {
        return IntStream.range(shard * CHAPTERS, (shard + 1) * CHAPTERS).boxed().toList();
    }

    private CompletableFuture<List<Integer>> replay(int shard, Runnable step) {
        return fibers.supply(() -> {
            List<Integer> seen = new ArrayList<>();
            chapters.forEach(numbersOf(shard).stream().map(String::valueOf).toList(), records -> {
                step.run();
                seen.add(records.getFirst().shard().number());
                inHeap.remove(seen.getLast());
            });
            return seen;
        });
    }

    /** A chapter's key is a number, which its one record repeats. */
    private BlobStore store() {
        return (BlobStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {BlobStore.class}, (_, _, arguments) -> {
                    int number = Integer.parseInt((String) arguments[0]);
                    inHeap.add(number);
                    var record = new LogSlot.Item(new ShardId("u", number), 1, new byte[CHAPTER_BYTES]);
                    return CompletableFuture.completedFuture(
                            new BlobStore.Blob(new LogSlot(false, List.of(record)).encode(), "etag"));
                });
    }
}
