package io.sluice.metrics;

import io.micrometer.core.instrument.MeterRegistry;
import io.sluice.blob.BlobException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Priority;
import io.sluice.error.Failures;
import io.sluice.format.Keys;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Counts the requests of one priority, by method, kind of object and outcome. Each retry and each hedge counts. */
public record MeteredStore(BlobStore store, Priority priority, MeterRegistry meters) implements BlobStore {
    @Override
    public CompletableFuture<Blob> get(String key) {
        return count("get", kind(key), store.get(key));
    }

    @Override
    public CompletableFuture<Start> getStart(String key, int maxBytes) {
        return count("get", kind(key), store.getStart(key, maxBytes));
    }

    @Override
    public CompletableFuture<Void> read(String key, long offset, long length, Sink sink) {
        return count("get", kind(key), store.read(key, offset, length, sink));
    }

    @Override
    public CompletableFuture<String> put(String key, Body body, Condition condition) {
        return count("put", kind(key), store.put(key, body, condition));
    }

    @Override
    public CompletableFuture<Void> delete(List<String> keys) {
        return count("delete", "many", store.delete(keys));
    }

    @Override
    public CompletableFuture<Page> list(String prefix, @Nullable String continuation) {
        return count("list", "many", store.list(prefix, continuation));
    }

    @Override
    public CompletableFuture<String> startUpload(String key) {
        return count("put", kind(key), store.startUpload(key));
    }

    @Override
    public CompletableFuture<String> uploadPart(Upload upload, int partNumber, Body body) {
        return count("put", kind(upload.key()), store.uploadPart(upload, partNumber, body));
    }

    @Override
    public CompletableFuture<Void> completeUpload(Upload upload, List<String> receipts) {
        return count("put", kind(upload.key()), store.completeUpload(upload, receipts));
    }

    @Override
    public CompletableFuture<Void> completeUploadIfAbsent(Upload upload, @Nullable String receipt) {
        return count("put", kind(upload.key()), store.completeUploadIfAbsent(upload, receipt));
    }

    @Override
    public CompletableFuture<Void> abortUpload(Upload upload) {
        return count("delete", kind(upload.key()), store.abortUpload(upload));
    }

    @Override
    public CompletableFuture<List<Upload>> listUploads() {
        return count("list", "many", store.listUploads());
    }

    @Override
    public CompletableFuture<List<Upload>> listUploadsOf(String key) {
        return count("list", "many", store.listUploadsOf(key));
    }

    @Override
    public CompletableFuture<Boolean> keepsVersionsOf(String key) {
        return count("get", kind(key), store.keepsVersionsOf(key));
    }

    /** Returns the store's own future, since cancelling that one abandons the request. */
    private <T> CompletableFuture<T> count(String method, String kind, CompletableFuture<T> request) {
        request.whenComplete((_, failure) -> meters.counter(
                        "sluice.blob.requests",
                        "method",
                        method,
                        "kind",
                        kind,
                        "priority",
                        label(priority),
                        "outcome",
                        outcome(failure))
                .increment());
        return request;
    }

    private static String kind(String key) {
        Keys.WriterKey ofWriter = Keys.parseWriterKey(key);
        if (ofWriter != null) return label(ofWriter.kind());
        if (Keys.ROLL.contains(key)) return "members";
        if (key.startsWith(Keys.JOBS)) return "job";
        if (key.startsWith(Keys.CHAPTERS) || Keys.parseHistoryKey(key) != null) return "history";
        if (key.startsWith(Keys.BEGUN)) return "owner";
        if (!key.startsWith(Keys.SHARDS)) return key.equals(Keys.CATALOG) ? "catalog" : "probe";
        return Keys.parseSegmentKey(key) == null ? "owner" : "segment";
    }

    private static String outcome(@Nullable Throwable failure) {
        if (failure == null) return "answered";
        if (!(Failures.unwrap(failure) instanceof BlobException cause)) return "abandoned";
        return switch (cause.kind()) {
            case NOT_FOUND, CONDITION_FAILED -> "answered";
            case THROTTLED -> "throttled";
            case REFUSED, DAMAGED, LOCAL, UNKNOWN -> "failed";
        };
    }

    private static String label(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }
}
