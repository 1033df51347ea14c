package io.sluice.teststore;

import io.sluice.blob.BlobException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.BlobStore.Body;
import io.sluice.blob.BlobStore.Condition;
import io.sluice.blob.BlobStore.Upload;
import io.sluice.blob.BlobStoreContract;
import io.sluice.blob.s3.S3BlobStore;
import io.sluice.blob.s3.TestSettings;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Measures a running store for journal/blob-store.md. Arguments: its URLs and process ids, then the requests a second. */
public final class StoreLoad {
    private static final int SECONDS = 10;
    private static final int PART_BYTES = 64 << 20;
    private static final int PARTS = 96;
    private static final int STREAMS = 16;

    private final BlobStore store;
    private final List<ProcessHandle> processes;

    private StoreLoad(BlobStore store, List<ProcessHandle> processes) {
        this.store = store;
        this.processes = processes;
    }

    public static void main(String[] arguments) throws Exception {
        List<URI> urls = Stream.of(arguments[0].split(",")).map(URI::create).toList();
        List<ProcessHandle> processes = Stream.of(arguments[1].split(","))
                .map(pid -> ProcessHandle.of(Long.parseLong(pid)).orElseThrow())
                .toList();
        try (S3BlobStore store = new S3BlobStore(TestSettings.unsecured(urls, "load", 1024))) {
            StoreLoad load = new StoreLoad(store, processes);
            int rate = Integer.parseInt(arguments[2]);
            for (int each : new int[] {rate / 5, rate, rate})
                load.measure(each + " requests/s", () -> load.smallRequests(each));
            load.largeObject();
        }
    }

    /** Open loop: two PUTs of 64 KB for each GET, over 75 writers. */
    private String smallRequests(int rate) {
        Body body = Body.of(BlobStoreContract.randomBytes(64 << 10, 1));
        Histogram puts = new ConcurrentHistogram(3);
        Histogram gets = new ConcurrentHistogram(3);
        Map<BlobException.Kind, Integer> failures = new ConcurrentHashMap<>();
        List<CompletableFuture<?>> requests = new ArrayList<>();
        long start = System.nanoTime();
        for (int i = 0; i < rate * SECONDS; i++) {
            long due = start + i * 1_000_000_000L / rate;
            LockSupport.parkNanos(due - System.nanoTime());
            String key = "writers/" + i / 3 % 75 + "/log/" + i / 225 % 4;
            boolean read = i % 3 == 2;
            requests.add((read ? store.get(key) : store.put(key, body, Condition.NONE)).handle((_, failure) -> {
                if (failure instanceof BlobException known) return failures.merge(known.kind(), 1, Integer::sum);
                (read ? gets : puts).recordValue(Math.max(0, System.nanoTime() - due) / 1_000_000);
                return 0;
            }));
        }
        requests.forEach(CompletableFuture::join);
        return "PUT p50/p99 %d/%d ms, GET %d/%d ms, failures %s"
                .formatted(
                        puts.getValueAtPercentile(50),
                        puts.getValueAtPercentile(99),
                        gets.getValueAtPercentile(50),
                        gets.getValueAtPercentile(99),
                        failures);
    }

    private void largeObject() throws Exception {
        byte[] part = BlobStoreContract.randomBytes(PART_BYTES, 2);
        Upload upload = new Upload(
                "shards/s/segments/large",
                store.startUpload("shards/s/segments/large").join());
        String[] etags = new String[PARTS];
        measure(
                "upload",
                () -> eachPart(i -> etags[i] =
                        store.uploadPart(upload, i + 1, Body.of(part)).join()));
        measure(
                "complete",
                () -> store.completeUpload(upload, List.of(etags))
                        .thenApply(_ -> "done")
                        .join());
        measure(
                "download",
                () -> eachPart(i -> {
                    AtomicInteger position = new AtomicInteger();
                    return store.read(upload.key(), (long) i * PART_BYTES, PART_BYTES, (bytes, offset, length) -> {
                                int from = position.getAndAdd(length);
                                if (!Arrays.equals(bytes, offset, offset + length, part, from, from + length))
                                    throw new IOException("wrong bytes");
                            })
                            .join();
                }));
        store.delete(List.of(upload.key())).join();
    }

    private static String eachPart(IntFunction<?> transfer) throws Exception {
        long start = System.nanoTime();
        try (ExecutorService streams = Executors.newFixedThreadPool(STREAMS)) {
            List<Future<?>> parts = IntStream.range(0, PARTS)
                    .<Future<?>>mapToObj(i -> streams.submit(() -> transfer.apply(i)))
                    .toList();
            for (Future<?> part : parts) part.get();
        }
        return "%d MB/s".formatted(1000L * PARTS * PART_BYTES / (System.nanoTime() - start));
    }

    private void measure(String name, Callable<String> work) throws Exception {
        List<ProcessHandle> self = List.of(ProcessHandle.current());
        long store0 = cpuNanos(processes);
        long client0 = cpuNanos(self);
        long start = System.nanoTime();
        String result = work.call();
        double nanos = (double) (System.nanoTime() - start);
        System.out.printf(
                "%s: %s; %.2f s, store %.2f cores, client %.2f cores%n",
                name, result, nanos / 1e9, (cpuNanos(processes) - store0) / nanos, (cpuNanos(self) - client0) / nanos);
    }

    private static long cpuNanos(List<ProcessHandle> processes) {
        return processes.stream()
                .mapToLong(process ->
                        process.info().totalCpuDuration().orElseThrow().toNanos())
                .sum();
    }
}
