package io.sluice.index.writer;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.index.document.MetadataFields;
import io.sluice.memory.Account;
import io.sluice.memory.MemoryLedger;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class IdFiltersTest {
    private static final int IDS = 20_000;

    private final Account room = new MemoryLedger(1 << 30).account("ids", 100_000);
    private final IdFilters filters = new IdFilters(room);

    @AutoClose
    private DirectoryReader reader;

    private SegmentReader segment;

    @BeforeEach
    void write() throws IOException {
        try (IndexWriter writer = new IndexWriter(new ByteBuffersDirectory(), new IndexWriterConfig())) {
            for (int i = 0; i < IDS; i++)
                writer.addDocument(List.of(new StringField(MetadataFields.ID, "item" + i, Field.Store.NO)));
            reader = DirectoryReader.open(writer);
        }
        segment = (SegmentReader) reader.leaves().getFirst().reader();
    }

    @Test
    void aMergedSegmentsFilterPassesItsIdsAndFewOthersUntilTheSegmentCloses() throws IOException {
        filters.onMerged(segment);

        assertThat(passed(0)).isEqualTo(IDS);
        assertThat(passed(IDS)).isLessThan(IDS / 100);
        assertThat(room.usedBytes()).isGreaterThan(2L * IDS);
        reader.close();
        assertThat(room.usedBytes()).isZero();
    }

    @Test
    void aClosedWriterKeepsNothing() throws IOException {
        filters.onMerged(segment);
        filters.close();
        filters.onMerged(segment);

        assertThat(room.usedBytes()).isZero();
        reader.close();
        assertThat(room.usedBytes()).isZero();
    }

    @Test
    void withoutRoomEveryIdIsSought() throws IOException {
        room.take(50_000);
        filters.onMerged(segment);

        assertThat(passed(IDS)).isEqualTo(IDS);
        assertThat(room.usedBytes()).isEqualTo(50_000);
        assertThat(room.refusals()).isZero();
    }

    @Test
    void aLoadsFlushesShareFiltersForAsLongAsTheyLast() throws IOException {
        Account ample = new MemoryLedger(1 << 30).account("more ids", 10_000_000);
        IdFilters own = new IdFilters(ample);
        int each = 5_000;
        int flushes = SharedIdFilters.IDS_IN_EACH / each + 10;
        try (IndexWriter writer = new IndexWriter(
                new ByteBuffersDirectory(),
                new IndexWriterConfig().setMaxBufferedDocs(each).setMergePolicy(NoMergePolicy.INSTANCE))) {
            for (int i = 0; i < flushes * each; i++)
                writer.addDocument(List.of(new StringField(MetadataFields.ID, "item" + i, Field.Store.NO)));
            try (DirectoryReader load = DirectoryReader.open(writer)) {
                List<SegmentReader> segments = load.leaves().stream()
                        .map(leaf -> (SegmentReader) leaf.reader())
                        .toList();
                assertThat(own.sharedBy(segments.subList(0, 10))).isEmpty();
                Map<String, IdFilter> shared = own.sharedBy(segments);
                assertThat(Set.copyOf(shared.values())).hasSize(2);
                IdSeeker seeker = new IdSeeker(segments, Map.of(), shared, null);
                for (int i = 0; i < flushes * each; i += 97)
                    assertThat(seeker.find(new BytesRef("item" + i)))
                            .isEqualTo(new DocLocation(segments.get(i / each).getSegmentName(), i % each));
                assertThat(seeker.find(new BytesRef("absent"))).isNull();

                long both = ample.usedBytes();
                assertThat(own.sharedBy(segments.subList(flushes - 1, flushes))).hasSize(1);
                assertThat(ample.usedBytes()).isPositive().isEqualTo(both / 2);
                own.close();
                assertThat(ample.usedBytes()).isZero();
            }
        }
    }

    private long passed(int first) throws IOException {
        IdFilter filter = filters.of(segment);
        return IntStream.range(first, first + IDS)
                .filter(i -> filter.mayHave(IdFilter.hash(new BytesRef("item" + i))))
                .count();
    }
}
