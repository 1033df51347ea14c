package io.sluice.sim;

import io.sluice.blob.BlobException;
import io.sluice.blob.BlobException.Kind;
import io.sluice.blob.BlobStore;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One process's connection to the simulated store, with the standard latencies and every kind of failure. */
public final class SimStore implements BlobStore {
    private static final long TIMEOUT_MILLIS = 5_000;
    private static final long TRICKLE_MILLIS = 14_000;

    /** What goes wrong for one client. */
    public static final class Faults {
        /** How often each of these happens: an error, a 503, a lost reply, a late write, a cut body, a stale list. */
        public double rate;

        public long cutOffUntil;
        public long slowUntil;
        public long addedMillis;

        /** If it is above 0, every request takes so long. */
        public long fixedMillis;

        /** As MinIO does after a restart, it lists unfinished uploads only by their key. */
        boolean forgetsUploads;

        /** The prefixes whose listings are so old that they show nothing. */
        public Predicate<String> unlisted = _ -> false;

        /** The keys whose reads and deletes are always refused. */
        public Predicate<String> refused = _ -> false;

        /** The keys whose ranges take 10 s more to read. */
        Predicate<String> crawling = _ -> false;

        /** The keys whose PUTs always fail. */
        public Predicate<String> unwritable = _ -> false;
        /** The keys whose PUTs get a 503. */
        Predicate<String> throttled = _ -> false;
        /** The keys whose PUTs are taken in and never answered. */
        Predicate<String> unanswered = _ -> false;
        /** The keys whose PUTs are taken in a byte at a time. */
        Predicate<String> trickled = _ -> false;
    }

    private final World world;
    private final SimBucket bucket;
    private final SimFibers process;
    private final Faults faults;
    private final Map<String, Page> earlierLists = new HashMap<>();

    public SimStore(World world, SimBucket bucket, SimFibers process, Faults faults) {
        this.world = world;
        this.bucket = bucket;
        this.process = process;
        this.faults = faults;
    }

    @Override
    public CompletableFuture<Blob> get(String key) {
        return request(20, () -> bucket.get(unlessRefused(key)));
    }

    private String unlessRefused(String key) {
        if (faults.refused.test(key)) throw SimBucket.failure(Kind.REFUSED, key);
        return key;
    }

    @Override
    public CompletableFuture<Start> getStart(String key, int maxBytes) {
        return get(key).thenApply(Blob::bytes)
                .thenApply(bytes -> new Start(Arrays.copyOf(bytes, Math.min(maxBytes, bytes.length)), bytes.length));
    }

    @Override
    public CompletableFuture<Void> read(String key, long offset, long length, Sink sink) {
        CompletableFuture<byte[]> read =
                request(20, () -> bucket.get(unlessRefused(key)).bytes());
        if (faults.crawling.test(key))
            read = read.thenCompose(bytes -> process.supply(() -> {
                process.sleep(10_000);
                return bytes;
            }));
        return read.thenAccept(bytes -> {
            if (offset + length > bytes.length) throw SimBucket.failure(Kind.REFUSED, "a range past the end of " + key);
            int count = (int) (world.chance(faults.rate) ? world.random().nextLong(length + 1) : length);
            try {
                sink.accept(bytes, (int) offset, count);
            } catch (IOException e) {
                throw new BlobException(Kind.LOCAL, e.getMessage(), e);
            }
            if (count < length) throw SimBucket.failure(Kind.UNKNOWN, "a cut body");
        });
    }

    @Override
    public CompletableFuture<String> put(String key, Body body, Condition condition) {
        if (faults.unanswered.test(key)) return upload(body, _ -> "").thenCompose(_ -> new CompletableFuture<>());
        return faults.trickled.test(key)
                ? trickle(body).thenCompose(_ -> putAtOnce(key, body, condition))
                : putAtOnce(key, body, condition);
    }

    private CompletableFuture<Void> trickle(Body body) {
        return process.run(() -> {
            try (InputStream content = body.open()) {
                while (content.read(new byte[1]) > 0) process.sleep(TRICKLE_MILLIS / body.length());
            } catch (IOException e) {
                throw new BlobException(Kind.LOCAL, e.getMessage(), e);
            }
        });
    }

