package io.sluice.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.index.document.IndexedBy;
import io.sluice.index.document.StoredDocument;
import io.sluice.shard.Snapshot;
import java.io.IOException;
import java.util.stream.IntStream;
import org.apache.lucene.document.NumericDocValuesField;
import org.junit.jupiter.api.Test;

class CrowdedCopyTest extends ShardTestBase {
    @Test
    void aCopyWhoseSegmentsDoNotFitTheHeapFailsAloneAndOpensOnceTheyAreMerged() throws IOException {
        for (int n = 0; n < 2; n++) {
            writer.put(
                    new StoredDocument("item" + n, null, 1, n, 1, IndexedBy.UNKNOWN, new byte[] {'{', '}'}),
                    IntStream.range(0, 900)
                            .mapToObj(field -> new NumericDocValuesField("f" + field, 1))
                            .toList(),
                    true);
            writer.flush();
        }
        Snapshot wide = refresh();
        IndexResources small = new IndexResources(512 << 10);
        LuceneStorage copy = LuceneStorage.open(root.resolve("small"), small, damage::add);
        try (small) {
            assertThatThrownBy(() -> bucket.follow(copy, latest, wide)).hasMessageContaining("no more are opened");
            assertThat(small.segmentMemory().problem()).isNull();

            writer.forceMerge(1);
            Snapshot merged = refresh();
            bucket.follow(copy, latest, merged);
            assertThat(small.segmentMemory().problem()).contains("open segments take");
        } finally {
            copy.close();
        }
        assertThat(damage).isEmpty();
    }
}
