package io.sluice.replication.follow;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.BlobException;
import io.sluice.blob.Priority;
import io.sluice.blob.StoreHealth;
import io.sluice.format.Head;
import io.sluice.format.StoredFile;
import io.sluice.id.CheckpointId;
import io.sluice.replication.message.MergeReport;
import io.sluice.replication.message.NodeContext;
import io.sluice.runtime.Changes;
import io.sluice.runtime.Fibers;
import io.sluice.shard.IndexFile;
import io.sluice.shard.ShardStorage;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
    private static final int MAX_RETRY_STEPS = 15;
    /** Bytes can go wrong once on their way. */
    private static final int TRIES_TO_BLAME = 2;

    private static final class Merge {
        final List<StoredFile> files;

        @Nullable
        CompletableFuture<Void> fetch;

        boolean ready;
        boolean stopped;
        /** That of the try under way. */
        @Nullable
        Downloader download;

        boolean warming;
        int failures;
        int timesBad;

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
    private final Changes changes;
    private final Map<String, Merge> merges = new TreeMap<>();

    MergePrefetch(NodeContext node, ShardStorage storage, Downloader downloader) {
        this.node = node;
        this.storage = storage;
        this.downloader = downloader;
        this.changes = new Changes(node.fibers());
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

    /** Goes on with the merges that were handed over only in part, as when a checkpoint shares a dictionary with one. */
    void resume() {
        for (Merge merge : merges.values()) {
            if (!merge.stopped || merge.ready || merge.goneAt != null) continue;
            merge.stopped = false;
            merge.fetch = node.fibers().run(() -> fetch(merge));
        }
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

    List<MergeReport> reports() {
        return merges.entrySet().stream()
                .map(merge -> report(merge.getKey(), merge.getValue()))
                .toList();
    }

    private MergeReport report(String key, Merge merge) {
        if (merge.ready) return new MergeReport(key, MergeReport.State.READY, 0);
        if (merge.timesBad >= TRIES_TO_BLAME) return new MergeReport(key, MergeReport.State.BAD, 0);
        return new MergeReport(key, MergeReport.State.FETCHING, progressOf(key, merge));
    }

    /** Its own bytes always count. Others' do while it waits its turn behind them, unless it keeps failing. */
    private long progressOf(String key, Merge merge) {
        boolean hopeful = merge.failures <= TRIES_TO_BLAME;
        if (merge.warming) return hopeful ? node.now() : 0;
        if (merge.download == null) return 0;
        StoreHealth store = node.bucket().health();
        long others = hopeful && !store.isFailing(key) ? store.moved(priorityOf(merge)) + storage.bytesChecked() : 0;
        return merge.download.bytesFetched() + others;
    }

    private void stop(Predicate<Merge> which) {
        List<Merge> chosen = merges.values().stream().filter(which).toList();
        chosen.forEach(merge -> merge.stopped = true);
        changes.announce();
        for (Merge merge : chosen) {
            if (merge.fetch != null) node.fibers().waitFor(merge.fetch, Fibers.FOREVER);
        }
    }

    private void fetch(Merge merge) {
        Runnable giveRoomBack = null;
        while (isWanted(merge)) {
            try {
                List<StoredFile> missing = downloader.missing(merge.files);
                if (giveRoomBack == null && !missing.isEmpty())
                    giveRoomBack = node.fibers()
                            .call(() -> Optional.ofNullable(storage.claimRoom(storage.bytesLacking(
                                    missing.stream().map(StoredFile::file).toList()))))
                            .orElse(null);
                if (giveRoomBack != null || missing.isEmpty()) fetchAndWarm(merge, missing);
            } catch (CancellationException _) {
                break;
            } catch (BlobException | UncheckedIOException | CorruptDataException e) {
                LOG.warn("could not fetch {} ahead: {}", merge.files.getFirst().key(), e.getMessage());
                merge.failures++;
                if (blamesTheObject(e)) merge.timesBad++;
            }
            changes.await(() -> !isWanted(merge), RETRY_MILLIS * Math.clamp(merge.failures, 1, MAX_RETRY_STEPS));
        }
        if (giveRoomBack != null) giveRoomBack.run();
    }

    private void fetchAndWarm(Merge merge, List<StoredFile> missing) {
        try {
            merge.download = downloader.part();
            merge.download.fetch(missing, node.bucket().requests(priorityOf(merge), () -> !merge.stopped));
            merge.warming = true;
            node.fibers().perform(() -> storage.warm(segmentOf(merge)));
            merge.ready = true;
        } finally {
            merge.download = null;
            merge.warming = false;
        }
    }

    private static boolean isWanted(Merge merge) {
        return !merge.stopped && !merge.ready && merge.goneAt == null;
    }

    private static boolean blamesTheObject(Throwable failure) {
        return failure instanceof CorruptDataException
                || (failure instanceof BlobException blob && blob.kind() == BlobException.Kind.NOT_FOUND)
                || (failure.getCause() != null && blamesTheObject(failure.getCause()));
    }

    private Priority priorityOf(Merge merge) {
        return node.bucket().mergePriority(IndexFile.totalLength(segmentOf(merge)));
    }

    private static List<IndexFile> segmentOf(Merge merge) {
        return merge.files.stream().map(StoredFile::file).toList();
    }
}
