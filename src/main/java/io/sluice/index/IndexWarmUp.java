package io.sluice.index;

import io.sluice.common.CheckpointId;
import io.sluice.shard.IndexFile;
import io.sluice.shard.PrimaryLink;
import io.sluice.shard.Snapshot;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.IntField;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.document.LongField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.util.IOUtils;

/** Takes a tiny shard through its whole life, so that a node's first failover does not wait for classes to load. */
public final class IndexWarmUp {
    private static final int TERMS = 2;
    private static final int FLUSHES = 6;
    private static final int DOCUMENTS_PER_FLUSH = 40;

    private IndexWarmUp() {}

    /** Runs in a folder that nothing else uses, and deletes it afterwards. */
    public static void run(Path folder, IndexResources resources) throws IOException {
        LuceneStorage storage = LuceneStorage.open(folder, resources, _ -> {});
        try (Analyzer analyzer = new StandardAnalyzer()) {
            Snapshot snapshot = null;
            for (int term = 1; term <= TERMS; term++) {
                try (ShardWriter writer = storage.openWriter(term, snapshot, analyzer, new Unreplicated())) {
                    for (int flush = 1; flush <= FLUSHES; flush++) {
                        write(writer, flush);
                        if (flush == FLUSHES / 2) writer.forceMerge(1);
                        ShardWriter.Capture capture = writer.capture();
                        snapshot = new Snapshot(capture.files(), capture.readerState(), new byte[0], 0, 0);
                        storage.serve(new CheckpointId(term, flush), snapshot);
                        capture.release().run();
                    }
                }
            }
        } finally {
            storage.close();
            IOUtils.rm(folder);
        }
    }

    private static void write(ShardWriter writer, int flush) throws IOException {
        for (int i = 0; i < DOCUMENTS_PER_FLUSH; i++) {
            String id = Integer.toString(i * flush);
            String text = "a few words about item " + id;
            List<IndexableField> fields = List.of(
                    new TextField("text", text, Field.Store.NO),
                    new KeywordField("keyword", id, Field.Store.NO),
                    new LongField("long", i, Field.Store.NO),
                    new IntField("integer", i, Field.Store.NO));
            boolean knownNew = writer.lookup(id, true) == null;
            writer.put(id, id, 1, i, 1, text.getBytes(StandardCharsets.UTF_8), fields, knownNew);
        }
        writer.delete("0");
    }

    /** The link of a shard with no log and no copies: everything is done at once. */
    static class Unreplicated implements PrimaryLink {
        @Override
        public void admit() {}

        @Override
        public CompletableFuture<Void> append(byte[] record) {
            return confirm();
        }

        @Override
        public CompletableFuture<Void> confirm() {
            return CompletableFuture.allOf();
        }

        @Override
        public CompletableFuture<Void> awaitVisible(long seqNo, boolean publishNow) {
            return confirm();
        }

        @Override
        public CompletableFuture<Void> admitMerge(List<IndexFile> segment) {
            return confirm();
        }

        /** The call that failed throws too, and that is enough here. */
        @Override
        public void fail(Throwable cause) {}
    }
}
