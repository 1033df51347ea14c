package io.sluice.searchbox;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.bench.shop.SearchKind;
import io.sluice.bench.shop.ShopSearch;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.zip.CRC32C;
import org.HdrHistogram.Histogram;

/** The CPU time and the answers of one phase's searches. */
final class PhaseCosts {
    private static final String MIX = "mix";

    private static final class Row {
        final Histogram micros = new Histogram(3);
        final Histogram totals = new Histogram(2);
    }

    private final Map<String, Row> rows = new LinkedHashMap<>();
    private final CRC32C answers = new CRC32C();
    private final CRC32C scores = new CRC32C();

    PhaseCosts() {
        for (SearchKind kind : SearchKind.values()) rows.put(kind.label(), new Row());
    }

    /** Returns what it adds to the checksums. */
    String add(ShopSearch search, JsonNode answer, long nanos) {
        String words = search.text() == null
                ? null
                : "words: " + search.text().matching().name().toLowerCase(Locale.ROOT);
        for (String name : new String[] {search.kind().label(), words, MIX}) {
            if (name == null) continue;
            Row row = rows.computeIfAbsent(name, _ -> new Row());
            row.micros.recordValue(Math.max(0, nanos) / 1_000);
            row.totals.recordValue(answer.at("/hits/total/value").asLong());
        }
        StringBuilder exact = new StringBuilder(answer.at("/hits/total/value").toString());
        for (JsonNode bucket : answer.path("aggregations").findParents("key"))
            exact.append(' ').append(bucket.path("key").asText()).append('=').append(bucket.path("doc_count"));
        StringBuilder scored = new StringBuilder();
        for (JsonNode hit : answer.at("/hits/hits")) {
            // Ties in score come in the order of the index, which differs between layouts.
            if (search.page().ranking().key != null) exact.append(' ').append(hit.path("_source"));
            else scored.append(String.format(Locale.ROOT, " %.3g", scoreOf(hit)));
        }
        answers.update(exact.toString().getBytes(StandardCharsets.UTF_8));
        scores.update(scored.toString().getBytes(StandardCharsets.UTF_8));
        return exact + " |" + scored;
    }

    private static double scoreOf(JsonNode hit) {
        return (hit.has("sort") ? hit.at("/sort/0") : hit.path("_score")).asDouble();
    }

    /** Returns the mean of the mix, in milliseconds. */
    double print(String phase, long processNanos) {
        System.out.printf(
                "%n%-22s %8s %8s %8s %8s %12s %8s%n",
                phase + ", CPU ms", "mean", "p50", "p99", "searches", "total: mean", "p50");
        Row mix = rows.getOrDefault(MIX, new Row());
        rows.forEach((name, row) -> {
            if (!name.contains(":") && !name.equals(MIX)) print(name, row);
        });
        rows.keySet().stream().filter(name -> name.contains(":")).sorted().forEach(name -> print(name, rows.get(name)));
        print(MIX, mix);
        System.out.printf(
                Locale.ROOT,
                "%-22s %8.3f   with compilers, collector and updates%nchecksums: answers %08x, scores %08x%n",
                "whole process",
                processNanos / 1e6 / Math.max(1, mix.micros.getTotalCount()),
                answers.getValue(),
                scores.getValue());
        return mix.micros.getMean() / 1e3;
    }

    private static void print(String name, Row row) {
        if (row.micros.getTotalCount() == 0) return;
        System.out.printf(
                Locale.ROOT,
                "%-22s %8.3f %8.2f %8.1f %8d %12.0f %8d%n",
                name,
                row.micros.getMean() / 1e3,
                row.micros.getValueAtPercentile(50) / 1e3,
                row.micros.getValueAtPercentile(99) / 1e3,
                row.micros.getTotalCount(),
                row.totals.getMean(),
                row.totals.getValueAtPercentile(50));
    }
}
