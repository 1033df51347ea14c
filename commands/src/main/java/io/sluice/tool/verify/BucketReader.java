package io.sluice.tool.verify;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.BlobException;
import io.sluice.blob.BlobStore;
import io.sluice.error.Failures;
import io.sluice.format.Extent;
import java.io.ByteArrayOutputStream;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the bucket at a bounded rate. Unlike a node, it gives up on a store that keeps failing. Any thread may call it. */
final class BucketReader {
    private static final int ATTEMPTS = 10;

    private final BlobStore store;
    private final long gapNanos;
    private final LongAdder bytesRead = new LongAdder();
    private long nextTurnNanos = System.nanoTime();

    BucketReader(BlobStore store, int requestsPerSecond) {
        this.store = store;
        this.gapNanos = TimeUnit.SECONDS.toNanos(1) / requestsPerSecond;
    }

    long bytesRead() {
        return bytesRead.sum();
    }

    SortedSet<String> list() {
        SortedSet<String> keys = new TreeSet<>();
        String continuation = null;
        do {
            String from = continuation;
            BlobStore.Page page = send(() -> store.list("", from));
            page.entries().forEach(entry -> keys.add(entry.key()));
            continuation = page.continuation();
        } while (continuation != null);
        return keys;
    }

    /** Null if there is no such object. */
    <T> @Nullable T find(String key, Function<byte[], T> decoder) {
        try {
            return decode(key, send(() -> store.get(key)).bytes(), decoder);
        } catch (BlobException e) {
            if (e.kind() == BlobException.Kind.NOT_FOUND) return null;
            throw e;
        }
    }

    boolean has(String key) {
        return find(key, bytes -> bytes) != null;
    }

    <T> T require(String key, Function<byte[], T> decoder) {
        T value = find(key, decoder);
        if (value == null) throw missing(key);
        return value;
    }

    <T> T read(Extent extent, Function<byte[], T> decoder) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        stream(extent, bytes::write);
        return decode(extent.key(), bytes.toByteArray(), decoder);
    }

    /** A try that is cut short is continued from where it ended. */
    void stream(Extent extent, BlobStore.Sink sink) {
        AtomicLong next = new AtomicLong(extent.offset());
        BlobStore.Sink counted = (bytes, offset, length) -> {
            sink.accept(bytes, offset, length);
            next.addAndGet(length);
            bytesRead.add(length);
        };
        try {
            while (next.get() < extent.end()) {
                long from = next.get();
                send(() -> store.read(extent.key(), from, extent.end() - from, counted)
                        .exceptionallyCompose(failure -> next.get() > from
                                ? CompletableFuture.completedFuture(null)
                                : CompletableFuture.failedFuture(failure)));
            }
        } catch (BlobException e) {
            if (e.kind() == BlobException.Kind.NOT_FOUND) throw missing(extent.key());
            // A refusal is damage only if the object is too short, and not if the store refuses these keys.
            if (e.kind() != BlobException.Kind.REFUSED
                    || send(() -> store.getStart(extent.key(), 1)).length() >= extent.end()) throw e;
            throw new CorruptDataException(
                    extent.key() + " cannot be read up to byte " + extent.end() + ": " + e.getMessage());
        }
    }

    private static CorruptDataException missing(String key) {
        return new CorruptDataException(key + " is missing");
    }

    private static <T> T decode(String key, byte[] bytes, Function<byte[], T> decoder) {
        try {
            return decoder.apply(bytes);
        } catch (CorruptDataException e) {
            throw new CorruptDataException(key + ": " + e.getMessage());
        }
    }

    private <T> T send(Supplier<CompletableFuture<T>> request) {
        for (int attempt = 1; ; attempt++) {
            LockSupport.parkNanos(takeTurn());
            try {
                return request.get().join();
            } catch (CompletionException e) {
                if (!(Failures.unwrap(e) instanceof BlobException failure)) throw e;
                boolean mayPass =
                        failure.kind() == BlobException.Kind.THROTTLED || failure.kind() == BlobException.Kind.UNKNOWN;
                if (!mayPass || attempt == ATTEMPTS) throw failure;
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20L << attempt));
            }
        }
    }

    private synchronized long takeTurn() {
        long now = System.nanoTime();
        long wait = Math.max(0, nextTurnNanos - now);
        nextTurnNanos = now + wait + gapNanos;
        return wait;
    }
}
