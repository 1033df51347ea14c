package io.sluice.blob;

import io.sluice.blob.BlobStore.Blob;
import io.sluice.blob.BlobStore.Body;
import io.sluice.blob.BlobStore.Condition;
import io.sluice.blob.BlobStore.Upload;
import io.sluice.runtime.Fibers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Store operations that end with a definite outcome, however many tries that takes. For fibers only. */
public final class Requests {

    private static final int KEYS_PER_DELETE = 1_000;

    private final Fibers fibers;
    private final Sender sender;
    private final long partBytes;
    private final @Nullable Hedging hedging;

    Requests(Fibers fibers, Sender sender, long partBytes, @Nullable Hedging hedging) {
        this.partBytes = partBytes;
        this.fibers = fibers;
        this.sender = sender;
        this.hedging = hedging;
    }

    /** The same, with slow requests sent twice. Only for urgent requests. */
    public Requests hedged(Hedging policy) {
        return new Requests(fibers, sender, partBytes, policy);
    }

    public @Nullable Blob get(String key) {
        try {
            return sender.read(0, hedging, store -> store.get(key));
        } catch (BlobException e) {
            if (e.kind() == BlobException.Kind.NOT_FOUND) return null;
            throw e;
        }
    }

    /** As {@link BlobStore#getStart}. Null if there is no such object. */
    public BlobStore.@Nullable Start getStart(String key, int maxBytes) {
        try {
            return sender.read(maxBytes, hedging, store -> store.getStart(key, maxBytes));
        } catch (BlobException e) {
            if (e.kind() == BlobException.Kind.NOT_FOUND) return null;
            throw e;
        }
    }

    /** Reads a range into the heap. */
    public byte[] read(String key, long offset, int length) {
        return sender.read(length, hedging, store -> {
            ByteBuffer buffer = ByteBuffer.allocate(length);
            return store.read(key, offset, length, buffer::put).thenApply(_ -> buffer.array());
        });
    }

    /** Streams a range. Each try starts where the last one was cut. */
    public void read(String key, long end, Resumable target) {
        sender.read(end - target.nextOffset(), null, store -> {
            long from = target.nextOffset();
            AtomicLong cursor = new AtomicLong(from);
            BlobStore.Sink sink = (bytes, at, length) -> target.accept(cursor.getAndAdd(length), bytes, at, length);
            return from >= end
                    ? CompletableFuture.<Void>completedFuture(null)
                    : store.read(key, from, end - from, sink);
        });
    }

    /** Stores an object under a key that nobody else writes. A large one goes in parts, each retried alone. */
    public void put(String key, Concatenation content) {
        if (content.length() <= partBytes) putWhole(key, content);
        else while (!putInParts(key, content)) fibers.sleep(1_000);
    }

    /** The same in one request, which leaves no unfinished upload for anybody to clean up. */
    public void putWhole(String key, Body content) {
        sender.send(content.length(), hedging, store -> store.put(key, content, Condition.NONE));
    }

    /** Whether the object is stored. If not, the upload was aborted from outside. */
    private boolean putInParts(String key, Concatenation content) {
        Upload upload = new Upload(key, sender.send(0, null, store -> store.startUpload(key)));
        List<CompletableFuture<String>> parts = new ArrayList<>();
        for (long offset = 0; offset < content.length(); offset += partBytes) {
            Body part = content.range(offset, Math.min(partBytes, content.length() - offset));
            int number = parts.size() + 1;
            parts.add(fibers.supply(
                    () -> sender.send(part.length(), null, store -> store.uploadPart(upload, number, part))));
        }
        try {
            List<String> etags = fibers.awaitAll(parts);
            // An upload that was completed by a try whose reply was lost is not found either, so look for the object.
            found(() -> sender.send(0, null, store -> store.completeUpload(upload, etags)));
        } catch (BlobException e) {
            if (e.kind() != BlobException.Kind.NOT_FOUND) throw e;
        }
        return found(() -> read(key, content.length() - 1, 1));
    }

    /**
     * A conditional write. A try with no clear answer may have landed or may land later, so the same bytes are sent
     * until the condition fails, and the object is then read back to see whose bytes made it fail. The bytes must
     * differ from anything that the key held before.
     */
    public Outcome write(String key, byte[] bytes, Condition condition) {
        CompletableFuture<String> accepted = new CompletableFuture<>();
        Function<BlobStore, CompletableFuture<String>> put = store -> {
            CompletableFuture<String> sent = store.put(key, Body.of(bytes), condition);
            var _ = sent.thenAccept(accepted::complete);
            return sent;
        };
        while (true) {
            try {
                return new Outcome.Won(sender.send(bytes.length, hedging, put));
            } catch (BlobException e) {
                if (e.kind() != BlobException.Kind.CONDITION_FAILED) throw e;
            }
            // A hedge is refused if the first try has landed, and that try's reply may still beat the read.
            CompletableFuture<Optional<Blob>> readBack = fibers.supply(() -> Optional.ofNullable(get(key)));
            fibers.waitFor(CompletableFuture.anyOf(accepted, readBack), Fibers.FOREVER);
            if (accepted.isDone()) return new Outcome.Won(accepted.join());
            Blob stored = fibers.await(readBack).orElse(null);
            if (stored == null) continue;
            if (Arrays.equals(stored.bytes(), bytes)) return new Outcome.Won(stored.etag());
            if (!condition.equals(new Condition.Matches(stored.etag()))) return new Outcome.Lost(stored);
        }
    }

    /** Whether the store refuses a write on this condition. */
    boolean refuses(String key, byte[] bytes, Condition condition) {
        try {
            sender.send(bytes.length, null, store -> store.put(key, Body.of(bytes), condition));
            return false;
        } catch (BlobException e) {
            return e.kind() == BlobException.Kind.CONDITION_FAILED;
        }
    }

    public void delete(List<String> keys) {
        for (int from = 0; from < keys.size(); from += KEYS_PER_DELETE) {
            List<String> batch = keys.subList(from, Math.min(keys.size(), from + KEYS_PER_DELETE));
            sender.send(0, null, store -> store.delete(batch));
        }
    }

    /** Every key under the prefix. The list may be out of date. */
    public List<String> list(String prefix) {
        List<String> keys = new ArrayList<>();
        String continuation = null;
        do {
            String from = continuation;
            BlobStore.Page page = sender.send(0, null, store -> store.list(prefix, from));
            page.entries().forEach(entry -> keys.add(entry.key()));
            continuation = page.continuation();
        } while (continuation != null);
        return keys;
    }

    public List<Upload> unfinishedUploads() {
        return sender.send(0, null, BlobStore::listUploads);
    }

    public void abort(Upload upload) {
        found(() -> sender.send(0, null, store -> store.abortUpload(upload)));
    }

    private static boolean found(Runnable request) {
        try {
            request.run();
            return true;
        } catch (BlobException e) {
            if (e.kind() == BlobException.Kind.NOT_FOUND) return false;
            throw e;
        }
    }

    /** How a conditional write ended. */
    public sealed interface Outcome {
        record Won(String etag) implements Outcome {}

        /** The key holds somebody else's bytes. They may have replaced ours, so ours may have been read. */
        record Lost(Blob stored) implements Outcome {}
    }

    /** The target of a download that survives cut connections. */
    public interface Resumable {
        /** The offset in the object of the first byte that is still needed. It does not block. */
        long nextOffset();

        /** Takes bytes that start at that offset in the object. An abandoned try may still bring some for a while. */
        void accept(long offset, byte[] bytes, int from, int length) throws IOException;
    }
}
