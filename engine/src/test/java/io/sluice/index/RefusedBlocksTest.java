package io.sluice.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.id.CheckpointId;
import io.sluice.index.document.Families;
import io.sluice.index.document.StoredDocument;
import io.sluice.index.document.StoredDocuments;
import io.sluice.index.writer.Load;
import io.sluice.index.writer.ShardWriter;
import io.sluice.json.Json;
import io.sluice.mapping.DocumentParser;
import io.sluice.mapping.Schema;
import io.sluice.mapping.analysis.Analyzers;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.FakeLink;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Lucene keeps what it took of a refused document, as deleted documents that may have no root. Wherever the refusal falls, they must
 * neither fail a flush or a merge, nor pass for another document's objects. {@code -Dseeds=N} runs more histories.
 */
class RefusedBlocksTest {
    private static final String MAPPINGS = """
            {"properties": {"rank": {"type": "integer"}, "offers": {"type": "nested", "properties": {
                "price": {"type": "integer"}, "name": {"type": "text"}, "v": {"type": "knn_vector", "dimension": 2}}}}}""";
    private static final String IMMENSE = "x".repeat(40_000);

    private final Map<String, String> sources = new TreeMap<>();
    private Random random;
    private Schema schema;
    private long seqNo;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aRefusedDocumentLeavesNoTrace(long seed, @TempDir Path folder) throws IOException {
        random = new Random(seed);
        schema = Schema.ofNew(object(seed % 2 == 0 ? "{}" : "{\"sort\": {\"field\": \"rank\"}}"), object(MAPPINGS));
        FakeLink link = new FakeLink();
        IndexResources resources = new IndexResources();
        LuceneStorage storage = LuceneStorage.open(folder, resources, link::fail);
        try (resources;
                Closeable _ = storage::close) {
            ShardWriter writer = storage.openWriter(1, null, Analyzers.KEYWORD, link);
            for (int checkpoint = 1; checkpoint <= 60; checkpoint++) {
                writer.setLoad(random.nextInt(4) == 0 ? Load.FULL : Load.NONE);
                // Lucene sorts by blocks only once it has taken a whole one.
                int mostOffers = random.nextBoolean() ? 0 : 3;
                for (int left = random.nextInt(1, 8); left > 0; left--) {
                    if (random.nextBoolean()) put(writer, random.nextInt(mostOffers + 1), false);
                    else put(writer, random.nextInt(3), true);
                }
                if (random.nextInt(8) == 0) writer.forceMerge(1);
                ShardWriter.Capture capture = writer.capture();
                storage.serve(
                        new CheckpointId(1, checkpoint),
                        new CommitPoint(capture.files(), capture.readerState(), new byte[0], seqNo, 1));
                capture.release().run();
                try (ShardView view = storage.acquire()) {
                    Map<String, String> found = new TreeMap<>();
                    for (LeafReaderContext leaf : view.reader().leaves()) read(leaf.reader(), found);
                    assertThat(found).isEqualTo(sources);
                }
            }
        }
        assertThat(link.failures).isEmpty();
    }

    private void put(ShardWriter writer, int offers, boolean refused) throws IOException {
        String id = "" + random.nextInt(40);
        String source = "{\"rank\":%d,\"offers\":%s}"
                .formatted(
                        random.nextInt(5),
                        Stream.generate(this::offer).limit(offers).toList());
        String routing = random.nextInt(3) == 0 ? null : "seller-" + random.nextInt();
        StoredDocument document = Unmapped.document(id, routing, 1, ++seqNo, 1, source.getBytes(UTF_8));
        List<IndexableField> fields = new ArrayList<>(DocumentParser.parseLenient(schema, id, document.source()));
        if (refused) {
            // The last field may be the key of the index's order, which no field of a source follows.
            fields.add(random.nextBoolean() ? fields.size() - 1 : random.nextInt(fields.size()), badField());
            assertThatThrownBy(() -> writer.put(document, fields, false)).isInstanceOf(IllegalArgumentException.class);
        } else {
            writer.put(document, fields, false);
            sources.put(id, offers + " offers in " + source);
        }
    }

    private String offer() {
        return "{\"price\":%d,\"name\":\"oak desk\",\"v\":[1,%d]}".formatted(random.nextInt(100), random.nextInt(100));
    }

    /** Lucene finds the last before it indexes any of the document's fields, and the others in their turn. */
    private IndexableField badField() {
        return switch (random.nextInt(3)) {
            case 0 -> new StringField("term", IMMENSE, Field.Store.NO);
            case 1 -> new SortedSetDocValuesField("value", new BytesRef(IMMENSE));
            default -> new NumericDocValuesField("_id", 1);
        };
    }

    private static void read(LeafReader segment, Map<String, String> found) throws IOException {
        Families families = Families.of(segment);
        for (int doc = 0; doc < segment.maxDoc(); doc++) {
            if (segment.getLiveDocs() != null && !segment.getLiveDocs().get(doc)) continue;
            StoredDocument document = new StoredDocuments(segment).read(doc, true);
            int offers = families == null ? 0 : doc - Families.startOf(doc, families.roots());
            assertThat(found.put(document.id(), offers + " offers in " + new String(document.source(), UTF_8)))
                    .isNull();
        }
    }

    private static ObjectNode object(String json) {
        return (ObjectNode) Json.parse(json.getBytes(UTF_8));
    }
}
