package io.sluice.write.primary;

import io.sluice.index.document.StoredDocument;
import io.sluice.index.writer.ShardWriter;
import io.sluice.write.Document;
import io.sluice.write.Revision;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.index.IndexableField;
import org.jspecify.annotations.Nullable;

/**
 * A primary's documents as of its latest write: the index, and in memory those that its reader does not show yet. One
 * thread at a time finds and stores; any other may flush meanwhile.
 */
final class ShardDocuments {
    private static final int OVERHEAD_BYTES = 200;

    private final ShardWriter writer;
    private final Map<String, Document> unflushed = new ConcurrentHashMap<>();
    private final AtomicLong unflushedBytes = new AtomicLong();
    private volatile long lastSeqNo = -1;
    private volatile long writerBytes;

    ShardDocuments(ShardWriter writer) {
        this.writer = writer;
    }

    /** Null if there is none. Without {@code withSource}, the source of one that exists may be empty. */
    @Nullable
    Document find(String id, boolean withSource) throws IOException {
        Document recent = unflushed.get(id);
        if (recent != null) return recent.deleted() ? null : recent;
        StoredDocument stored = writer.lookup(id, withSource);
        return stored == null ? null : from(stored);
    }

    static Document from(StoredDocument stored) {
        return new Document(
                stored.id(),
                new Revision(stored.version(), stored.seqNo(), stored.primaryTerm()),
                stored.routing(),
                stored.source());
    }

    /**
     * Applies a write.
     *
     * @param knownNew whether no document with its id exists
     * @throws IllegalArgumentException if Lucene refuses a field, in which case nothing has changed
     */
    void store(Document document, List<IndexableField> fields, boolean knownNew) throws IOException {
        Revision revision = document.revision();
        byte[] source = document.source();
        if (source != null) {
            writer.put(
                    document.id(),
                    document.routing(),
                    revision.version(),
                    revision.seqNo(),
                    revision.term(),
                    source,
                    fields,
                    knownNew);
        } else if (!knownNew) {
            writer.delete(document.id());
        }
        Document replaced = unflushed.put(document.id(), document);
        unflushedBytes.addAndGet(heapBytes(document) - (replaced == null ? 0 : heapBytes(replaced)));
        writerBytes = writer.ramBytesUsed();
        lastSeqNo = revision.seqNo();
    }

    void flush() throws IOException {
        long covered = lastSeqNo;
        writer.flush();
        forgetThrough(covered);
    }

    /** Nothing may be stored until {@code onCut} runs; see {@link ShardWriter#capture(Runnable)}. */
    ShardWriter.Capture capture(Runnable onCut) throws IOException {
        long covered = lastSeqNo;
        ShardWriter.Capture capture = writer.capture(onCut);
        forgetThrough(covered);
        return capture;
    }

    /** Only after the reader shows them, so that {@link #find} always has one or the other. */
    private void forgetThrough(long seqNo) {
        writerBytes = 0;
        unflushed.forEach((id, document) -> {
            if (document.revision().seqNo() <= seqNo && unflushed.remove(id, document)) {
                unflushedBytes.addAndGet(-heapBytes(document));
            }
        });
    }

    /** The heap that a flush would free. */
    long unflushedBytes() {
        return unflushedBytes.get() + writerBytes;
    }

    private static long heapBytes(Document document) {
        return OVERHEAD_BYTES + document.id().length() + (long) document.sourceBytes();
    }
}
