package io.sluice.replication.takeover;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.BlobException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.format.Extent;
import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.format.LogSlot;
import io.sluice.format.Owner;
import io.sluice.format.Pointer;
import io.sluice.format.Stored;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.ThreadFibers;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What it costs to clean up after a dead writer, since an idle cluster has few requests to spare. */
final class CleanupReadsTest {
    private static final String DEAD = "a~1";
    private static final String SUCCESSOR = "b~1";

    private final Map<String, byte[]> objects = new HashMap<>();
    private final List<String> reads = new ArrayList<>();
    private final Fibers fibers = new ThreadFibers();
    private final BlobStore store = (BlobStore) Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {BlobStore.class},
            (_, method, arguments) -> switch (method.getName()) {
                case "get" -> read((String) arguments[0]);
                case "getStart" ->
                    read((String) arguments[0])
                            .thenApply(blob -> new BlobStore.Start(blob.bytes(), blob.bytes().length));
                default -> CompletableFuture.completedFuture("written");
            });
    private final Requests requests =
            new Bucket(fibers, _ -> store, Bucket.PART_BYTES).requests(Priority.CLEANUP, () -> true);

    @Test
    void oneHeadAnswersForEveryShardThatHasSettledInIt() {
        List<Head.Entry> entries = List.of(inTermTwo(0, true), inTermTwo(1, true), inTermTwo(2, false));
        objects.put(
                Keys.head(SUCCESSOR),
                Head.empty(SUCCESSOR).next(0, entries, List.of()).encode());
        for (Head.Entry entry : entries)
            objects.put(Keys.owner(entry.shard()), new Owner(2, SUCCESSOR, Owner.Base.EMPTY).encode());
        TermExpiry termExpiry = new TermExpiry(requests);

        assertThat(isOver(termExpiry, 0, 1)).isTrue();
        assertThat(isOver(termExpiry, 1, 1)).isTrue();
        assertThat(reads).hasSize(2);

        assertThat(isOver(termExpiry, 1, 2)).as("the current term").isFalse();
        assertThat(isOver(termExpiry, 2, 1)).as("not settled").isFalse();
    }

    @Test
    void findingTheSealReadsNothingPastIt() {
        objects.put(Keys.log(DEAD, 0), new LogSlot(false, List.of()).encode());
        objects.put(Keys.log(DEAD, 1), LogSlot.SEAL.encode());
        Stored<Head> sealed = new Stored<>(Head.empty(DEAD).seal(Head.LOG_OPEN), "read");

        Head head = fibers.supply(() -> new Seals(fibers, requests).recordLogEnd(sealed))
                .join();

        assertThat(head.logEnd()).isEqualTo(1);
        assertThat(reads).containsExactly(Keys.log(DEAD, 0), Keys.log(DEAD, 1));
    }

    private boolean isOver(TermExpiry termExpiry, int shard, long term) {
        return fibers.supply(() -> termExpiry.isOver(new ShardId("u", shard), term))
                .join();
    }

    private static Head.Entry inTermTwo(int shard, boolean settled) {
        Pointer checkpoint = new Pointer(new CheckpointId(2, 1), new Extent(Keys.pack(SUCCESSOR, 0), 0, 1), 1);
        return new Head.Entry(new ShardId("u", shard), checkpoint, false, settled, List.of(), List.of(), List.of());
    }

    private CompletableFuture<BlobStore.Blob> read(String key) {
        reads.add(key);
        byte[] bytes = objects.get(key);
        return bytes == null
                ? CompletableFuture.failedFuture(new BlobException(BlobException.Kind.NOT_FOUND, key, null))
                : CompletableFuture.completedFuture(new BlobStore.Blob(bytes, "read"));
    }
}
