package io.sluice.tool.store;

import io.sluice.blob.BlobStore;
import io.sluice.blob.Requests;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** One prefix of a bucket, as if it were the whole. It remembers what may have been written, since listings can be late. */
final class ScratchFolder implements BlobStore {
    private final BlobStore bucket;
    private final String prefix;
    private final Set<String> keys = ConcurrentHashMap.newKeySet();
    private final Set<Upload> uploads = ConcurrentHashMap.newKeySet();

    ScratchFolder(BlobStore bucket, String prefix) {
        this.bucket = bucket;
        this.prefix = prefix;
    }

    /** The requests must go through this folder. */
    void empty(Requests requests) {
        List.copyOf(uploads).forEach(requests::abort);
        requests.delete(List.copyOf(keys));
    }

    @Override
    public CompletableFuture<Blob> get(String key) {
        return bucket.get(prefix + key);
    }

    @Override
    public CompletableFuture<Start> getStart(String key, int maxBytes) {
        return bucket.getStart(prefix + key, maxBytes);
    }

    @Override
    public CompletableFuture<Void> read(String key, long offset, long length, Sink sink) {
        return bucket.read(prefix + key, offset, length, sink);
    }

    @Override
    public CompletableFuture<String> put(String key, Body body, Condition condition) {
        keys.add(key);
        return bucket.put(prefix + key, body, condition);
    }

    @Override
    public CompletableFuture<Void> delete(List<String> some) {
        return bucket.delete(some.stream().map(prefix::concat).toList()).thenRun(() -> some.forEach(keys::remove));
    }

    @Override
    public CompletableFuture<Page> list(String under, @Nullable String continuation) {
        return bucket.list(prefix + under, continuation)
                .thenApply(page -> new Page(
                        page.entries().stream()
                                .map(entry -> new Entry(entry.key().substring(prefix.length()), entry.length()))
                                .toList(),
                        page.continuation()));
    }

    @Override
    public CompletableFuture<String> startUpload(String key) {
        keys.add(key);
        return bucket.startUpload(prefix + key).thenApply(id -> {
            uploads.add(new Upload(key, id));
            return id;
        });
    }

    @Override
    public CompletableFuture<String> uploadPart(Upload upload, int partNumber, Body body) {
        return bucket.uploadPart(inBucket(upload), partNumber, body);
    }

    @Override
    public CompletableFuture<Void> completeUpload(Upload upload, List<String> receipts) {
        return bucket.completeUpload(inBucket(upload), receipts).thenRun(() -> uploads.remove(upload));
    }

    @Override
    public CompletableFuture<Void> completeUploadIfAbsent(Upload upload, @Nullable String receipt) {
        return bucket.completeUploadIfAbsent(inBucket(upload), receipt);
    }

    @Override
    public CompletableFuture<Void> abortUpload(Upload upload) {
        return bucket.abortUpload(inBucket(upload)).thenRun(() -> uploads.remove(upload));
    }

    @Override
    public CompletableFuture<List<Upload>> listUploads() {
        return bucket.listUploads()
                .thenApply(all -> all.stream()
                        .filter(upload -> upload.key().startsWith(prefix))
                        .map(upload -> new Upload(upload.key().substring(prefix.length()), upload.id()))
                        .toList());
    }

    @Override
    public CompletableFuture<Boolean> keepsVersionsOf(String key) {
        return bucket.keepsVersionsOf(prefix + key);
    }

    private Upload inBucket(Upload upload) {
        return new Upload(prefix + upload.key(), upload.id());
    }
}
