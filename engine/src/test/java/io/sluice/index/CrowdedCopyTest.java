package io.sluice.index;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.id.CheckpointId;
import io.sluice.index.document.IndexedBy;
import io.sluice.index.document.StoredDocument;
import io.sluice.index.writer.ShardWriter;
import io.sluice.memory.MemoryClaim;
import io.sluice.memory.MemoryLedger;
import io.sluice.shard.CommitPoint;
import java.io.Closeable;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CrowdedCopyTest extends ShardTestBase {
    private final Deque<Closeable> opened = new ArrayDeque<>();

    @Test
    void aCopyWhoseSegmentsDoNotFitTheHeapFailsAloneAndOpensOnceTheyAreMerged() throws IOException {
        CommitPoint wide = withWideSegments(2);
        IndexResources small = new IndexResources(new MemoryLedger(512 << 10));
        LuceneStorage copy = LuceneStorage.open(root.resolve("small"), small, damage::add);
        try (small) {
            assertThatThrownBy(() -> bucket.follow(copy, latest, wide)).hasMessageContaining("no more are opened");
            assertThat(small.segmentMemory().problem()).isNull();

            writer.forceMerge(1);
            CommitPoint merged = refresh();
            bucket.follow(copy, latest, merged);
            assertThat(small.segmentMemory().problem()).contains("open segments take");
        } finally {
            copy.close();
        }
        assertThat(damage).isEmpty();
    }

    @Test
    void aCopysFirstSegmentIsNotSpared() throws IOException {
        CommitPoint wide = withWideSegments(1);
        IndexResources small = node(512 << 10);
        LuceneStorage first = copyOn(small, "first");
        LuceneStorage second = copyOn(small, "second");
        bucket.follow(first, latest, wide);
        assertThatThrownBy(() -> bucket.follow(second, latest, wide)).hasMessageContaining("no more are opened");
    }

    @Test
    void requestsLeaveACopyRoomToOpenAndAreThenRefusedInItsPlace() throws IOException {
        CommitPoint wide = withWideSegments(1);
        MemoryLedger ledger = new MemoryLedger(4 << 20);
        ledger.account("catalog").force(2 << 20);
        MemoryClaim crowd = ledger.requests().open();
        while (crowd.tryAdd(1024)) assertThat(ledger.total().usedBytes()).isLessThanOrEqualTo(3 << 20);
        long before = ledger.account("requests").roomBytes();

        LuceneStorage copy = copyOn(node(ledger), "small");
        bucket.follow(copy, latest, wide);
        assertThat(Shards.documents(copy)).hasSize(1);
        assertThat(ledger.account("requests").roomBytes()).isLessThan(before - 400_000);
    }

    @Test
    void segmentsWithinTheirOwnLimitAreNotOpenedIntoAHeapThatOthersHaveFilled() throws IOException {
        CommitPoint wide = withWideSegments(2);
        MemoryLedger ledger = new MemoryLedger(4 << 20);
        ledger.account("catalog").force(3_400_000);
        LuceneStorage copy = copyOn(node(ledger), "small");
        assertThatThrownBy(() -> bucket.follow(copy, latest, wide)).hasMessageContaining("catalog 3 MB");
        ledger.account("catalog").set(0);
        bucket.follow(copy, latest, wide);
        assertThat(Shards.documents(copy)).hasSize(2);
    }

    @Test
    void aCopyWaitsForTheRoomThatRequestsUnderWayHold() throws IOException {
        CommitPoint wide = withWideSegments(2);
        MemoryLedger ledger = new MemoryLedger(4 << 20);
        ledger.account("catalog").force(2_400_000);
        MemoryClaim crowd = ledger.requests().open();
        crowd.force(1_000_000);
        LuceneStorage copy = copyOn(node(ledger), "small");
        CompletableFuture<Void> ended = CompletableFuture.runAsync(() -> {
            eventually(() -> assertThat(
                            Thread.getAllStackTraces().values().stream().flatMap(Arrays::stream))
                    .anyMatch(frame -> frame.getMethodName().equals("awaitVitalRoom")));
            crowd.close();
        });
        bucket.follow(copy, latest, wide);
        ended.join();
        assertThat(Shards.documents(copy)).hasSize(2);
    }

    /** Its old segments go only once the merged one is open. */
    @Test
    void aCopyOnAFullNodeStillTakesAMerge() throws IOException {
        CommitPoint wide = withWideSegments(2);
        IndexResources small = node(1_650_000);
        LuceneStorage copy = copyOn(small, "small");
        bucket.follow(copy, latest, wide);
        writer.forceMerge(1);
        CommitPoint merged = refresh();
        bucket.follow(copy, latest, merged);
        assertThat(Shards.documents(copy)).hasSize(2);
    }

    @Test
    void aNewPrimaryOnACrowdedNodeDoesNotKeepItsSegmentsOpenTwice() throws IOException {
        CommitPoint wide = withWideSegments(1);
        IndexResources small = node(2 << 20);
        LuceneStorage copy = copyOn(small, "small");
        bucket.follow(copy, latest, wide);
        ShardWriter promoted = copy.openWriter(2, wide, Shards.ANALYZER, link);
        bucket.follow(copy, new CheckpointId(2, 1), bucket.publish(copy, promoted));
        eventually(() -> assertThat(small.segmentMemory().problem()).isNull());
        assertThat(Shards.documents(copy)).hasSize(1);
    }

    @Test
    void aNewPrimaryThatDoesNotFitFailsAlone() throws IOException {
        CommitPoint wide = withWideSegments(1);
        IndexResources small = node(1 << 20);
        LuceneStorage copy = copyOn(small, "small");
        bucket.follow(copy, latest, wide);
        assertThatThrownBy(() -> copy.openWriter(2, wide, Shards.ANALYZER, link))
                .hasMessageContaining("no more are opened");
        assertThat(Shards.documents(copy)).hasSize(1);
    }

    @Test
    void aSegmentThatIsClosedLeavesTheHeapThoughNoOtherFollows() throws IOException {
        withWideSegments(2);
        WeakReference<FieldInfos> fields = fieldsOfFirstSegment();
        writer.forceMerge(1);
        refresh();
        eventually(() -> {
            System.gc();
            assertThat(fields.get()).isNull();
        });
    }

    private WeakReference<FieldInfos> fieldsOfFirstSegment() throws IOException {
        try (ShardView view = Objects.requireNonNull(replica.acquire())) {
            return new WeakReference<>(
                    view.reader().leaves().getFirst().reader().getFieldInfos());
        }
    }

    private IndexResources node(long heapBytes) {
        return node(new MemoryLedger(heapBytes));
    }

    private IndexResources node(MemoryLedger ledger) {
        IndexResources node = new IndexResources(ledger);
        opened.addFirst(node::close);
        return node;
    }

    private LuceneStorage copyOn(IndexResources node, String folder) throws IOException {
        LuceneStorage copy = LuceneStorage.open(root.resolve(folder), node, damage::add);
        opened.addFirst(copy::close);
        return copy;
    }

    @AfterEach
    void closeOthers() throws IOException {
        IOUtils.close(opened);
    }

    /** Each takes about 440,000 bytes. */
    private CommitPoint withWideSegments(int count) throws IOException {
        for (int n = 0; n < count; n++) {
            writer.put(
                    new StoredDocument("item" + n, null, 1, n, 1, IndexedBy.UNKNOWN, new byte[] {'{', '}'}),
                    IntStream.range(0, 900)
                            .mapToObj(field -> new NumericDocValuesField("f" + field, 1))
                            .toList(),
                    true);
            writer.flush();
        }
        return refresh();
    }
}
