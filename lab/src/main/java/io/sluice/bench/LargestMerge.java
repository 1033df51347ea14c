package io.sluice.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.client.Reply;
import io.sluice.client.Request;
import io.sluice.json.Json;
import io.vertx.core.Future;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.HdrHistogram.Histogram;

/** Merges an index into one segment, and measures freshness meanwhile with a marker, on its one replica if it has any. */
final class LargestMerge {
    private static final Duration LONGEST = Duration.ofHours(6);

    /** Copies switch to the merged segment after the merge has been answered. */
    private static final Duration AFTERMATH = Duration.ofSeconds(5);

    private static final int POLL_MILLIS = 10;
    private static final int POLLS_PER_MARKER = 8;

    private final ShopIndex index;
    private final Future<Reply> merge;
    private final long startNanos = System.nanoTime();

    /** When each marker that no search has shown was acknowledged. */
    private final NavigableMap<Long, Long> unseen = new ConcurrentSkipListMap<>();

    private final Map<Long, Histogram> microsByMinute = new TreeMap<>();
    private final AtomicInteger errors = new AtomicInteger();

    /** Starts the merge. */
    LargestMerge(ShopIndex index) {
        this.index = index;
        this.merge = index.client()
                .send(
                        null,
                        request("POST", "/_forcemerge?max_num_segments=1", "").within(LONGEST));
    }

    private Request request(String method, String path, String body) {
        return Request.of(method, "/" + index.name() + path, body);
    }

    ObjectNode watch() throws IOException, InterruptedException {
        SplittableRandom random = new SplittableRandom(0);
        long marker = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
        long endNanos = startNanos;
        for (; System.nanoTime() - endNanos < AFTERMATH.toNanos() || !unseen.isEmpty(); Thread.sleep(POLL_MILLIS)) {
            if (!merge.isComplete()) endNanos = System.nanoTime();
            if (System.nanoTime() - endNanos < AFTERMATH.toNanos() && random.nextInt(POLLS_PER_MARKER) == 0)
                write(++marker);
            poll();
        }
        merge.await().json();
        Histogram all = new Histogram(3);
        microsByMinute.values().forEach(all::add);
        long worst = microsByMinute.values().stream()
                .mapToLong(minute -> minute.getValueAtPercentile(99))
                .max()
                .orElse(0);
        return Json.object()
                .put("seconds", Math.round((endNanos - startNanos) / 1e9))
                .put("errors", errors.get())
                .set(
                        "freshness_ms",
                        ShopPhase.percentiles(all)
                                .put("worst_minute_p99", worst / 1e3)
                                .put("max", all.getMaxValue() / 1e3));
    }

    /** Its external version keeps a late write from lowering the marker. */
    private void write(long marker) {
        index.client()
                .send(
                        null,
                        request(
                                "PUT",
                                "/_doc/marker?version_type=external&version=" + marker,
                                "{\"marker\":" + marker + "}"))
                .onSuccess(reply -> {
                    if (reply.ok()) unseen.put(marker, System.nanoTime());
                    else if (reply.status() != 409) errors.incrementAndGet();
                });
    }

    private void poll() throws IOException, InterruptedException {
        long shown = index.client()
                .callPatiently(request(
                        "POST",
                        "/_search?preference=_replica_first",
                        "{\"query\":{\"ids\":{\"values\":[\"marker\"]}}}"))
                .json()
                .at("/hits/hits/0/_source/marker")
                .asLong();
        NavigableMap<Long, Long> seen = unseen.headMap(shown, true);
        for (Map.Entry<Long, Long> marker; (marker = seen.pollFirstEntry()) != null; ) {
            long minute = TimeUnit.NANOSECONDS.toMinutes(marker.getValue() - startNanos);
            microsByMinute
                    .computeIfAbsent(minute, _ -> new Histogram(3))
                    .recordValue((System.nanoTime() - marker.getValue()) / 1_000);
        }
    }
}
