package io.sluice.index.writer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.lucene.document.BinaryDocValuesField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ShardMergePolicyTest {
    private static final int MB = 1 << 20;

    @ParameterizedTest
    @ValueSource(ints = {40_000, 140_000, 400_000})
    void aMergeIsLightOrLargeAndSegmentsStayFew(int flushBytes) throws IOException {
        List<Long> merged = new ArrayList<>();
        IndexWriterConfig config = new IndexWriterConfig()
                .setMergePolicy(new ShardMergePolicy(5_000L * MB, () -> 0))
                .setMergeScheduler(new SerialMergeScheduler())
                .setMaxFullFlushMergeWaitMillis(0)
                .setMergedSegmentWarmer(reader ->
                        merged.add(((SegmentReader) reader).getSegmentInfo().sizeInBytes()));
        Random random = new Random(1);
        try (IndexWriter writer = new IndexWriter(new ByteBuffersDirectory(), config)) {
            for (long written = 0; written < 24 * MB; written += flushBytes) {
                byte[] noise = new byte[flushBytes];
                random.nextBytes(noise);
                writer.addDocument(List.of(new BinaryDocValuesField("noise", new BytesRef(noise))));
                try (DirectoryReader reader = DirectoryReader.open(writer)) {
                    assertThat(reader.leaves()).hasSizeLessThanOrEqualTo(12);
                }
            }
        }
        assertThat(merged).anyMatch(bytes -> bytes < 2 * MB).anyMatch(bytes -> bytes > 5 * MB);
        assertThat(merged).noneMatch(bytes -> bytes > 2 * MB && bytes < 5 * MB);
    }
}
