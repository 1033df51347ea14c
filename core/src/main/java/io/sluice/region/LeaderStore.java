package io.sluice.region;

import io.sluice.binary.Formats;
import io.sluice.blob.BlobException;
import io.sluice.blob.BlobStore;
import io.sluice.format.Envelope;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The other region's store, without the objects of a higher feature level than this cluster's. To decode one would make this node write that
 * level too, which the others may not read. A range needs no test, since a head leads to it that is of no lower level.
 */
public record LeaderStore(BlobStore store) implements BlobStore {
    @Override
    public CompletableFuture<Blob> get(String key) {
        return ofOwnLevel(store.get(key), Blob::bytes);
    }

    @Override
    public CompletableFuture<Start> getStart(String key, int maxBytes) {
        return ofOwnLevel(store.getStart(key, maxBytes), Start::bytes);
    }

    private static <T> CompletableFuture<T> ofOwnLevel(CompletableFuture<T> request, Function<T, byte[]> bytes) {
        CompletableFuture<T> checked = request.thenApply(answer -> requireOwnLevel(answer, bytes.apply(answer)));
        var _ = checked.whenComplete((_, _) -> request.cancel(true));
        return checked;
    }

    /** A version that no known release writes is left to the decoder, since it may be damage. */
    private static <T> T requireOwnLevel(T answer, byte[] bytes) {
        int format = Envelope.formatOf(bytes);
        if (format <= Formats.written() || format > Formats.CURRENT) return answer;
        throw new BlobException(
                BlobException.Kind.REFUSED,
                "it is at a higher feature level than this cluster. Raise this cluster's level too",
                null);
    }

    @Override
    public CompletableFuture<Void> read(String key, long offset, long length, Sink sink) {
        return store.read(key, offset, length, sink);
    }

    @Override
    public CompletableFuture<String> put(String key, Body body, Condition condition) {
        return store.put(key, body, condition);
    }

    @Override
    public CompletableFuture<Page> list(String prefix, @Nullable String continuation) {
        return store.list(prefix, continuation);
    }

    @Override
    public CompletableFuture<Void> delete(List<String> keys) {
        return unused();
    }

    @Override
    public CompletableFuture<String> startUpload(String key) {
        return unused();
    }

    @Override
    public CompletableFuture<String> uploadPart(Upload upload, int partNumber, Body body) {
        return unused();
    }

    @Override
    public CompletableFuture<Void> completeUpload(Upload upload, List<String> receipts) {
        return unused();
    }

    @Override
    public CompletableFuture<Void> abortUpload(Upload upload) {
        return unused();
    }

    @Override
    public CompletableFuture<List<Upload>> listUploads() {
        return unused();
    }

    private static <T> CompletableFuture<T> unused() {
        throw new UnsupportedOperationException("a follower deletes nothing of its leader's, and sends it no parts");
    }
}
