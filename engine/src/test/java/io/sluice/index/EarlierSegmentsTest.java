package io.sluice.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.format.KeptBucket;
import io.sluice.format.Manifest;
import io.sluice.format.StoredFile;
import io.sluice.id.CheckpointId;
import io.sluice.index.document.MetadataFields;
import io.sluice.index.writer.ShardWriter;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.FakeLink;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.BitSet;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class EarlierSegmentsTest {
    /** A document without the parent field would pass for a child of the next, once a merge has put it beside nested ones. */
    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0"})
    void theirDocumentsAreParentsBeforeAndAfterAMerge(String release, @TempDir Path root) throws IOException {
        KeptBucket bucket = KeptBucket.load(release);
        Manifest manifest = bucket.manifests().getFirst();
        try (IndexResources resources = Unaudited.resources()) {
            LuceneStorage storage = LuceneStorage.open(root, resources, _ -> {});
            try (Closeable _ = storage::close) {
                for (StoredFile file : manifest.files()) OldSegmentRotTest.receive(storage, file, bucket);
                storage.serve(manifest.id(), manifest.commitPoint());
                assertAllAreParents(storage);
                Map<String, String> expected = Shards.documents(storage);
                assertThat(expected).isNotEmpty();

                ShardWriter writer = storage.openWriter(9, manifest.commitPoint(), Shards.ANALYZER, new FakeLink());
                Shards.put(writer, "new", 1, "words");
                expected.put("new", "words");
                writer.flush();
                writer.forceMerge(1);
                ShardWriter.Capture merged = writer.capture();
                storage.serve(
                        new CheckpointId(9, 1_000),
                        new CommitPoint(merged.files(), merged.readerState(), new byte[0], 0, 0));
                assertAllAreParents(storage);
                assertThat(Shards.documents(storage)).isEqualTo(expected);
            }
        }
    }

    private static void assertAllAreParents(LuceneStorage storage) throws IOException {
        try (ShardView view = Shards.view(storage)) {
            for (LeafReaderContext leaf : view.reader().leaves()) {
                LeafReader segment = leaf.reader();
                assertThat(segment.getFieldInfos().getParentField()).isEqualTo(MetadataFields.PARENT);
                assertThat(segment.getMetaData().sort()).isEqualTo(MetadataFields.ORDER);
                assertThat(BitSet.of(segment.getNumericDocValues(MetadataFields.PARENT), segment.maxDoc())
                                .cardinality())
                        .isEqualTo(segment.maxDoc());
            }
        }
    }
}
