package io.sluice.write.primary;

import io.sluice.error.SluiceException;
import io.sluice.index.codec.SluiceCodec;
import io.sluice.index.document.IndexedBy;
import io.sluice.index.document.MetadataFields;
import io.sluice.index.document.StoredDocument;
import io.sluice.json.RawJson;
import io.sluice.mapping.DocumentParser;
import io.sluice.mapping.ParsedDocument;
import io.sluice.mapping.Schema;
import io.sluice.write.Operation;
import io.sluice.write.WriteCondition;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.Term;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.jspecify.annotations.Nullable;

/** The oracle for amendments: plain Lucene, which indexes the whole document again for every write. */
final class Reindexer implements Closeable {
    private final IndexWriter writer =
            new IndexWriter(new ByteBuffersDirectory(), new IndexWriterConfig().setCodec(new SluiceCodec()));
    private final Map<String, StoredDocument> documents = new HashMap<>();
    private final Map<String, Long> versions = new HashMap<>();
    private long nextSeqNo;

    Reindexer() throws IOException {}

    @Nullable
    StoredDocument find(String id) {
        return documents.get(id);
    }

    /** As {@link io.sluice.write.Operations#describe} gives a get's outcome. */
    String get(String id) {
        StoredDocument found = documents.get(id);
        return found == null
                ? "missing"
                : revisionOf(found) + " " + new String(found.source(), StandardCharsets.UTF_8).replace('"', '\'');
    }

    String apply(Operation operation, Schema schema, long term) throws IOException {
        String id = operation.id();
        StoredDocument old = documents.get(id);
        if (operation.action() instanceof Operation.Update && old == null) return "missing";
        WriteCondition condition = operation.condition();
        if (condition.kind() == WriteCondition.Kind.SEQ_NO
                && (old == null || old.seqNo() != condition.value() || old.primaryTerm() != condition.term()))
            return "conflict";
        if (operation.action() instanceof Operation.Index index)
            return put(id, operation.routing(), index.source(), schema, term);
        if (operation.action() instanceof Operation.Update update) {
            RawJson source = RawJson.of(old.source());
            RawJson merged = merged(source, RawJson.of(update.changes()));
            if (update.detectNoop() && (merged == null || merged.tree().equals(source.tree())))
                return "NOOP " + revisionOf(old);
            return put(id, old.routing(), merged == null ? old.source() : merged.toBytes(), schema, term);
        }
        writer.deleteDocuments(new Term(MetadataFields.ID, id));
        documents.remove(id);
        return (old == null ? "NOT_FOUND" : "DELETED") + " v" + versions.merge(id, 1L, Long::sum) + " s" + nextSeqNo++
                + " t" + term;
    }

    private static @Nullable RawJson merged(RawJson source, RawJson changes) {
        Map<String, RawJson> members = source.members();
        boolean changed = false;
        for (var change : changes.members().entrySet()) {
            RawJson old = members.get(change.getKey());
            RawJson next = change.getValue();
            if (old != null && old.isObject() && next.isObject()) next = merged(old, next);
            else if (old != null && old.sameBytes(next)) next = null;
            if (next != null) members.put(change.getKey(), next);
            changed |= next != null;
        }
        return changed ? RawJson.object(members) : null;
    }

    private String put(String id, @Nullable String routing, byte[] source, Schema schema, long term)
            throws IOException {
        ParsedDocument.Fields parsed;
        try {
            parsed = (ParsedDocument.Fields) DocumentParser.parse(schema, id, source);
        } catch (SluiceException e) {
            return "failed " + e.status();
        }
        var document = new StoredDocument(
                id, routing, versions.merge(id, 1L, Long::sum), nextSeqNo++, term, IndexedBy.UNKNOWN, source);
        writer.updateDocument(new Term(MetadataFields.ID, id), MetadataFields.withMetadata(document, parsed.fields()));
        return (documents.put(id, document) == null ? "CREATED " : "UPDATED ") + revisionOf(document);
    }

    private static String revisionOf(StoredDocument document) {
        return "v" + document.version() + " s" + document.seqNo() + " t" + document.primaryTerm();
    }

    DirectoryReader open() throws IOException {
        return DirectoryReader.open(writer);
    }

    @Override
    public void close() throws IOException {
        writer.rollback();
    }
}
