package io.sluice.search;

import io.sluice.id.CheckpointId;
import io.sluice.index.IndexResources;
import io.sluice.index.LuceneStorage;
import io.sluice.index.ShardView;
import io.sluice.index.Unmapped;
import io.sluice.index.document.Amendment;
import io.sluice.index.document.StoredDocument;
import io.sluice.index.writer.ShardWriter;
import io.sluice.json.RawJson;
import io.sluice.mapping.DocumentParser;
import io.sluice.mapping.Schema;
import io.sluice.mapping.SourceEdits;
import io.sluice.mapping.analysis.Analyzers;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.FakeLink;
import io.sluice.shard.IndexFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexableField;

/** A real shard whose checkpoints a test publishes by hand. It counts the views that are open. */
public final class RigShard implements Closeable {
    private final LuceneStorage storage;
    private final ShardWriter writer;
    private final Schema schema;
    private final AtomicInteger openViews = new AtomicInteger();
    private final Set<String> unpublished = new HashSet<>();
    private long seqNo = -1;
    private long checkpoint;
    private boolean merged;

    public RigShard(Path folder, IndexResources resources, Schema schema) throws IOException {
        this.schema = schema;
        this.storage = LuceneStorage.open(folder, resources, damage -> {
            throw new AssertionError(damage);
        });
        this.writer = storage.openWriter(1, null, Analyzers.KEYWORD, new FakeLink());
        publish();
    }

    /** Returns the operation's sequence number. */
    public long put(String id, String json) throws IOException {
        return put(id, json, UnaryOperator.identity());
    }

    /** With other Lucene fields than the schema makes of it, as an earlier release or mapping would have made. */
    public long put(String id, String json, UnaryOperator<List<IndexableField>> change) throws IOException {
        byte[] source = json.getBytes(StandardCharsets.UTF_8);
        writer.put(
                Unmapped.document(id, null, 1, ++seqNo, 1, source),
                change.apply(DocumentParser.parseLenient(schema, id, source)),
                false);
        unpublished.add(id);
        return seqNo;
    }

    /** Changes some top-level values of a published document in place. It does nothing if they cannot be amended. */
    public void amend(String id, String changes) throws IOException {
        StoredDocument old = Unmapped.lookup(writer, id, true);
        if (old == null || unpublished.contains(id)) return;
        Map<String, RawJson> members = RawJson.of(old.source()).members();
        Map<String, RawJson> next = new LinkedHashMap<>(members);
        next.putAll(RawJson.of(changes).members());
        List<Amendment.Edit> edits = SourceEdits.between(members, next, schema, true);
        if (edits == null) return;
        writer.amend(id, null, new Amendment(old.version() + 1, ++seqNo, 1, edits));
        unpublished.add(id);
    }

    /** As a get reads it from the writer. */
    public String source(String id) throws IOException {
        return new String(
                Objects.requireNonNull(Unmapped.lookup(writer, id, true)).source(), StandardCharsets.UTF_8);
    }

    public void delete(String id) throws IOException {
        seqNo++;
        writer.delete(id);
    }

    /** The next checkpoint's segments are warmed before it is served, as on a copy. */
    public void merge() throws IOException {
        writer.forceMerge(1);
        merged = true;
    }

    public void publish() throws IOException {
        ShardWriter.Capture capture = writer.capture();
        unpublished.clear();
        if (merged) storage.warm(capture.files());
        merged = false;
        storage.serve(
                new CheckpointId(1, ++checkpoint),
                new CommitPoint(capture.files(), capture.readerState(), new byte[0], seqNo, 1));
        storage.keepOnly(capture.files().stream().map(IndexFile::name).collect(Collectors.toSet()));
        capture.release().run();
    }

    public ShardView acquire() {
        ShardView view = storage.acquire();
        openViews.incrementAndGet();
        return new ShardView() {
            @Override
            public CheckpointId checkpoint() {
                return view.checkpoint();
            }

            @Override
            public long maxSeqNo() {
                return view.maxSeqNo();
            }

            @Override
            public DirectoryReader reader() {
                return view.reader();
            }

            @Override
            public void reportReadFailure(Throwable failure) {
                view.reportReadFailure(failure);
            }

            @Override
            public void close() {
                openViews.decrementAndGet();
                view.close();
            }
        };
    }

    public int openViews() {
        return openViews.get();
    }

    @Override
    public void close() throws IOException {
        storage.close();
    }
}
