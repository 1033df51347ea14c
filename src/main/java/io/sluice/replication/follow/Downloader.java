package io.sluice.replication.follow;

import io.sluice.blob.Requests;
import io.sluice.format.StoredFile;
import io.sluice.runtime.Fibers;
import io.sluice.shard.ShardStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Brings files from the bucket, or from a slice in memory, to one shard's disk. */
final class Downloader {
    private final Fibers fibers;
    private final ShardStorage storage;
    private final AtomicLong bytesFetched = new AtomicLong();

    Downloader(Fibers fibers, ShardStorage storage) {
        this.fibers = fibers;
        this.storage = storage;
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
        fibers.awaitAll(Spans.of(files, StoredFile::extent).stream()
                .map(span -> fibers.run(() -> fetchSpan(span, requests)))
                .toList());
    }

    /** The files are in the slice. */
    void unpack(List<StoredFile> files, Slice slice) {
        byte[] bytes = fibers.await(slice.requestBytes());
        fibers.perform(() -> {
            for (StoredFile file : files) {
                try (FileReceiver receiver = new FileReceiver(storage, List.of(file), bytesFetched::addAndGet)) {
                    receiver.accept(slice.requestOffset(), bytes, 0, bytes.length);
                    receiver.requireComplete();
                }
            }
        });
    }

    long bytesFetched() {
        return bytesFetched.get();
    }

    private void fetchSpan(Spans.Span<StoredFile> span, Requests requests) {
        FileReceiver receiver = fibers.call(() -> new FileReceiver(storage, span.members(), bytesFetched::addAndGet));
        try {
            requests.read(span.extent().key(), span.extent().end(), receiver);
        } finally {
            fibers.perform(receiver::close);
        }
        fibers.perform(receiver::requireComplete);
    }
}