    private CompletableFuture<String> putAtOnce(String key, Body body, Condition condition) {
        return upload(body, bytes -> {
            if (faults.unwritable.test(key)) throw SimBucket.failure(Kind.UNKNOWN, key);
            if (faults.throttled.test(key)) throw SimBucket.failure(Kind.THROTTLED, key);
            return bucket.put(key, bytes, condition);
        });
    }

    @Override
    public CompletableFuture<Void> delete(List<String> keys) {
        return command(
                () -> bucket.delete(keys.stream().map(this::unlessRefused).toList()));
    }

    @Override
    public CompletableFuture<Page> list(String prefix, @Nullable String continuation) {
        return request(20, () -> {
            if (faults.unlisted.test(prefix)) return new Page(List.of(), null);
            if (continuation != null) return bucket.list(prefix, continuation);
            if (!world.chance(faults.rate * 5)) earlierLists.put(prefix, bucket.list(prefix, prefix));
            return earlierLists.getOrDefault(prefix, new Page(List.of(), null));
        });
    }

    @Override
    public CompletableFuture<String> startUpload(String key) {
        return request(30, () -> bucket.startUpload(key));
    }

    @Override
    public CompletableFuture<String> uploadPart(Upload upload, int partNumber, Body body) {
        return upload(body, bytes -> bucket.putPart(upload, partNumber, bytes));
    }

    @Override
    public CompletableFuture<Void> completeUpload(Upload upload, List<String> partEtags) {
        return command(() -> bucket.complete(upload));
    }

    @Override
    public CompletableFuture<Void> abortUpload(Upload upload) {
        return command(() -> bucket.abort(upload));
    }

    @Override
    public CompletableFuture<List<Upload>> listUploads() {
        return request(20, () -> faults.forgetsUploads ? List.of() : bucket.uploads());
    }

    @Override
    public CompletableFuture<List<Upload>> listUploadsOf(String key) {
        return request(
                20,
                () -> bucket.uploads().stream()
                        .filter(upload -> upload.key().equals(key))
                        .toList());
    }

    private CompletableFuture<String> upload(Body body, Function<byte[], String> effect) {
        try (InputStream content = body.open()) {
            byte[] bytes = content.readAllBytes();
            return request(30, () -> effect.apply(bytes));
        } catch (IOException e) {
            return CompletableFuture.failedFuture(new BlobException(Kind.LOCAL, e.getMessage(), e));
        }
    }

    private CompletableFuture<Void> command(Runnable effect) {
        return request(30, () -> {
            effect.run();
            return null;
        });
    }

    private <T> CompletableFuture<T> request(double medianMillis, Supplier<T> effect) {
        CompletableFuture<T> reply = new CompletableFuture<>();
        long latency = faults.fixedMillis > 0
                ? faults.fixedMillis
                : world.latency(medianMillis, medianMillis * 5) * (world.now() < faults.slowUntil ? 40 : 1)
                        + faults.addedMillis;
        long arrival = world.random().nextLong(latency + 1);
        if (world.now() < faults.cutOffUntil) {
            fail(reply, TIMEOUT_MILLIS, Kind.UNKNOWN);
        } else if (world.chance(faults.rate * 2)) {
            fail(reply, latency, world.chance(0.5) ? Kind.UNKNOWN : Kind.THROTTLED);
        } else if (world.chance(faults.rate * 2)) {
            fail(reply, latency, Kind.UNKNOWN);
            long late = world.chance(0.5) ? 0 : world.random().nextLong(world.chance(0.8) ? 500 : 30_000);
            world.after(arrival + late, () -> apply(effect));
        } else {
            world.after(arrival, () -> {
                Consumer<CompletableFuture<T>> outcome = apply(effect);
                long date = world.now() + bucket.clockAheadMillis;
                process.deliver(latency - arrival, () -> {
                    process.wallReadings().store().onReply(date, latency);
                    outcome.accept(reply);
                });
            });
        }
        return reply;
    }

    private static <T> Consumer<CompletableFuture<T>> apply(Supplier<T> effect) {
        try {
            T result = effect.get();
            return reply -> reply.complete(result);
        } catch (BlobException e) {
            return reply -> reply.completeExceptionally(e);
        }
    }

    private void fail(CompletableFuture<?> reply, long delay, Kind kind) {
        process.deliver(delay, () -> reply.completeExceptionally(SimBucket.failure(kind, "injected")));
    }
}
