package io.sluice.warmup;

import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.index.IndexResources;
import io.sluice.index.LocalCopies;
import io.sluice.index.LuceneStorage;
import io.sluice.index.ShardView;
import io.sluice.shard.Admission;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.Freshness;
import io.sluice.shard.IndexFile;
import io.sluice.shard.Primary;
import io.sluice.shard.PrimaryLink;
import io.sluice.write.primary.Primaries;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** Does for one shard what replication does for real ones, with a list for a log and no bucket. One thread drives it. */
final class ScratchShard implements LocalCopies, Closeable {
    private static final Freshness ALWAYS_FRESH = () -> 0;

    private final ShardId id;
    private final Path folder;
    private final Primaries primaries;
    private final LuceneStorage storage;
    private final List<byte[]> log = new CopyOnWriteArrayList<>();
    private Primary primary;
    private @Nullable CommitPoint published;
    private Set<IndexFile> uploaded = Set.of();
    private long term;
    private long checkpoints;

    /** Whatever the folder holds is deleted, now and at the end. */
    ScratchShard(ShardId id, Path folder, IndexResources resources, Primaries primaries) throws IOException {
        this.id = id;
        this.folder = folder;
        this.primaries = primaries;
        IOUtils.rm(folder);
        this.storage = LuceneStorage.open(folder, resources, _ -> {});
        this.primary = promote();
    }

    /** Drops the primary with its unpublished writes, and has the next one replay them. */
    void failOver() throws IOException {
        primary.close();
        primary = promote();
        start();
    }

    void start() throws IOException {
        publish();
        primary.start();
    }

    /** No write may be under way. */
    void publish() throws IOException {
        Primary.Capture capture = primary.capture();
        try {
            CommitPoint commitPoint = capture.commitPoint();
            for (IndexFile file : commitPoint.files()) {
                if (!uploaded.contains(file)) readAsForUpload(file);
            }
            uploaded = Set.copyOf(commitPoint.files());
            storage.serve(new CheckpointId(term, ++checkpoints), commitPoint);
            storage.keepOnly(commitPoint.files().stream().map(IndexFile::name).collect(Collectors.toSet()));
            published = commitPoint;
            log.clear();
        } finally {
            capture.release().run();
        }
    }

    private void readAsForUpload(IndexFile file) throws IOException {
        try (InputStream bytes = storage.read(file, 0, file.length())) {
            bytes.transferTo(OutputStream.nullOutputStream());
        }
    }

    private Primary promote() throws IOException {
        Primary opened = primaries.promote(id, storage, ++term, published, new Link(log));
        opened.replay(List.copyOf(log));
        return opened;
    }

    @Override
    public @Nullable ProvenView acquire(ShardId shard) {
        ShardView view = storage.acquire();
        return view == null ? null : new ProvenView(view, ALWAYS_FRESH);
    }

    @Override
    public Freshness freshness(ShardId shard) {
        return ALWAYS_FRESH;
    }

    @Override
    public CompletableFuture<Void> awaitSeqNo(ShardId shard, long seqNo) {
        return done();
    }

    @Override
    public void close() throws IOException {
        IOUtils.close(primary::close, storage::close, () -> IOUtils.rm(folder));
    }

    private static CompletableFuture<Void> done() {
        return CompletableFuture.allOf();
    }

    private record Link(List<byte[]> log) implements PrimaryLink {
        @Override
        public Admission admit(long bytes, boolean mayWait) {
            return new Admission.Granted(() -> {});
        }

        @Override
        public CompletableFuture<Void> append(byte[] record, long maxSeqNo) {
            log.add(record);
            return done();
        }

        @Override
        public CompletableFuture<Void> confirm() {
            return done();
        }

        @Override
        public CompletableFuture<Void> awaitVisible(long seqNo, boolean publishNow) {
            return done();
        }

        @Override
        public CompletableFuture<Void> admitMerge(List<IndexFile> segment) {
            return done();
        }

        /** The next request or capture fails too, which ends the rehearsal. */
        @Override
        public void fail(Throwable cause) {}
    }
}
