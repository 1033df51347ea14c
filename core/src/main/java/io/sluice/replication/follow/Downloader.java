package io.sluice.replication.follow;

import io.sluice.blob.Bucket;
import io.sluice.blob.Requests;
import io.sluice.format.StoredFile;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.replication.message.NodeContext;
import io.sluice.runtime.Fibers;
import io.sluice.shard.ShardStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Brings files from the bucket, or from a slice in memory, to one shard's disk. */
final class Downloader {
    /** What the store's client gathers before it passes bytes on. */
    private static final long BUFFER_BYTES = 512 << 10;

    private final Fibers fibers;
    private final MemoryBudget memory;
    private final Bucket bucket;
    private final ShardStorage storage;
    private final AtomicLong bytesFetched = new AtomicLong();
    private final @Nullable Downloader whole;

    Downloader(NodeContext node, ShardStorage storage) {
        this(node.fibers(), node.memory(), node.bucket(), storage, null);
    }

    private Downloader(
            Fibers fibers, MemoryBudget memory, Bucket bucket, ShardStorage storage, @Nullable Downloader whole) {
        this.fibers = fibers;
        this.memory = memory;
        this.bucket = bucket;
        this.storage = storage;
        this.whole = whole;
    }

    /** One with a count of bytes of its own, which count here too. */
    Downloader part() {
        return new Downloader(fibers, memory, bucket, storage, this);
    }

    private void count(long bytes) {
        bytesFetched.addAndGet(bytes);
        if (whole != null) whole.count(bytes);
    }

    List<StoredFile> missing(List<StoredFile> files) {
        return fibers.call(() -> {
            List<StoredFile> missing = new ArrayList<>();
            for (StoredFile file : files) {
                if (!storage.has(file.file())) missing.add(file);
            }
            return missing;
        });
    }

    /** Objects are fetched side by side. If one fails the others are still finished, and kept. */
    void fetch(List<StoredFile> files, Requests requests) {
        Map<Boolean, List<StoredFile>> byStriping =
                files.stream().collect(Collectors.partitioningBy(file -> stripes(file) > 1));
        List<CompletableFuture<Void>> fetches = new ArrayList<>();
        for (StoredFile file : byStriping.getOrDefault(true, List.of()))
            fetches.add(fibers.run(() -> fetchStriped(file, requests)));
        for (Spans.Span<StoredFile> span : Spans.of(byStriping.getOrDefault(false, List.of()), StoredFile::extent))
            fetches.add(fibers.run(() -> fetchSpan(span, requests)));
        fibers.awaitAll(fetches);
    }

    /** The files are in the slice. */
    void unpack(List<StoredFile> files, Slice slice) {
        byte[] bytes = fibers.await(slice.requestBytes());
        fibers.perform(() -> {
            for (StoredFile file : files) {
                try (FileReceiver receiver = new FileReceiver(storage, List.of(file), this::count)) {
                    receiver.accept(slice.request().offset(), bytes, 0, bytes.length);
                    receiver.requireComplete();
                }
            }
        });
    }

    long bytesFetched() {
        return bytesFetched.get();
    }

    /** A request's buffer counts once bytes flow, since most of a load's requests are waiting for a stream. */
    private LongConsumer countingIn(MemoryClaim buffer) {
        return bytes -> {
            count(bytes);
            buffer.force(Math.min(bytes, BUFFER_BYTES - buffer.bytes()));
        };
    }

    private int stripes(StoredFile file) {
        return bucket.stripes(file.file().length());
    }

    private void fetchStriped(StoredFile file, Requests requests) {
        ShardStorage.Download download = fibers.call(() -> storage.download(file.file(), stripes(file)));
        try {
            fibers.awaitAll(startStripes(file, download, _ -> true, requests));
            fibers.perform(() -> FileReceiver.finish(download, file));
        } finally {
            fibers.perform(download::close);
        }
    }

    /** Of those stages. */
    List<CompletableFuture<Void>> startStripes(
            StoredFile file, ShardStorage.Download download, IntPredicate stages, Requests requests) {
        return download.stripes().stream()
                .filter(stripe -> stages.test(stripe.stage()) && stripe.position() < stripe.end())
                .map(stripe -> fibers.run(() -> fetchStripe(file, stripe, requests)))
                .toList();
    }

    private void fetchStripe(StoredFile file, ShardStorage.Stripe stripe, Requests requests) {
        MemoryClaim buffer = memory.open();
        StripeReceiver receiver = new StripeReceiver(file, stripe, countingIn(buffer));
        try (buffer) {
            requests.read(file.key(), receiver.end(), receiver);
        } finally {
            fibers.perform(receiver::close);
        }
    }

    private void fetchSpan(Spans.Span<StoredFile> span, Requests requests) {
        MemoryClaim buffer = memory.open();
        FileReceiver receiver = fibers.call(() -> new FileReceiver(storage, span.members(), countingIn(buffer)));
        try (buffer) {
            requests.read(span.extent().key(), span.extent().end(), receiver);
        } finally {
            fibers.perform(receiver::close);
        }
        fibers.perform(receiver::requireComplete);
    }
}
