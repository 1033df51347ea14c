package io.sluice.sim.scale;

import io.sluice.blob.BlobException;
import io.sluice.blob.BlobException.Kind;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Concatenation;
import io.sluice.error.Failures;
import io.sluice.sim.SimFibers;
import io.sluice.sim.SimStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One process's {@link SimStore}, which has the standard latencies, with the cap and the time that bytes take. */
final class StandardStore implements BlobStore {
    /** A download shows progress, and can be abandoned, this often. */
    private static final long STEP_BYTES = 32L << 20;

    private final Site site;
    private final SimFibers process;
    private final Hollow hollow;
    private final SimStore store;
    private final Pipe up;
    private final Pipe down;

    StandardStore(Site site, SimFibers process, Hollow hollow, SimStore.Faults faults) {
        this.site = site;
        this.process = process;
        this.hollow = hollow;
        this.store = new SimStore(site.world(), site.bucket(), process, faults);
        this.up = new Pipe(site.world(), site.shape().gigabits());
        this.down = new Pipe(site.world(), site.shape().gigabits());
    }

    @Override
    public CompletableFuture<Blob> get(String key) {
        return capped(() -> store.get(key));
    }

    @Override
    public CompletableFuture<Start> getStart(String key, int maxBytes) {
        return get(key).thenApply(Blob::bytes)
                .thenApply(bytes -> new Start(Arrays.copyOf(bytes, Math.min(maxBytes, bytes.length)), bytes.length));
    }

    @Override
    public CompletableFuture<Void> read(String key, long offset, long length, Sink sink) {
        CompletableFuture<Void> reply = new CompletableFuture<>();
        get(key).whenComplete((blob, failure) -> {
            if (failure != null) reply.completeExceptionally(Failures.unwrap(failure));
            else download(blob.bytes(), offset, offset + length, sink, reply);
        });
        return reply;
    }

    @Override
    public CompletableFuture<String> put(String key, Body body, Condition condition) {
        return body instanceof Concatenation
                ? upload(body, encoded -> store.put(key, encoded, condition))
                : capped(() -> store.put(key, body, condition));
    }

    @Override
    public CompletableFuture<Void> delete(List<String> keys) {
        return capped(() -> store.delete(keys));
    }

    @Override
    public CompletableFuture<Page> list(String prefix, @Nullable String continuation) {
        return capped(() -> store.list(prefix, continuation));
    }

    @Override
    public CompletableFuture<String> startUpload(String key) {
        return capped(() -> store.startUpload(key));
    }

    @Override
    public CompletableFuture<String> uploadPart(Upload upload, int partNumber, Body body) {
        return upload(body, encoded -> store.uploadPart(upload, partNumber, encoded));
    }

    @Override
    public CompletableFuture<Void> completeUpload(Upload upload, List<String> partEtags) {
        return capped(() -> store.completeUpload(upload, partEtags));
    }

    @Override
    public CompletableFuture<Void> abortUpload(Upload upload) {
        return capped(() -> store.abortUpload(upload));
    }

    @Override
    public CompletableFuture<List<Upload>> listUploads() {
        return capped(store::listUploads);
    }

    private CompletableFuture<String> upload(Body body, Function<Body, CompletableFuture<String>> request) {
        Body encoded;
        try {
            encoded = Body.of(hollow.encode(body));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return capped(() -> move(up, body.length()).thenCompose(_ -> request.apply(encoded)));
    }

    private void download(byte[] object, long from, long end, Sink sink, CompletableFuture<Void> reply) {
        long to = Math.min(end, from + STEP_BYTES);
        move(down, to - from).thenRun(() -> {
            if (reply.isDone()) return;
            try {
                Hollow.expand(object, from, to, sink);
            } catch (IOException e) {
                reply.completeExceptionally(new BlobException(Kind.LOCAL, e.getMessage(), e));
                return;
            }
            if (to == end) reply.complete(null);
            else download(object, to, end, sink, reply);
        });
    }

    /** Never completes once the process is dead. */
    private CompletableFuture<Void> move(Pipe pipe, long bytes) {
        return pipe.move(bytes).thenRunAsync(() -> site.figures().onBytes(bytes), work -> process.deliver(0, work));
    }

    private <T> CompletableFuture<T> capped(Supplier<CompletableFuture<T>> request) {
        boolean admitted = site.cap().admits();
        site.figures().onRequest(admitted);
        if (admitted) return request.get();
        CompletableFuture<T> reply = new CompletableFuture<>();
        process.deliver(
                site.world().latency(20, 100),
                () -> reply.completeExceptionally(new BlobException(Kind.THROTTLED, "SlowDown", null)));
        return reply;
    }
}
