package io.sluice.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.binary.CorruptDataException;
import io.sluice.id.CheckpointId;
import io.sluice.index.folder.Arrival;
import io.sluice.index.folder.DiskSpace;
import io.sluice.index.folder.NotHereYetException;
import io.sluice.index.writer.MergeStats;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.IndexFile;
import io.sluice.shard.ShardStorage;
import io.sluice.shard.ShardStorage.StagedDownload;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.Term;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A segment is searched before its sources are here, and no read meets a hole or takes a wrong byte. */
final class PartialCopyTest extends ShardTestBase {
    private static final CheckpointId FIRST = new CheckpointId(1, 1);
    private static final int DOCUMENTS = 400;

    private final AtomicInteger demands = new AtomicInteger();
    private CommitPoint commitPoint;
    private IndexFile segment;
    private byte[] stored;
    private Map<String, String> right;

    @BeforeEach
    void writeOneSegment() throws IOException {
        Random random = new Random(1);
        for (int i = 0; i < DOCUMENTS; i++) {
            byte[] noise = new byte[3_000];
            random.nextBytes(noise);
            Shards.put(writer, "item" + i, 1, "{\"a\":\"" + Base64.getEncoder().encodeToString(noise) + "\"}");
        }
        commitPoint = bucket.publish(primary, writer);
        bucket.follow(primary, FIRST, commitPoint);
        right = Shards.documents(primary);
        segment = commitPoint.files().getFirst();
        stored = bucket.content(segment).clone();
        replica.allowPartialCopy();
    }

    @Test
    void itMatchesAtOnceAndASearchsThreadNeverWaitsForASource() throws Exception {
        try (StagedDownload download = openEarly()) {
            assertThat(lackingBytes(download)).isGreaterThan(segment.length() / 3);
            try (ShardView view = Shards.view(replica)) {
                assertThat(asASearch(() -> view.reader().docFreq(new Term("_id", "item7"))))
                        .isOne();
            }
            assertThatThrownBy(() -> asASearch(() -> Shards.documents(replica)))
                    .hasCauseInstanceOf(NotHereYetException.class);
            assertThat(demands).hasValue(0);

            fill(download, _ -> true, 1);
            download.finish();
        }
        assertThat(replica.isPartial()).isFalse();
        assertThat(asASearch(() -> Shards.documents(replica))).isEqualTo(right);
        resources.audits().forEach(audit -> audit.patrol(Duration.ZERO));
        assertThat(damage).isEmpty();
    }

    @Test
    void anyOtherThreadGetsItsSourcesOnDemand() throws IOException {
        try (StagedDownload download = openEarly()) {
            fill(download, _ -> true, 3);
            assertThat(Shards.documents(replica)).isEqualTo(right);
            int before = demands.get();
            assertThat(Shards.documents(replica)).isEqualTo(right);
            assertThat(demands).hasPositiveValue().hasValue(before);
            fill(download, _ -> true, 1);
            download.finish();
        }
        assertThat(Shards.documents(replica)).isEqualTo(right);
    }

    @Test
    void aWrongByteFailsItsReadAndThenTheDownload() throws IOException {
        stored[stored.length / 3] ^= 1;
        try (StagedDownload download = openEarly()) {
            assertThatThrownBy(() -> Shards.documents(replica)).isInstanceOf(CorruptIndexException.class);
            fill(download, _ -> true, 1);
            assertThatThrownBy(download::finish).isInstanceOf(CorruptDataException.class);
            download.fail(new IOException("damaged"));
        }
        assertThat(damage).hasSize(1);
        assertThat(replica.acquire()).isNull();
        assertThat(replica.has(segment)).isFalse();
    }

    @Test
    void anotherFileOfTheSameNameAndLengthIsNotOpenedEarly() throws IOException {
        segment = new IndexFile(segment.name(), segment.length(), segment.checksum() + 1);
        assertThat(begin()).isNull();
    }

    @Test
    void aRestartTakesNoHoleForBytesAndGoesOnWhereItWas() throws IOException {
        long lacking;
        try (StagedDownload download = openEarly()) {
            fill(download, _ -> true, 2);
            lacking = lackingBytes(download);
        }
        assertThat(replica.has(segment)).isFalse();
        replica.close();
        replica = LuceneStorage.open(root.resolve("replica"), resources, damage::add);
        assertThat(replica.has(segment)).isFalse();
        try (StagedDownload download = Objects.requireNonNull(begin())) {
            assertThat(lackingBytes(download)).isEqualTo(lacking);
            fill(download, _ -> true, 1);
            download.finish();
        }
        replica.serve(FIRST, commitPoint);
        assertThat(Shards.documents(replica)).isEqualTo(right);
    }

