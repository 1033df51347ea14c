package io.sluice.searchbox;

import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.index.IndexResources;
import io.sluice.index.LuceneStorage;
import io.sluice.json.Json;
import io.sluice.shard.Admission;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.IndexFile;
import io.sluice.shard.Primary;
import io.sluice.shard.PrimaryLink;
import io.sluice.write.primary.Primaries;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** A real primary with no log and no bucket. It can start from a saved checkpoint, which it leaves as it is. */
final class SavedShard implements Closeable {
    private static final String SNAPSHOT = "snapshot.json";

    final LuceneStorage storage;
    private final Primary primary;
    private final long term;
    private long checkpoints;

    SavedShard(ShardId id, @Nullable Path saved, Path scratch, IndexResources resources, Primaries primaries)
            throws IOException {
        Files.createDirectories(scratch);
        CommitPoint base = saved == null
                ? null
                : Json.MAPPER.readValue(saved.resolve(SNAPSHOT).toFile(), CommitPoint.class);
        List<IndexFile> files = base == null ? List.of() : base.files();
        if (saved != null) {
            for (IndexFile file : files)
                Files.createSymbolicLink(
                        scratch.resolve(file.name()), saved.resolve(file.name()).toAbsolutePath());
        }
        storage = LuceneStorage.open(scratch, resources, damage -> {
            throw new AssertionError(damage);
        });
        for (IndexFile file : files) {
            if (!storage.has(file)) throw new IOException("the shard did not take " + file);
        }
        term = base == null ? 1 : 2;
        primary = primaries.promote(id, storage, term, base, new Unlogged());
        primary.replay(List.of());
        publish();
        primary.start();
    }

    /** Returns whether there was anything new. */
    boolean publish() throws IOException {
        if (!primary.changed()) return false;
        Primary.Capture capture = primary.capture();
        try {
            CommitPoint commitPoint = capture.commitPoint();
            primary.onPublishing();
            storage.serve(new CheckpointId(term, ++checkpoints), commitPoint);
            storage.keepOnly(commitPoint.files().stream().map(IndexFile::name).collect(Collectors.toSet()));
        } finally {
            capture.release().run();
        }
        return true;
    }

    void saveTo(Path folder) throws IOException {
        Files.createDirectories(folder);
        Primary.Capture capture = primary.capture();
        try {
            for (IndexFile file : capture.commitPoint().files()) {
                try (InputStream bytes = storage.read(file, 0, file.length())) {
                    Files.copy(bytes, folder.resolve(file.name()));
                }
            }
            Json.MAPPER.writeValue(folder.resolve(SNAPSHOT).toFile(), capture.commitPoint());
        } finally {
            capture.release().run();
        }
    }

    @Override
    public void close() throws IOException {
        IOUtils.close(primary::close, storage::close);
    }

    private final class Unlogged implements PrimaryLink {
        @Override
        public Admission admit(long bytes, boolean mayWait) {
            return new Admission.Granted(() -> {});
        }

        @Override
        public CompletableFuture<Void> append(byte[] record, long maxSeqNo) {
            return CompletableFuture.allOf();
        }

        @Override
        public CompletableFuture<Void> confirm() {
            return CompletableFuture.allOf();
        }

        @Override
        public CompletableFuture<Void> awaitVisible(long seqNo, boolean publishNow) {
            return CompletableFuture.allOf();
        }

        /** A copy warms a merged segment before any checkpoint uses it. */
        @Override
        public CompletableFuture<Void> admitMerge(List<IndexFile> segment) {
            try {
                storage.warm(segment);
                return CompletableFuture.allOf();
            } catch (IOException e) {
                return CompletableFuture.failedFuture(e);
            }
        }

        @Override
        public void fail(Throwable cause) {
            throw new AssertionError("the primary failed", cause);
        }
    }
}
