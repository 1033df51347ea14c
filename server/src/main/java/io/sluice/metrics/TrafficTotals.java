package io.sluice.metrics;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.CountAtBucket;
import io.sluice.json.Json;
import java.lang.management.ManagementFactory;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** What clients have asked of this node since it started, summed from its {@link RequestMetrics}. Two readings give a rate. */
public record TrafficTotals(MeterRegistry registry) {
    private static final Set<String> SEARCHES = Set.of("search", "count", "msearch", "scroll");
    private static final Set<String> WRITES = Set.of("bulk", "index", "create", "update", "delete");

    public ObjectNode read() {
        ObjectNode totals = Json.object()
                .put("uptime_millis", ManagementFactory.getRuntimeMXBean().getUptime());
        sum(SEARCHES, totals.putObject("searches"));
        sum(WRITES, totals.putObject("writes"));
        return totals;
    }

    private void sum(Set<String> routes, ObjectNode out) {
        out.put("done", 0).put("invalid", 0).put("rejected", 0).put("failed", 0);
        for (Counter items : registry.find(RequestMetrics.ITEMS)
                .tag("route", routes::contains)
                .counters()) {
            String outcome = outcomeOf(items);
            out.put(outcome, out.path(outcome).asLong() + (long) items.count());
        }
        long requests = 0;
        SortedMap<Long, Long> within = new TreeMap<>();
        for (Timer timer : registry.find(RequestMetrics.REQUESTS)
                .tag("route", routes::contains)
                .timers()) {
            // Refusals are quick, and would make an overloaded node look fast.
            if (!outcomeOf(timer).equals("done")) continue;
            var snapshot = timer.takeSnapshot();
            requests += snapshot.count();
            for (CountAtBucket bucket : snapshot.histogramCounts()) {
                if (Double.isFinite(bucket.bucket()))
                    within.merge(Math.round(bucket.bucket(TimeUnit.MILLISECONDS)), (long) bucket.count(), Long::sum);
            }
        }
        ObjectNode buckets = out.put("answered", requests).putObject("answered_within_millis");
        within.forEach((millis, count) -> buckets.put(millis.toString(), count));
    }

    /** A missing document and a version conflict are ordinary answers. */
    private static String outcomeOf(Meter meter) {
        int status = Integer.parseInt(Objects.requireNonNull(meter.getId().getTag("status")));
        if (status == 429) return "rejected";
        if (status >= 500) return "failed";
        return status >= 400 && status != 404 && status != 409 ? "invalid" : "done";
    }
}
