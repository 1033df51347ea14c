package io.sluice.index.writer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.document.BinaryDocValuesField;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TieredMergePolicy;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;

/** At a hundredth of the real sizes. */
final class LoadMergePolicyTest {
    private static final int FLUSH_BYTES = 35_000;
    private static final long WIDE_BYTES = 9_600_000;

    private final AtomicReference<Load> load = new AtomicReference<>(Load.FULL);
    private final Random random = new Random(1);
    private int docsInAFlush = 1;
    private List<Integer> ids = List.of();
    private int written;
    private long mergedBytes;
    private long largestMerge;

    @Test
    void aLoadIsMergedOnceAndLeavesFewSegments() throws IOException {
        try (IndexWriter writer = writer()) {
            // Lucene tells the warmer of merges only once a reader has been opened.
            assertThat(segments(writer)).isZero();
            for (int i = 0; i < 1_900; i++) flush(writer);
            assertThat(segments(writer)).isBetween(40, 300);
            load.set(Load.NONE);
            writer.maybeMerge();

            assertThat(segments(writer)).isLessThanOrEqualTo(12);
            assertThat(mergedBytes).isBetween(1_800L * FLUSH_BYTES, 1_950L * FLUSH_BYTES);
        }
    }

    @Test
    void aSmallLoadHasLittleLeftToMergeAtItsEnd() throws IOException {
        try (IndexWriter writer = writer()) {
            assertThat(segments(writer)).isZero();
            for (int i = 0; i < 50; i++) flush(writer);
            assertThat(mergedBytes).isBetween(35L * FLUSH_BYTES, 50L * FLUSH_BYTES);
            assertThat(largestMerge).isLessThanOrEqualTo(WIDE_BYTES / 16);
        }
    }

    @Test
    void pilesOfShortDocumentsAreJoinedOnce() throws IOException {
        docsInAFlush = 100;
        try (IndexWriter writer = writer()) {
            load(writer, 190);

            assertThat(segments(writer)).isEqualTo(2);
            assertThat(largestMerge).isBetween(WIDE_BYTES / 2, WIDE_BYTES);
            assertThat(mergedBytes).isLessThan(2 * 190L * FLUSH_BYTES);
        }
    }

    @Test
    void theFirstPilesOfShortDocumentsGoIntoTheLast() throws IOException {
        docsInAFlush = 100;
        try (IndexWriter writer = writer()) {
            load(writer, 120);

            assertThat(segments(writer)).isEqualTo(2);
            assertThat(mergedBytes).isLessThan(120L * FLUSH_BYTES * 4 / 3);
        }
    }

    @Test
    void aLoadThatReplacesEverythingCopiesNothingThatItWillReplace() throws IOException {
        docsInAFlush = 20;
        try (IndexWriter writer = writer()) {
            ids = IntStream.range(0, 100 * docsInAFlush).boxed().collect(Collectors.toCollection(ArrayList::new));
            load(writer, 100);
            writer.forceMerge(1);
            mergedBytes = 0;
            load.set(Load.FULL);
            Collections.shuffle(ids, random);
            for (int i = 0; i < 100; i++) {
                flush(writer);
                assertThat(segments(writer)).isPositive();
            }
            assertThat(writer.getDocStats().maxDoc).isEqualTo(ids.size());
            assertThat(mergedBytes).isLessThan(105L * FLUSH_BYTES);
        }
    }

    @Test
    void aLoadThatNeverEndsKeepsAboutHalfOfTheShardLive() throws IOException {
        docsInAFlush = 20;
        try (IndexWriter writer = writer()) {
            ids = random.ints(500L * docsInAFlush, 0, 1_000).boxed().toList();
            for (int i = 0; i < 500; i++) {
                flush(writer);
                assertThat(segments(writer)).isPositive();
                assertThat(writer.getDocStats().maxDoc).isLessThan(2_700);
            }
        }
    }

    @Test
    void aThinLoadKeepsFewSegments() throws IOException {
        load.set(Load.THIN);
        try (IndexWriter writer = writer()) {
            for (int i = 0; i < 600; i++) {
                assertThat(segments(writer)).isLessThan(55);
                flush(writer);
            }
            assertThat(mergedBytes).isLessThan(2 * 600L * FLUSH_BYTES);
        }
    }

    private void load(IndexWriter writer, int flushes) throws IOException {
        assertThat(segments(writer)).isZero();
        for (int i = 0; i < flushes; i++) flush(writer);
        load.set(Load.NONE);
        writer.maybeMerge();
    }

    private IndexWriter writer() throws IOException {
        MergePolicy tiers = new TieredMergePolicy().setFloorSegmentMB(0.16).setSegmentsPerTier(8);
        return new IndexWriter(
                new ByteBuffersDirectory(),
                new IndexWriterConfig()
                        .setMergePolicy(new LoadMergePolicy(tiers, WIDE_BYTES, load::get))
                        .setMergeScheduler(new SerialMergeScheduler())
                        .setMaxFullFlushMergeWaitMillis(0)
                        .setMergedSegmentWarmer(reader -> {
                            long bytes =
                                    ((SegmentReader) reader).getSegmentInfo().sizeInBytes();
                            mergedBytes += bytes;
                            largestMerge = Math.max(largestMerge, bytes);
                        }));
    }

    private void flush(IndexWriter writer) throws IOException {
        for (int i = 0; i < docsInAFlush; i++) {
            byte[] noise = new byte[FLUSH_BYTES / docsInAFlush];
            random.nextBytes(noise);
            var value = new BinaryDocValuesField("noise", new BytesRef(noise));
            if (ids.isEmpty()) {
                writer.addDocument(List.of(value));
            } else {
                Term id = new Term("id", ids.get(written++ % ids.size()).toString());
                writer.updateDocument(id, List.of(value, new StringField(id.field(), id.text(), Field.Store.NO)));
            }
        }
        writer.flush();
    }

    private static int segments(IndexWriter writer) throws IOException {
        try (DirectoryReader reader = DirectoryReader.open(writer)) {
            return reader.leaves().size();
        }
    }
}
