package io.sluice.index.writer;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.shard.Crowding;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.apache.lucene.document.BinaryDocValuesField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CrowdingMergePolicyTest {
    @ParameterizedTest
    @CsvSource({"true, 1", "false, 2"})
    void aMiddlingSegmentIsRewrittenOnlyWhileWritesWait(boolean writesWait, int segmentsLeft) throws IOException {
        var config = new IndexWriterConfig()
                .setMergePolicy(new CrowdingMergePolicy(NoMergePolicy.INSTANCE, () -> Crowding.FULL, () -> writesWait))
                .setMergeScheduler(new SerialMergeScheduler());
        try (IndexWriter writer = new IndexWriter(new ByteBuffersDirectory(), config)) {
            for (int bytes : List.of(5 << 20, 100, 100)) {
                byte[] noise = new byte[bytes];
                new Random(1).nextBytes(noise);
                writer.addDocument(List.of(new BinaryDocValuesField("noise", new BytesRef(noise))));
                writer.flush();
                writer.maybeMerge();
            }
            try (DirectoryReader reader = DirectoryReader.open(writer)) {
                assertThat(reader.leaves()).hasSize(segmentsLeft);
            }
        }
    }
}
