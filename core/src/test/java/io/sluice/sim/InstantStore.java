package io.sluice.sim;

import io.sluice.blob.BlobException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.StoreRequest.Verb;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** A store in memory that answers at once, and fails what a test tells it to. */
public final class InstantStore implements BlobStore {
    private final SimBucket bucket = new SimBucket();
    private SimBucket listed = bucket;

    /** How a request of that verb and key fails, or null if it does not. */
    public volatile BiFunction<Verb, String, BlobException.@Nullable Kind> fault = (_, _) -> null;

    /** From now on, listings show the bucket as it is now. */
    public synchronized void freezeListings() {
        listed = new SimBucket();
        listed.delete(List.copyOf(listed.objects().keySet()));
        bucket.objects().forEach((key, blob) -> listed.put(key, blob.bytes(), Condition.NONE));
    }

    public synchronized void set(String key, byte[] bytes) {
        bucket.put(key, bytes, Condition.NONE);
    }

    public synchronized byte[] bytes(String key) {
        return bucket.get(key).bytes();
    }

    public synchronized void remove(String key) {
        bucket.delete(List.of(key));
    }

    public synchronized List<String> keys() {
        return List.copyOf(bucket.objects().keySet());
    }

    @Override
    public CompletableFuture<Blob> get(String key) {
        return answer(Verb.GET, key, () -> bucket.get(key));
    }

    @Override
    public CompletableFuture<Start> getStart(String key, int maxBytes) {
        return get(key).thenApply(Blob::bytes)
                .thenApply(bytes -> new Start(Arrays.copyOf(bytes, Math.min(maxBytes, bytes.length)), bytes.length));
    }

    @Override
    public CompletableFuture<Void> read(String key, long offset, long length, Sink sink) {
        return answer(Verb.GET, key, () -> {
            byte[] bytes = bytes(key);
            if (offset + length > bytes.length)
                throw SimBucket.failure(BlobException.Kind.REFUSED, "past the end of " + key);
            sink.accept(bytes, (int) offset, (int) length);
            return null;
        });
    }

    @Override
    public CompletableFuture<String> put(String key, Body body, Condition condition) {
        return answer(Verb.PUT, key, () -> bucket.put(key, bytesOf(body), condition));
    }

    /** A key that fails keeps the whole batch, which is the worst that a store may do. */
    @Override
    public CompletableFuture<Void> delete(List<String> keys) {
        return answer(Verb.DELETE, keys.getFirst(), () -> {
            keys.stream().skip(1).forEach(key -> failIfTold(Verb.DELETE, key));
            bucket.delete(keys);
            return null;
        });
    }

    @Override
    public CompletableFuture<Page> list(String prefix, @Nullable String continuation) {
        return answer(Verb.LIST, prefix, () -> listed.list(prefix, continuation == null ? prefix : continuation));
    }

    @Override
    public CompletableFuture<String> startUpload(String key) {
        return answer(Verb.UPLOAD, key, () -> bucket.startUpload(key));
    }

    @Override
    public CompletableFuture<String> uploadPart(Upload upload, int partNumber, Body body) {
        return answer(Verb.UPLOAD, upload.key(), () -> bucket.putPart(upload, partNumber, bytesOf(body)));
    }

    @Override
    public CompletableFuture<Void> completeUpload(Upload upload, List<String> receipts) {
        return answer(Verb.UPLOAD, upload.key(), () -> {
            bucket.complete(upload);
            return null;
        });
    }

    @Override
    public CompletableFuture<Void> abortUpload(Upload upload) {
        return answer(Verb.ABORT_UPLOAD, upload.key(), () -> {
            bucket.abort(upload);
            return null;
        });
    }

    @Override
    public CompletableFuture<List<Upload>> listUploads() {
        return answer(Verb.LIST_UPLOADS, "", bucket::uploads);
    }

    private static byte[] bytesOf(Body body) {
        try (InputStream in = body.open()) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void failIfTold(Verb verb, String key) {
        BlobException.Kind kind = fault.apply(verb, key);
        if (kind != null) throw SimBucket.failure(kind, key);
    }

    private synchronized <T> CompletableFuture<T> answer(Verb verb, String key, Callable<T> effect) {
        try {
            failIfTold(verb, key);
            return CompletableFuture.completedFuture(effect.call());
        } catch (Exception e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