    @Test
    void aNewPrimaryWritesAtOnceAndMergesOnlyWholeSegments() throws IOException {
        try (StagedDownload download = openEarly()) {
            var successor = replica.openWriter(2, commitPoint, Shards.ANALYZER, link);
            Shards.put(successor, "item7", 2, "{}");
            bucket.follow(replica, new CheckpointId(2, 1), bucket.publish(replica, successor));
            assertThat(demands.get()).isLessThan(3);
            assertThatThrownBy(() -> successor.forceMerge(1)).hasMessageContaining("still being downloaded");
            fill(download, _ -> true, 1);
            download.finish();
            successor.forceMerge(1);
            bucket.follow(replica, new CheckpointId(2, 2), bucket.publish(replica, successor));
        }
        assertThat(Shards.documents(replica)).hasSize(DOCUMENTS).containsEntry("item8", right.get("item8"));
    }

    @Test
    void aReplayOfChangesInPlaceReadsNoStoredDocument() throws IOException {
        try (StagedDownload _ = openEarly()) {
            var successor = replica.openWriter(2, commitPoint, Shards.ANALYZER, link);
            for (int i = 0; i < DOCUMENTS; i++) Shards.amend(successor, "item" + i, 2 + i);
            successor.flush();
            assertThat(successor.amendedBytes()).isPositive();
            assertThat(demands.get()).isLessThan(3);
        }
    }

    @Test
    void aCrowdedDiskHasNoArrivingSegmentRewritten() throws IOException {
        try (IndexResources crowded = Unaudited.resources(_ -> new DiskSpace(60 << 20, 1_000 << 20))) {
            replica.close();
            replica = LuceneStorage.open(root.resolve("replica"), crowded, damage::add);
            replica.allowPartialCopy();
            try (StagedDownload _ = openEarly()) {
                var successor = replica.openWriter(2, commitPoint, Shards.ANALYZER, link);
                for (int i = 0; i < DOCUMENTS / 8; i++) successor.delete("item" + i);
                successor.flush();
                successor.mergeIfCrowded();
                assertThat(successor.mergeStats()).isEqualTo(new MergeStats(0, 0, 0, 0));
            }
        }
    }

    private @Nullable StagedDownload begin() throws IOException {
        byte[] end = Arrays.copyOfRange(stored, stored.length - replica.endBytes(segment), stored.length);
        return replica.downloadInStages(segment, end, bytes -> (int) (1 + bytes / 300_000));
    }

    private StagedDownload openEarly() throws IOException {
        StagedDownload download = Objects.requireNonNull(begin());
        fill(download, stage -> stage == 0, 1);
        assertThat(download.openEarly((offset, length) -> {
                    demands.incrementAndGet();
                    try {
                        download.patch(offset, Arrays.copyOfRange(stored, (int) offset, (int) offset + length));
                        return CompletableFuture.completedFuture(null);
                    } catch (IOException e) {
                        return CompletableFuture.failedFuture(e);
                    }
                }))
                .isTrue();
        bucket.follow(replica, FIRST, commitPoint);
        assertThat(replica.isPartial()).isTrue();
        return download;
    }

    /** Brings one in so many of the bytes that each stripe of those stages lacks. */
    private void fill(StagedDownload download, IntPredicate stages, int oneIn) throws IOException {
        for (ShardStorage.Stripe stripe : download.stripes()) {
            if (stages.test(stripe.stage()))
                stripe.append(stored, (int) stripe.position(), (int) (stripe.end() - stripe.position()) / oneIn);
        }
    }

    private static long lackingBytes(StagedDownload download) {
        return download.stripes().stream()
                .mapToLong(stripe -> stripe.end() - stripe.position())
                .sum();
    }

    private static <T> T asASearch(Callable<T> work) throws ExecutionException, InterruptedException {
        FutureTask<T> task = new FutureTask<>(() -> {
            Arrival.neverWaitOnThisThread();
            return work.call();
        });
        Thread.ofPlatform().start(task);
        return task.get();
    }
}
