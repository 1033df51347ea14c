package io.sluice.replication.follow;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.blob.StoreHealth;
import io.sluice.format.Keys;
import io.sluice.format.Manifest;
import io.sluice.format.Pointer;
import io.sluice.format.StoredFile;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.replication.message.NodeContext;
import io.sluice.runtime.Trace;
import io.sluice.shard.Imported;
import io.sluice.shard.IndexFile;
import io.sluice.shard.ShardStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Puts one checkpoint of one shard on the disk and into the reader, fetching only what is missing. */
final class CheckpointLoader {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointLoader.class);

    /** A serving copy fetches up to this much as urgent, which covers a short hiccup. */
    private static final long URGENT_BYTES = 32L << 20;

    private final NodeContext node;
    private final ShardId shard;
    private final ShardStorage storage;
    private final Downloader downloader;
    private final MergePrefetch merges;
    private final Backfill backfill;
    private final NavigableMap<CheckpointId, Slice> slices = new TreeMap<>();
    private CheckpointId loading = CheckpointId.NONE;
    private long fetchedWhenDone;
    private LongSupplier movedWhileFetching = () -> 0;
    private boolean mayHaveLeftovers = true;
    private boolean hasServed;
    private @Nullable Imported servedImport;

    CheckpointLoader(NodeContext node, ShardId shard, ShardStorage storage) {
        this.node = node;
        this.shard = shard;
        this.storage = storage;
        this.downloader = new Downloader(node, storage);
        this.merges = new MergePrefetch(node, storage, downloader);
        this.backfill = new Backfill(node, storage, downloader);
    }

    ShardStorage storage() {
        return storage;
    }

    /** Stops its downloads, and lets go of its memory and its folder. */
    void close() {
        dropSlices();
        merges.stopAll();
        backfill.stop();
        try {
            node.fibers().perform(storage::close);
        } catch (UncheckedIOException e) {
            LOG.warn("could not close {}", shard, e);
        }
    }

    MergePrefetch merges() {
        return merges;
    }

    boolean hasSlice(Pointer pointer) {
        return slices.containsKey(pointer.id());
    }

    int slicesHeld() {
        return slices.size();
    }

    void addSlice(Slice slice) {
        slices.put(slice.pointer().id(), slice);
    }

    void dropSlices() {
        drop(slices);
    }

    private static void drop(NavigableMap<CheckpointId, Slice> some) {
        some.values().forEach(Slice::drop);
        some.clear();
    }

    /** The checkpoint that was last started on. */
    CheckpointId loading() {
        return loading;
    }

    long bytesFetched() {
        return downloader.bytesFetched() + backfill.bytesFetched();
    }

    /** It grows while files are checked or fetched, and while a fetch waits its turn behind others that are moving. */
    long progress() {
        return storage.bytesChecked()
                + downloader.bytesFetched()
                + movedWhileFetching.getAsLong()
                + backfill.progress();
    }

    long bytesBehind() {
        return Math.max(0, fetchedWhenDone - downloader.bytesFetched())
                + (fetchedWhenDone == 0 ? backfill.bytesLacking() : 0);
    }

    /** The pointer's slice has been added. */
    Manifest readManifest(Pointer pointer) {
        Slice slice = Objects.requireNonNull(slices.get(pointer.id()));
        byte[] bytes = node.fibers().await(slice.requestBytes());
        int from = slice.positionOf(pointer.manifest());
        Manifest manifest = Manifest.decode(Arrays.copyOfRange(bytes, from, from + pointer.manifestLength()));
        if (!manifest.shard().equals(shard) || !manifest.id().equals(pointer.id())) {
            throw new CorruptDataException(
                    pointer.manifest() + " is not the manifest of " + shard + " at " + pointer.id());
        }
        return manifest;
    }

    void load(Manifest manifest, boolean urgent, BooleanSupplier wanted) {
        try {
            storage.requireRoomToGrowTo(manifest.sizeBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        loading = manifest.id();
        backfill.onLoading(manifest);
        // What an earlier process or a failed load left may be just what keeps this checkpoint from fitting the disk.
        if (mayHaveLeftovers) keepOnlyFilesOf(manifest);
        mayHaveLeftovers = true;
        List<StoredFile> missing = downloader.missing(manifest.files());
        if (storage.isNew() && !missing.isEmpty()) {
            missing = unshared(missing);
            reserve(missing, urgent);
        }

        for (Slice slice : List.copyOf(slices.headMap(manifest.id(), true).values())) {
            List<StoredFile> inSlice = missing.stream().filter(slice::holds).toList();
            if (!inSlice.isEmpty()) downloader.unpack(inSlice, slice);
            missing.removeAll(inSlice);
        }
        if (!missing.isEmpty()) {
            merges.handOver(missing);
            missing = unshared(downloader.missing(missing));
            long lacking = reserve(missing, urgent);
            long bytes =
                    missing.stream().mapToLong(stored -> stored.file().length()).sum();
            fetchedWhenDone = downloader.bytesFetched() + lacking;
            Priority priority =
                    !urgent ? Priority.RECOVERY : bytes <= URGENT_BYTES ? Priority.URGENT : Priority.CATCH_UP;
            fetch(missing, priority, wanted);
            fetchedWhenDone = 0;
        }
        long fetchedAt = node.now();
        node.fibers().perform(() -> {
            node.host().requireMapping(shard, manifest.mappingVersion());
            Imported imported = manifest.imported();
            if (imported != null && !imported.continues(servedImport)) storage.forgetServed();
            storage.serve(manifest.id(), manifest.commitPoint());
        });
        hasServed = true;
        servedImport = manifest.imported();
        Trace.OPEN.tookMillis(node.now() - fetchedAt);
        drop(slices.headMap(manifest.id(), true));
    }

    /** Returns how much it lacks. A new copy does not serve, so only a promotion makes it urgent. */
    private long reserve(List<StoredFile> missing, boolean urgent) {
        List<IndexFile> files = missing.stream().map(StoredFile::file).toList();
        return node.fibers().call(() -> {
            storage.reserveLoad(files, urgent);
            return storage.bytesLacking(files);
        });
    }

    /** A borrowed file may be on this disk already, in the folder of the shard that it came from. */
    private List<StoredFile> unshared(List<StoredFile> missing) {
        if (missing.stream().noneMatch(this::isBorrowed)) return missing;
        return node.fibers().call(() -> {
            List<StoredFile> left = new ArrayList<>();
            for (StoredFile stored : missing) {
                if (!isBorrowed(stored) || !node.host().share(shard, stored.file())) left.add(stored);
            }
            return left;
        });
    }

    private boolean isBorrowed(StoredFile stored) {
        return !Keys.isPack(stored.key()) && !stored.key().startsWith(Keys.shard(shard));
    }

    private void fetch(List<StoredFile> files, Priority priority, BooleanSupplier wanted) {
        StoreHealth store = node.bucket().health();
        long offset = movedWhileFetching.getAsLong() - store.moved(priority);
        movedWhileFetching = () -> offset + store.moved(priority);
        try {
            Requests requests = node.bucket().requests(priority, wanted);
            // A whole copy stays whole, since others may be counting on it.
            if (hasServed && !storage.isPartial()) downloader.fetch(files, requests);
            else backfill.fetchEnough(files, requests);
        } finally {
            long total = movedWhileFetching.getAsLong();
            movedWhileFetching = () -> total;
        }
    }

    /** Deletes the local files that neither the applied checkpoint nor a pending merge needs. */
    void tidy(Manifest applied) {
        merges.onApplied(applied.id());
        merges.resume();
        keepOnlyFilesOf(applied);
        mayHaveLeftovers = false;
    }

    private void keepOnlyFilesOf(Manifest manifest) {
        Set<String> keep = Stream.concat(manifest.files().stream(), merges.files())
                .map(stored -> stored.file().name())
                .collect(Collectors.toSet());
        node.fibers().perform(() -> storage.keepOnly(keep));
    }
}
