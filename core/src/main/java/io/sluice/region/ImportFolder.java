package io.sluice.region;

import io.sluice.id.CheckpointId;
import io.sluice.runtime.Fibers;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.IndexFile;
import io.sluice.shard.NoRoomException;
import io.sluice.shard.PrimaryLink;
import io.sluice.shard.ShardStorage;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The storage of a copy that follows the leader's bucket. Its files go into the folder of this node's own copy of the shard, which would
 * delete them as unknown, so they are held. It opens no reader, and passes checkpoints and merges on to the importer. Thread-safe.
 */
final class ImportFolder implements ShardStorage {
    /** It is called on a worker thread. */
    interface Listener {
        /** The files are held until it returns. */
        void onCheckpoint(CheckpointId id, CommitPoint commitPoint) throws IOException;

        /** It throws if the file would take the place of another of its name. */
        default void onFile(IndexFile file) {}
    }

    private record Merge(List<IndexFile> segment, CompletableFuture<Void> admitted) {}

    private final Fibers fibers;
    private final ShardStorage own;
    private final PrimaryLink link;
    private final Listener listener;
    private final LongSupplier importedBytes;
    private final Map<String, Runnable> held = new HashMap<>();

    /** By the name of the first file. */
    private final Map<String, Merge> merges = new ConcurrentSkipListMap<>();

    /** @param importedBytes the size of what this region has of the shard */
    ImportFolder(Fibers fibers, ShardStorage own, PrimaryLink link, Listener listener, LongSupplier importedBytes) {
        this.importedBytes = importedBytes;
        this.fibers = fibers;
        this.own = own;
        this.link = link;
        this.listener = listener;
    }

    /** Whether this region's replicas have the merged segment that begins with that file. */
    boolean hasAdmitted(IndexFile first) {
        Merge merge = merges.get(first.name());
        return merge != null && merge.admitted().isDone();
    }

    @Override
    public boolean has(IndexFile file) throws IOException {
        hold(file);
        return own.has(file);
    }

    @Override
    public Download download(IndexFile file, int stripes) throws IOException {
        hold(file);
        return own.download(file, stripes);
    }

    private synchronized void hold(IndexFile file) throws IOException {
        if (held.containsKey(file.name())) return;
        listener.onFile(file);
        held.put(file.name(), own.hold(List.of(file.name())));
    }

    @Override
    public InputStream read(IndexFile file, long offset, long length) throws IOException {
        return own.read(file, offset, length);
    }

    /** The leader's merge becomes one of this shard, which is sent ahead like any other. */
    @Override
    public void warm(List<IndexFile> segment) throws IOException {
        if (merges.containsKey(segment.getFirst().name())) return;
        Runnable release = own.hold(segment.stream().map(IndexFile::name).toList());
        CompletableFuture<Void> admitted = link.admitMerge(segment);
        merges.put(segment.getFirst().name(), new Merge(segment, admitted));
        var _ = admitted.whenComplete((_, _) -> fibers.offload(release));
    }

    @Override
    public void serve(CheckpointId id, CommitPoint commitPoint) throws IOException {
        listener.onCheckpoint(id, commitPoint);
    }

    @Override
    public synchronized void keepOnly(Set<String> fileNames) {
        for (String name : List.copyOf(held.keySet())) {
            if (fileNames.contains(name)) continue;
            Objects.requireNonNull(held.remove(name)).run();
            Merge over = merges.remove(name);
            if (over != null) over.admitted().whenComplete((_, _) -> link.onMergeEnded(over.segment()));
        }
    }

    @Override
    public long bytesChecked() {
        return own.bytesChecked();
    }

    /**
     * The leader knows nothing of this disk. It keeps its room for rewriting, or it could not follow a leader that shrinks. It may take
     * half of the floor, so that it can follow one that has filled a disk of the same size.
     */
    static void requireRoomToGrow(ShardStorage own, long bytes) throws NoRoomException {
        Long spare = own.spareDiskBytes();
        if (bytes > 0 && spare != null && bytes > spare + own.diskFloorBytes() / 2)
            throw new NoRoomException(
                    "no room to follow the leader: it needs %,d bytes of disk, and %,d are free beyond the reserve"
                            .formatted(bytes, Math.max(0, spare)));
    }

    @Override
    public void requireRoomToGrowTo(long bytes) throws IOException {
        requireRoomToGrow(own, bytes - importedBytes.getAsLong());
    }

    @Override
    public @Nullable Runnable claimRoom(long bytes) {
        return own.claimRoom(bytes);
    }

    @Override
    public CheckpointId oldestInUse() {
        return CheckpointId.NONE;
    }

    @Override
    public void close() {
        keepOnly(Set.of());
    }
}
