package io.sluice.blob;

import io.sluice.blob.BlobStore.Blob;
import io.sluice.blob.BlobStore.Body;
import io.sluice.blob.BlobStore.Condition;
import io.sluice.blob.BlobStore.Upload;
import io.sluice.error.Failures;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Moment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Store operations that end with a definite outcome, however many tries that takes. For fibers only. */
public final class Requests {

    static final int KEYS_PER_DELETE = 1_000;
    private static final long ODD_REFUSAL_PAUSE_MILLIS = 250;
    private static final long LOOK_PATIENCE_MILLIS = 500;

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

    /** The same, with slow requests hedged. Only for urgent requests. */
    public Requests hedged(Hedging policy) {
        return new Requests(fibers, sender, partBytes, policy);
    }

    /** The same, but a request may end by throwing its latest failure. */
    public Requests givingUp(RetryLimit when) {
        return new Requests(fibers, sender.givingUp(when), partBytes, hedging);
    }

    /** The same, but a request is cancelled once that no longer holds. */
    public Requests onlyWhile(BooleanSupplier wanted) {
        return new Requests(fibers, sender.onlyWhile(wanted), partBytes, hedging);
    }

    /** Whether the store has refused one lately. */
    public boolean areScarce() {
        return sender.budget().underPressure();
    }

    /** Any one request, repeated until the answer is definite. */
    public <T> T send(StoreRequest storeRequest, Function<BlobStore, CompletableFuture<T>> request) {
        return sender.send(storeRequest, request);
    }

    /** Any one request, with no second try even after a 503. */
    public <T> T sendOnce(StoreRequest storeRequest, Function<BlobStore, CompletableFuture<T>> request) {
        return sender.sendOnce(storeRequest, request);
    }

    public @Nullable Blob get(String key) {
        Dated<Blob> read = getDated(key);
        return read == null ? null : read.value();
    }

    /** Null if there is no such object. */
    public @Nullable Dated<Blob> getDated(String key) {
        try {
            return sender.send(new StoreRequest(StoreRequest.Verb.GET, key, 0), hedge(null), store -> {
                Moment sentAt = Moment.now(fibers);
                CompletableFuture<Blob> sent = store.get(key);
                return cancelling(sent, sent.thenApply(blob -> new Dated<>(blob, sentAt)));
            });
        } catch (BlobException e) {
            if (e.kind() == BlobException.Kind.NOT_FOUND) return null;
            throw e;
        }
    }

    /** As {@link BlobStore#getStart}. Null if there is no such object. */
    public BlobStore.@Nullable Start getStart(String key, int maxBytes) {
        try {
            return sender.send(
                    new StoreRequest(StoreRequest.Verb.GET, key, maxBytes),
                    hedge(null),
                    store -> store.getStart(key, maxBytes));
        } catch (BlobException e) {
            if (e.kind() == BlobException.Kind.NOT_FOUND) return null;
            throw e;
        }
    }

    /** Reads a range into the heap. A try that runs out of time keeps its bytes, or a slow store would have to send them again and again. */
    public byte[] read(String key, long offset, int length) {
        HeapRange range = new HeapRange(offset, length);
        sender.send(
                new StoreRequest(StoreRequest.Verb.GET, key, length),
                hedge(null),
                store -> readRest(store, key, offset + length, range, _ -> {}));
        return range.bytes();
    }

    /** Streams a range. Each try starts where the last one was cut. */
    public void read(String key, long end, Resumable target) {
        sender.send(
                new StoreRequest(StoreRequest.Verb.GET, key, end - target.nextOffset()),
                store -> readRest(store, key, end, target, sender::onMoved));
    }

    private static CompletableFuture<Void> readRest(
            BlobStore store, String key, long end, Resumable target, LongConsumer onMoved) {
        long from = target.nextOffset();
        AtomicLong cursor = new AtomicLong(from);
        BlobStore.Sink sink = (bytes, at, length) -> {
            target.accept(cursor.getAndAdd(length), bytes, at, length);
            onMoved.accept(length);
        };
        return from >= end ? CompletableFuture.completedFuture(null) : store.read(key, from, end - from, sink);
    }

