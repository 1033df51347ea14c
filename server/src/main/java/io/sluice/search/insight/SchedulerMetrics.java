package io.sluice.search.insight;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.sluice.json.Json;
import io.sluice.load.SearchJobKind;
import io.sluice.load.SearchScheduler;
import java.util.stream.Stream;

/** The scheduler's figures, for Prometheus and for {@code _nodes/stats}. */
public final class SchedulerMetrics {
    private SchedulerMetrics() {}

    public static void register(SearchScheduler scheduler, MeterRegistry meters) {
        for (SearchJobKind kind : SearchJobKind.values()) {
            String lane = switch (kind) {
                case ROUTED -> "cheap";
                case WIDE -> "costly";
                case FOLLOW_UP -> "fetch";
                case UNROUTED -> "unrouted";
            };
            Gauge.builder("sluice.search.queued", scheduler, it -> it.queued(kind))
                    .tag("lane", lane)
                    .register(meters);
            FunctionCounter.builder("sluice.search.rejected", scheduler, it -> it.refused(kind))
                    .tag("lane", lane)
                    .register(meters);
        }
        FunctionCounter.builder(
                        "sluice.search.demand.seconds",
                        scheduler,
                        it -> it.totals().askedNanos() / 1e9 / it.threads())
                .description(
                        "Time that searches have asked of each thread, the refused ones included. Its rate is 1 on a full node")
                .register(meters);
    }

    public static ObjectNode asThreadPool(SearchScheduler scheduler) {
        SearchScheduler.Totals totals = scheduler.totals();
        return Json.object()
                .put("threads", scheduler.threads())
                .put("queue", totals.waiting())
                .put("active", totals.running())
                .put(
                        "rejected",
                        Stream.of(SearchJobKind.values())
                                .mapToLong(scheduler::refused)
                                .sum())
                .put("completed", totals.completed());
    }
}
