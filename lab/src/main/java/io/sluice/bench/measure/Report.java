package io.sluice.bench.measure;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;

/** The figures of a run, for scripts and for people. Runs of different commits are compared, so keys are only added. */
public final class Report {
    private final Results results;

    public Report(Results results) {
        this.results = results;
    }

    public ObjectNode json() {
        ObjectNode report =
                Json.object().put("passed", results.passed()).put("wrong_answers", results.count(Count.WRONG_ANSWERS));
        report.put("freshness_p99_ms", round(results.worstMinuteFreshness().toNanos() / 1e6));
        report.set("settings", results.settings());
        counts(
                        report.putObject("freshness"),
                        Count.MARKERS_NEVER_SEEN,
                        Count.MARKERS_FAILED,
                        Count.ABANDONED_COPIES,
                        Count.MARKER_POLLS)
                .set("ms", timing(Timing.FRESHNESS));
        ObjectNode updates =
                report.putObject("updates").put("per_second", perSecond(results.count(Count.UPDATES_ACKNOWLEDGED)));
        counts(updates, Count.UPDATES_SENT, Count.UPDATES_ACKNOWLEDGED, Count.UPDATES_REFUSED, Count.UPDATES_FAILED);
        timings(updates, Timing.ACK, Timing.ACK_FEED)
                .set("longest_gap_ms", timing(Timing.WRITE_GAP).get("max"));
        ObjectNode searches =
                report.putObject("searches").put("per_second", perSecond(results.count(Count.SEARCHES_ANSWERED)));
        searches.put(
                "catalog_per_second",
                perSecond(results.histogram(Timing.CATALOG).getTotalCount()));
        counts(
                searches,
                Count.SEARCHES_SENT,
                Count.SEARCHES_CATALOG_SENT,
                Count.SEARCHES_ANSWERED,
                Count.SEARCHES_CATALOG_ANSWERED,
                Count.SEARCHES_REFUSED,
                Count.SEARCHES_UNAVAILABLE,
                Count.SEARCHES_PARTIAL,
                Count.SEARCHES_FAILED,
                Count.SEARCHES_UNSENT);
        timings(
                searches,
                Timing.ROUTED,
                Timing.FEW,
                Timing.CATALOG,
                Timing.TEXT,
                Timing.FILTER_SORT,
                Timing.FACET,
                Timing.LOOKUP,
                Timing.REFUSED,
                Timing.CONNECTION_WAIT);
        counts(
                report.putObject("checks"),
                Count.HITS_CHECKED,
                Count.EXACT_ANSWERS,
                Count.AUDITED_COPIES,
                Count.AUDITED_ITEMS,
                Count.UNREADABLE_COPIES);
        report.set("blob_per_second", rates(ServerSampler.BLOB, 1));
        report.set("cpu_cores", rates(ServerSampler.CPU_MILLIS, 1_000));
        return counts(timings(report, Timing.GENERATOR_DELAY), Count.FORCE_MERGE_MILLIS);
    }

    public String text() {
        ObjectNode report = json();
        List<String> lines = new ArrayList<>();
        lines.add("%-18s %10s %10s %10s %10s".formatted("milliseconds", "count", "p50", "p99", "max"));
        for (Timing timing : Timing.values()) {
            JsonNode figures = timing(timing);
            if (figures.path("count").asLong() == 0) continue;
            lines.add("%-18s %10s %10s %10s %10s"
                    .formatted(
                            timing.key(),
                            figures.get("count"),
                            figures.get("p50"),
                            figures.get("p99"),
                            figures.get("max")));
        }
        lines.add("freshness p99 of the worst minute: " + report.get("freshness_p99_ms") + " ms");
        for (String section : List.of("freshness", "updates", "searches", "checks", "blob_per_second", "cpu_cores")) {
            String figures = report.path(section)
                    .propertyStream()
                    .filter(field -> field.getValue().isNumber())
                    .map(field -> field.getKey() + " "
                            + field.getValue().decimalValue().toPlainString())
                    .collect(Collectors.joining(", "));
            lines.add(section + ": " + (figures.isEmpty() ? "not measured" : figures));
        }
        results.errorExamples().forEach(example -> lines.add("error: " + example));
        results.wrongExamples().forEach(example -> lines.add("WRONG: " + example));
        lines.add((results.passed() ? "passed: " : "FAILED: ") + results.count(Count.WRONG_ANSWERS) + " wrong answers");
        return String.join(System.lineSeparator(), lines);
    }

    /** One second of the timeline, in short. */
    public static String progress(JsonNode row) {
        return "%4d s  updates %d, ack p99 %.0f ms | searches %d, routed p99 %.1f ms | freshness max %.0f ms | blob requests %d | wrong %d"
                .formatted(
                        row.path("second").asInt() + 1,
                        row.path(Count.UPDATES_ACKNOWLEDGED.key()).asLong(),
                        row.at("/ack_ms/p99").asDouble(),
                        row.path(Count.SEARCHES_ANSWERED.key()).asLong(),
                        row.at("/routed_ms/p99").asDouble(),
                        row.at("/freshness_ms/max").asDouble(),
                        row.path(ServerSampler.BLOB + "requests").asLong(),
                        row.path(Count.WRONG_ANSWERS.key()).asLong());
    }

    static ObjectNode summary(Histogram micros) {
        return Json.object()
                .put("count", micros.getTotalCount())
                .put("p50", round(micros.getValueAtPercentile(50) / 1e3))
                .put("p99", round(micros.getValueAtPercentile(99) / 1e3))
                .put("p999", round(micros.getValueAtPercentile(99.9) / 1e3))
                .put("max", round(micros.getMaxValue() / 1e3));
    }

    private ObjectNode timing(Timing timing) {
        return summary(results.histogram(timing));
    }

    private ObjectNode timings(ObjectNode section, Timing... timings) {
        for (Timing timing : timings) section.set(timing.key() + "_ms", timing(timing));
        return section;
    }

    private ObjectNode counts(ObjectNode section, Count... counts) {
        for (Count count : counts)
            section.put(count.key().replaceFirst("^(updates|searches)_", ""), results.count(count));
        return section;
    }

    /** The counts under a prefix, per second and per unit. */
    private ObjectNode rates(String prefix, double unit) {
        ObjectNode rates = Json.object();
        results.counts().forEach((key, count) -> {
            if (key.startsWith(prefix))
                rates.put(key.substring(prefix.length()), round(count / unit / results.seconds()));
        });
        return rates;
    }

    private double perSecond(long amount) {
        return round((double) amount / results.seconds());
    }

    private static double round(double value) {
        return Math.round(value * 100) / 100.0;
    }
}
