package io.sluice.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.index.document.IndexedBy;
import io.sluice.index.document.MetadataFields;
import io.sluice.index.document.StoredDocument;
import io.sluice.json.Json;
import io.sluice.mapping.DocumentParser;
import io.sluice.mapping.ParsedDocument;
import io.sluice.mapping.Schema;
import io.sluice.mapping.analysis.Analyzers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.TopScoreDocCollectorManager;
import org.apache.lucene.store.ByteBuffersDirectory;

/** A plain Lucene index of parsed documents, in several segments. Their ids are d0, d1 and so on. */
final class MemoryIndex {
    static final long NOW = Instant.parse("2026-02-10T12:00:00Z").toEpochMilli();

    private final Schema schema;
    private final IndexSearcher searcher;

    MemoryIndex(Schema schema, List<ObjectNode> documents) {
        this.schema = schema;
        var directory = new ByteBuffersDirectory();
        var config = new IndexWriterConfig(Analyzers.KEYWORD)
                .setMergePolicy(NoMergePolicy.INSTANCE)
                .setMaxBufferedDocs(Math.max(2, documents.size() / 3));
        try (var writer = new IndexWriter(directory, config)) {
            for (int n = 0; n < documents.size(); n++) {
                byte[] source = Json.toBytes(documents.get(n));
                var fields = ((ParsedDocument.Fields) DocumentParser.parse(schema, "d" + n, source)).fields();
                var stored = new StoredDocument("d" + n, null, 1, n, 1, IndexedBy.UNKNOWN, source);
                MetadataFields.withMetadata(stored, List.of()).stream()
                        .filter(field -> field.fieldType().stored())
                        .forEach(fields::add);
                fields.add(new KeywordField("_id", "d" + n, Field.Store.YES));
                writer.addDocument(fields);
            }
            writer.commit();
            searcher = new IndexSearcher(DirectoryReader.open(directory));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Query compile(JsonNode query) {
        return QueryCompiler.compile(schema, query, NOW).query();
    }

    int count(JsonNode query) throws IOException {
        return searcher.count(compile(query));
    }

    /** The best score, found by skipping whatever seems unable to beat it; 0 if nothing matches. */
    float bestScore(JsonNode query) throws IOException {
        ScoreDoc[] best = searcher.search(compile(query), new TopScoreDocCollectorManager(1, 0)).scoreDocs;
        return best.length == 0 ? 0 : best[0].score;
    }

    /** Scores by id, best first. */
    Map<String, Float> search(JsonNode query) throws IOException {
        return search(compile(query));
    }

    Map<String, Float> search(Query query) throws IOException {
        Map<String, Float> scores = new LinkedHashMap<>();
        for (ScoreDoc hit : searcher.search(query, 1000).scoreDocs) {
            scores.put(searcher.storedFields().document(hit.doc).get("_id"), hit.score);
        }
        return scores;
    }
}
