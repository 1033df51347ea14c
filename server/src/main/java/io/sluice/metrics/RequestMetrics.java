package io.sluice.metrics;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** The rate and latency of HTTP requests, by route and status. Any thread may call it. */
public final class RequestMetrics {
    static final String REQUESTS = "sluice.http.requests";
    static final String ITEMS = "sluice.http.items";
    private static final Duration[] BUCKETS = LongStream.of(
                    1, 2, 5, 10, 25, 50, 100, 150, 300, 500, 1_000, 2_500, 5_000, 10_000, 30_000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private final MeterRegistry registry;
    private final Map<Key, Timer> timers = new ConcurrentHashMap<>();

    private final Map<Key, Counter> items = new ConcurrentHashMap<>();

    private record Key(String route, int status) {}

    public RequestMetrics(MeterRegistry registry) {
        this.registry = registry;
    }

    /** A request that lists no items counts as one. */
    public void record(String route, int status, long nanos, int[] itemStatuses) {
        timers.computeIfAbsent(new Key(route, status), this::newTimer).record(nanos, TimeUnit.NANOSECONDS);
        if (itemStatuses.length == 0) count(route, status, 1);
        for (int from = 0, to = 1; from < itemStatuses.length; to++) {
            if (to < itemStatuses.length && itemStatuses[to] == itemStatuses[from]) continue;
            count(route, itemStatuses[from], to - from);
            from = to;
        }
    }

    private void count(String route, int status, int amount) {
        items.computeIfAbsent(
                        new Key(route, status),
                        key -> Counter.builder(ITEMS)
                                .description("Requests, with each item of a bulk or a multi-search counted by itself")
                                .tags("route", key.route(), "status", String.valueOf(key.status()))
                                .register(registry))
                .increment(amount);
    }

    private Timer newTimer(Key key) {
        return Timer.builder(REQUESTS)
                .description("Time from a request's headers to its answer")
                .tags("route", key.route(), "status", String.valueOf(key.status()))
                .serviceLevelObjectives(BUCKETS)
                .register(registry);
    }
}
