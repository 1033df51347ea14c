package io.sluice.index.writer;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.index.document.Amendment;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.Test;

final class AmenderTest {
    private final Amender amender = new Amender(List.of());
    private long seqNo;

    @Test
    void aMergeOwesTheDocumentsThatHaveChangedSinceItBegan() throws IOException {
        try (IndexWriter writer = new IndexWriter(new ByteBuffersDirectory(), new IndexWriterConfig())) {
            for (int i = 0; i < 100; i++) writer.addDocument(List.of(new SortedNumericDocValuesField("price", 1)));
            try (DirectoryReader reader = DirectoryReader.open(writer)) {
                SegmentReader segment =
                        (SegmentReader) reader.leaves().getFirst().reader();
                amend(segment, 0, 50);
                assertThat(amender.owes(1)).isFalse();
                amender.foldInto(segment);
                amend(segment, 40, 70);
                amend(segment, 40, 70);
                assertThat(amender.owes(30)).isTrue();
                assertThat(amender.owes(31)).isFalse();
                amender.onMergeEnded(List.of(segment), null);
                assertThat(amender.owes(1)).isFalse();
            }
        }
    }

    private void amend(SegmentReader segment, int from, int to) throws IOException {
        List<Amendment.Edit> edits = List.of(new Amendment.Edit("price", 2, "2", false));
        amender.flushed(
                List.of(segment),
                List.of(segment),
                IntStream.range(from, to)
                        .mapToObj(doc -> new Amender.Waiting(
                                "",
                                new DocLocation(segment.getSegmentName(), doc),
                                new Amendment(2, ++seqNo, 1, edits)))
                        .toList());
    }
}
