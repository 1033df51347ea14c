package io.sluice.replication.follow;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.BlobException;
import io.sluice.blob.Priority;
import io.sluice.format.Head;
import io.sluice.format.StoredFile;
import io.sluice.id.CheckpointId;
import io.sluice.replication.message.NodeContext;
import io.sluice.runtime.Fibers;
import io.sluice.shard.IndexFile;
import io.sluice.shard.ShardStorage;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches and warms one shard's pending merges, so that the checkpoint that first uses one costs no download. */
final class MergePrefetch {
    private static final Logger LOG = LoggerFactory.getLogger(MergePrefetch.class);
    private static final long RETRY_MILLIS = 2_000;

    private static final class Merge {
        final List<StoredFile> files;

        @Nullable
        CompletableFuture<Void> fetch;

        boolean ready;
        boolean stopped;

        /** The first checkpoint whose head no longer named it. That checkpoint may well use it. */
        @Nullable
        CheckpointId goneAt;

        Merge(List<StoredFile> files) {
            this.files = files;
        }
    }

    private final NodeContext node;
    private final ShardStorage storage;
    private final Downloader downloader;
    private final Map<String, Merge> merges = new TreeMap<>();

    MergePrefetch(NodeContext node, ShardStorage storage, Downloader downloader) {
        this.node = node;
        this.storage = storage;
        this.downloader = downloader;
    }

    /** Starts on the merges that the newest known head entry names. */
    void follow(Head.Entry entry) {
        Set<String> named = new HashSet<>();
        for (List<StoredFile> files : entry.merges()) {
            String key = files.getFirst().key();
            named.add(key);
            Merge merge = merges.computeIfAbsent(key, _ -> new Merge(files));
            if (merge.fetch == null) merge.fetch = node.fibers().run(() -> fetch(merge));
        }
        merges.forEach((key, merge) -> {
            if (merge.goneAt == null && !named.contains(key))
                merge.goneAt = entry.checkpoint().id();
        });
    }

    /** Stops fetching merges that have any of these files. The bytes so far stay, for a more urgent download. */
    void handOver(List<StoredFile> needed) {
        Set<IndexFile> files = needed.stream().map(StoredFile::file).collect(Collectors.toSet());
        stop(merge -> merge.files.stream().anyMatch(stored -> files.contains(stored.file())));
    }

    /** Forgets the merges that the applied checkpoint either uses or never will. */
    void onApplied(CheckpointId applied) {
        Predicate<Merge> over = merge -> merge.goneAt != null && !merge.goneAt.isAfter(applied);
        stop(over);
        merges.values().removeIf(over);
    }

    void stopAll() {
        stop(_ -> true);
    }

    Stream<StoredFile> files() {
        return merges.values().stream().flatMap(merge -> merge.files.stream());
    }

    List<String> ready() {
        return merges.entrySet().stream()
                .filter(merge -> merge.getValue().ready)
                .map(Map.Entry::getKey)
                .toList();
    }

    private void stop(Predicate<Merge> which) {
        List<Merge> chosen = merges.values().stream().filter(which).toList();
        chosen.forEach(merge -> merge.stopped = true);
        for (Merge merge : chosen) {
            if (merge.fetch != null) node.fibers().waitFor(merge.fetch, Fibers.FOREVER);
        }
    }

    private void fetch(Merge merge) {
        List<IndexFile> segment = merge.files.stream().map(StoredFile::file).toList();
        Priority priority = node.bucket().mergePriority(IndexFile.totalLength(segment));
        while (!merge.stopped && !merge.ready && merge.goneAt == null) {
            try {
                downloader.fetch(
                        downloader.missing(merge.files), node.bucket().requests(priority, () -> !merge.stopped));
                node.fibers().perform(() -> storage.warm(segment));
                merge.ready = true;
            } catch (CancellationException _) {
                return;
            } catch (BlobException | UncheckedIOException | CorruptDataException e) {
                LOG.warn("could not fetch {} ahead: {}", merge.files.getFirst().key(), e.getMessage());
                node.fibers().sleep(RETRY_MILLIS);
            }
        }
    }
}