    /** Stores an object under a key that nobody else writes. A large one goes in parts, each retried alone. */
    public void put(String key, Concatenation content) {
        if (needsParts(content.length())) putInParts(key, content);
        else putWhole(key, content);
    }

    public boolean needsParts(long length) {
        return length > partBytes;
    }

    public void putInParts(String key, Concatenation content) {
        new MultipartUpload(sender, key, content, partBytes).store();
    }

    /** The same in one request, which leaves no unfinished upload for anybody to clean up. */
    public void putWhole(String key, Body content) {
        sender.send(
                new StoreRequest(StoreRequest.Verb.PUT, key, content.length()),
                hedge(store -> store.getStart(key, 1).thenApply(_ -> "")),
                store -> {
                    CompletableFuture<String> sent = store.put(key, content, Condition.NONE);
                    CompletableFuture<String> answer =
                            sent.exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                                    Failures.unwrap(failure) instanceof BlobException e && deniesCondition(e)
                                            ? e.asOdd()
                                            : failure));
                    return cancelling(sent, answer);
                });
    }

    /** Giving up the answer must end the request that it comes from. */
    private static <T> CompletableFuture<T> cancelling(CompletableFuture<?> sent, CompletableFuture<T> answer) {
        var _ = answer.whenComplete((_, _) -> sent.cancel(false));
        return answer;
    }

    /** S3 answers {@code If-Match} on a key that is absent with a 404. */
    public static boolean deniesCondition(BlobException e) {
        return e.kind() == BlobException.Kind.CONDITION_FAILED || e.kind() == BlobException.Kind.NOT_FOUND;
    }

    /**
     * A conditional write. A try with no clear answer may have landed or may land later, so the same bytes are sent
     * until the condition fails, and the object is then read back to see whose bytes made it fail. The bytes must
     * differ from anything that the key held before.
     */
    public Outcome write(String key, byte[] bytes, Condition condition) {
        return write(key, bytes, condition, () -> {});
    }

    /** The same, but it runs that whenever the key turns out to be absent. That may throw, or else the write waits for the key to come back. */
    public Outcome write(String key, byte[] bytes, Condition condition, Runnable ifAbsent) {
        sender.health().onConditionalWrite();
        waitWhileUnsafe();
        try (FailureStreak oddRefusals = sender.watch(new StoreRequest(StoreRequest.Verb.PUT, key, bytes.length))) {
            Outcome outcome = write(bytes, condition, oddRefusals, ifAbsent);
            waitWhileUnsafe();
            return outcome;
        }
    }

    private void waitWhileUnsafe() {
        if (sender.health().unsafe() != null) sender.pause(Fibers.FOREVER);
    }

    private Outcome write(byte[] bytes, Condition condition, FailureStreak oddRefusals, Runnable ifAbsent) {
        String key = oddRefusals.storeRequest().key();
        CompletableFuture<String> accepted = new CompletableFuture<>();
        Function<BlobStore, CompletableFuture<String>> put = store -> {
            CompletableFuture<String> sent = store.put(key, Body.of(bytes), condition);
            var _ = sent.thenAccept(accepted::complete);
            return sent;
        };
        Function<BlobStore, CompletableFuture<String>> look =
                store -> store.get(key).thenApply(stored -> {
                    if (Arrays.equals(stored.bytes(), bytes)) return stored.etag();
                    throw new BlobException(BlobException.Kind.NOT_FOUND, key + " holds other bytes", null);
                });
        while (true) {
            String refusal;
            try {
                return new Outcome.Won(
                        sender.send(oddRefusals.storeRequest(), hedge(look), () -> failIfDecided(key, condition), put));
            } catch (BlobException e) {
                if (!deniesCondition(e)) throw e;
                refusal = e.kind() == BlobException.Kind.NOT_FOUND ? "404" : "412";
            }
            // A hedge is refused if the first try has landed, and that try's reply may still beat the read.
            CompletableFuture<Optional<Blob>> readBack = fibers.supply(() -> Optional.ofNullable(get(key)));
            fibers.waitFor(CompletableFuture.anyOf(accepted, readBack), Fibers.FOREVER);
            if (accepted.isDone()) return new Outcome.Won(accepted.join());
            Blob stored = fibers.await(readBack).orElse(null);
            if (stored != null && Arrays.equals(stored.bytes(), bytes)) return new Outcome.Won(stored.etag());
            if (stored != null && !condition.equals(new Condition.Matches(stored.etag())))
                return new Outcome.Lost(stored);
            if (stored == null) ifAbsent.run();
            // Cleanup may have just deleted it. If this lasts, the store has the condition wrong.
            String what = stored == null ? "the key is absent" : "If-Match gives its current ETag, " + stored.etag();
            sender.onFailure(
                    oddRefusals,
                    new BlobException(
                            BlobException.Kind.REFUSED, "PUT " + key + " got a " + refusal + ", though " + what, null));
            sender.pause(ODD_REFUSAL_PAUSE_MILLIS);
        }
    }

    /**
     * A write that keeps failing never gets as far as its condition, so only a read shows that it no longer holds. If the read
     * fails too, the write goes on without it.
     */
    private void failIfDecided(String key, Condition condition) {
        long deadline = fibers.millis() + LOOK_PATIENCE_MILLIS;
        Blob stored;
        try {
            stored = givingUp(RetryLimit.AT_ONCE)
                    .onlyWhile(() -> fibers.millis() < deadline)
                    .get(key);
        } catch (BlobException | CancellationException _) {
            return;
        }
        if (stored != null && !condition.equals(new Condition.Matches(stored.etag())))
            throw new BlobException(BlobException.Kind.CONDITION_FAILED, key + " has been written", null);
    }

    private <T> @Nullable Hedge<T> hedge(@Nullable Function<BlobStore, CompletableFuture<T>> look) {
        return hedging == null ? null : new Hedge<>(hedging, look);
    }

    /** For cleanup, in which a key that the store refuses must hold up no other. */
    public Deletions deletions() {
        return new Deletions(sender);
    }

    /** For cleanup, whose steps come round at least this often. */
    public <K> PeriodicSteps<K> steps(long patienceMillis, long roundMillis) {
        return new PeriodicSteps<>(fibers, sender.health(), patienceMillis, roundMillis);
    }

    public void delete(List<String> keys) {
        for (int from = 0; from < keys.size(); from += KEYS_PER_DELETE) {
            List<String> batch = keys.subList(from, Math.min(keys.size(), from + KEYS_PER_DELETE));
            sender.send(
                    new StoreRequest(StoreRequest.Verb.DELETE, batch.getFirst(), batch.size()),
                    store -> store.delete(batch));
        }
    }

    /** Every key under the prefix. The list may be out of date. */
    public List<String> list(String prefix) {
        return entries(prefix).stream().map(BlobStore.Entry::key).toList();
    }

    /** The same, with each object's length. */
    public List<BlobStore.Entry> entries(String prefix) {
        List<BlobStore.Entry> entries = new ArrayList<>();
        String continuation = null;
        do {
            String from = continuation;
            BlobStore.Page page =
                    sender.send(new StoreRequest(StoreRequest.Verb.LIST, prefix, 0), store -> store.list(prefix, from));
            entries.addAll(page.entries());
            continuation = page.continuation();
        } while (continuation != null);
        return entries;
    }

    public List<Upload> unfinishedUploads() {
        return sender.send(new StoreRequest(StoreRequest.Verb.LIST_UPLOADS, "", 0), BlobStore::listUploads);
    }

    public List<Upload> unfinishedUploadsOf(String key) {
        return sender.send(new StoreRequest(StoreRequest.Verb.LIST_UPLOADS, key, 0), store -> store.listUploadsOf(key));
    }

    public void abort(Upload upload) {
        found(() -> sender.send(
                new StoreRequest(StoreRequest.Verb.ABORT_UPLOAD, upload.key(), 0), store -> store.abortUpload(upload)));
    }

    static boolean found(Runnable request) {
        try {
            request.run();
            return true;
        } catch (BlobException e) {
            if (e.kind() == BlobException.Kind.NOT_FOUND) return false;
            throw e;
        }
    }

    /** What was read, and when the try that was answered left, which may be seconds after the first. */
    public record Dated<T>(T value, Moment sentAt) {}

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
