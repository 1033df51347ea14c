package io.sluice.tool.store;

import io.sluice.blob.BlobStore.Body;
import io.sluice.blob.BlobStore.Condition;
import io.sluice.blob.Requests;
import io.sluice.runtime.Fibers;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How quick a store is from this machine. The times of small requests are in milliseconds, with their retries and without hedges.
 * The rates are in bytes a second.
 */
record StoreSpeed(double[] puts, double[] gets, double upload, double download, double stripedDownload) {
    static final int STRIPES = 8;

    /** About a busy writer's log slot. */
    static final int SMALL_BYTES = 32 << 10;

    private static final int AT_ONCE = 4;
    private static final int LARGE_BYTES = 32 << 20;

    /** For fibers only. */
    static StoreSpeed measure(Fibers fibers, Requests requests, int samples) {
        byte[] small = randomBytes(fibers, SMALL_BYTES);
        List<String> keys =
                IntStream.range(0, samples).mapToObj(i -> "log/" + i).toList();
        List<Double> puts =
                fibers.map(keys, AT_ONCE, key -> millis(() -> requests.write(key, small, Condition.ABSENT)));
        List<Double> gets = fibers.map(keys, AT_ONCE, key -> millis(() -> requests.get(key)));
        Body large = Body.of(randomBytes(fibers, LARGE_BYTES));
        double upload = millis(() -> requests.putWhole("large", large));
        double download = millis(() -> requests.read("large", 0, LARGE_BYTES));
        List<Integer> stripes = IntStream.range(0, STRIPES).boxed().toList();
        double striped = millis(() -> fibers.map(stripes, STRIPES, _ -> requests.read("large", 0, LARGE_BYTES).length));
        return new StoreSpeed(
                sorted(puts),
                sorted(gets),
                1e3 * LARGE_BYTES / upload,
                1e3 * LARGE_BYTES / download,
                1e3 * LARGE_BYTES * STRIPES / striped);
    }

    static double percentile(double[] sorted, int percent) {
        return sorted[Math.ceilDiv(sorted.length * percent, 100) - 1];
    }

    private static byte[] randomBytes(Fibers fibers, int length) {
        byte[] bytes = new byte[length];
        fibers.random().nextBytes(bytes);
        return bytes;
    }

    private static double millis(Runnable request) {
        long startNanos = System.nanoTime();
        request.run();
        return (System.nanoTime() - startNanos) / 1e6;
    }

    private static double[] sorted(List<Double> millis) {
        return millis.stream().mapToDouble(Double::doubleValue).sorted().toArray();
    }
}
