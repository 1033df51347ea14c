package io.sluice.replication.follow;

import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.format.Keys;
import io.sluice.format.Manifest;
import io.sluice.format.StoredFile;
import io.sluice.id.CheckpointId;
import io.sluice.replication.message.NodeContext;
import io.sluice.runtime.Fibers;
import io.sluice.shard.ShardStorage;
import io.sluice.shard.ShardStorage.StagedDownload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a new copy open once it has what searches read, and fetches the rest of its large files behind it. Meanwhile the copy is
 * <i>partial</i>. A file is fetched for as long as a reader may hold it, and the copy's reports keep it in the bucket for as long.
 * {@code model/partial-copies.pml} checks that.
 */
final class Backfill {
    private static final Logger LOG = LoggerFactory.getLogger(Backfill.class);

    private final NodeContext node;
    private final Fibers fibers;
    private final ShardStorage storage;
    private final Downloader first;
    private final Downloader rest;
    private final List<LateFile> files = new ArrayList<>();
    private CheckpointId latest = CheckpointId.NONE;
    private boolean stopped;

    /** @param first fetches what the copy waits for */
    Backfill(NodeContext node, ShardStorage storage, Downloader first) {
        this.node = node;
        this.fibers = node.fibers();
        this.storage = storage;
        this.first = first;
        this.rest = new Downloader(node, storage);
    }

    /** Call it for each checkpoint, before that is loaded. */
    void onLoading(Manifest manifest) {
        latest = manifest.id();
        for (LateFile late : files) {
            if (manifest.files().stream().anyMatch(stored -> stored.file().equals(late.stored.file())))
                late.usedThrough = latest;
        }
    }

    /** As {@link Downloader#fetch}, but it returns once the files can be opened. */
    void fetchEnough(List<StoredFile> missing, Requests requests) {
        List<StoredFile> small = new ArrayList<>();
        List<CompletableFuture<Void>> fetches = new ArrayList<>();
        for (StoredFile stored : missing) {
            if (comesInStages(stored)) fetches.add(fibers.run(() -> fetchFirstStage(stored, requests)));
            else small.add(stored);
        }
        fetches.add(fibers.run(() -> first.fetch(small, requests)));
        try {
            fibers.awaitAll(fetches);
        } finally {
            startTheRest();
        }
    }

    /** A file in a pack may move, and a new primary must read it to store it again. */
    private boolean comesInStages(StoredFile stored) {
        return node.bucket().isLarge(stored.file().length())
                && !Keys.isPack(stored.key())
                && storage.endBytes(stored.file()) > 0;
    }

    private void fetchFirstStage(StoredFile stored, Requests requests) {
        int endBytes = storage.endBytes(stored.file());
        byte[] end = requests.read(stored.key(), stored.extent().end() - endBytes, endBytes);
        StagedDownload download = fibers.call(
                        () -> Optional.ofNullable(storage.downloadInStages(stored.file(), end, node.bucket()::stripes)))
                .orElse(null);
        if (download == null) {
            first.fetch(List.of(stored), requests);
            return;
        }
        LateFile late = new LateFile(stored, download);
        try {
            fibers.awaitAll(first.startStripes(stored, download, stage -> stage == 0, requests));
            if (fibers.call(() -> download.openEarly(late::demand))) {
                files.add(late);
            } else {
                fibers.awaitAll(first.startStripes(stored, download, _ -> true, requests));
                fibers.perform(() -> FileReceiver.finish(download, stored));
            }
        } finally {
            if (!files.contains(late)) fibers.perform(download::close);
        }
    }

    /** Stage by stage across the files, since the budget serves the oldest request first. */
    private void startTheRest() {
        List<LateFile> waiting = files.stream().filter(late -> late.end == null).toList();
        List<Integer> stages = waiting.stream()
                .flatMap(late -> late.download.stripes().stream())
                .map(ShardStorage.Stripe::stage)
                .distinct()
                .sorted()
                .toList();
        for (int stage : stages) waiting.forEach(late -> late.start(stage));
        for (LateFile late : waiting) late.end = fibers.run(late::finish);
    }

    long bytesLacking() {
        return files.stream()
                .flatMap(late -> late.download.stripes().stream())
                .mapToLong(stripe -> stripe.end() - stripe.position())
                .sum();
    }

    long bytesFetched() {
        return rest.bytesFetched();
    }

    /** As {@link CheckpointLoader#progress}. */
    long progress() {
        return bytesFetched() + (files.isEmpty() ? 0 : node.bucket().health().moved(Priority.BACKFILL));
    }

    /** The bytes so far stay. */
    void stop() {
        stopped = true;
        for (LateFile late : List.copyOf(files)) {
            if (late.end != null) fibers.waitFor(late.end, Fibers.FOREVER);
        }
    }

    private final class LateFile {
        final StoredFile stored;
        final StagedDownload download;
        final List<CompletableFuture<Void>> stripes = new ArrayList<>();
        CheckpointId usedThrough = latest;

        @Nullable
        CompletableFuture<Void> end;

        private boolean over;

        LateFile(StoredFile stored, StagedDownload download) {
            this.stored = stored;
            this.download = download;
        }

        private boolean isWanted() {
            return !stopped && !over && (usedThrough.equals(latest) || isRead());
        }

        private boolean isRead() {
            CheckpointId oldest = storage.oldestInUse();
            return !oldest.equals(CheckpointId.NONE) && !oldest.isAfter(usedThrough);
        }

        void start(int stage) {
            Requests requests = node.bucket().requests(Priority.BACKFILL, this::isWanted);
            stripes.addAll(rest.startStripes(stored, download, each -> each == stage, requests));
        }

        void finish() {
            try {
                fibers.awaitAll(stripes);
                fibers.perform(() -> FileReceiver.finish(download, stored));
            } catch (RuntimeException e) {
                giveUp(e);
            }
            over = true;
            files.remove(this);
            if (files.isEmpty()) node.statusChanged().run();
        }

        private void giveUp(RuntimeException cause) {
            boolean missed = !(cause instanceof CancellationException) && isWanted();
            try {
                if (missed) {
                    LOG.warn("could not fetch the rest of {}: {}", stored.key(), cause.getMessage());
                    fibers.perform(() -> download.fail(new IOException(cause.getMessage(), cause)));
                } else {
                    fibers.perform(download::close);
                }
            } catch (UncheckedIOException e) {
                LOG.warn("could not note how much of {} is here", stored.key(), e);
            }
        }

        CompletableFuture<Void> demand(long offset, int length) {
            CompletableFuture<Void> patched = new CompletableFuture<>();
            fibers.start(() -> {
                try {
                    byte[] bytes = node.bucket()
                            .requests(Priority.ON_DEMAND, () -> isWanted() && !patched.isDone())
                            .read(stored.key(), stored.offset() + offset, length);
                    fibers.perform(() -> download.patch(offset, bytes));
                    patched.complete(null);
                } catch (RuntimeException e) {
                    patched.completeExceptionally(e);
                }
            });
            return patched;
        }
    }
}
