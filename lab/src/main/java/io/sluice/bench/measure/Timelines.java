package io.sluice.bench.measure;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Adds up the timelines of a run's parts, phase by phase. Percentiles cannot be added, so rows carry histograms. */
public final class Timelines {
    static final String HISTOGRAM = "histogram";
    static final Set<Timing> ADDED = EnumSet.of(
            Timing.FRESHNESS,
            Timing.HEALTHY_FRESHNESS,
            Timing.ACK,
            Timing.WRITE_GAP,
            Timing.ROUTED,
            Timing.CATALOG,
            Timing.CONNECTION_WAIT,
            Timing.GENERATOR_DELAY);

    private static final int SLICE_SECONDS = (int) Results.SLICE.toSeconds();
    private static final int SLICES_PER_MINUTE = (int) Duration.ofMinutes(1).dividedBy(Results.SLICE);

    private static final class Phase {
        final NavigableMap<Integer, Stretch> slices = new TreeMap<>();
        int seconds;
    }

    private final NavigableSet<Integer> starts;
    private final NavigableMap<Integer, Phase> phases = new TreeMap<>();

    /** Each phase lasts until the next starts. Seconds before the first are left out. */
    public Timelines(NavigableSet<Integer> starts) {
        this.starts = starts;
    }

    static void put(ObjectNode row, Timing timing, Histogram micros) {
        ObjectNode summary = Report.summary(micros);
        if (ADDED.contains(timing)) summary.put(HISTOGRAM, Results.encode(micros));
        row.set(timing.key() + "_ms", summary);
    }

    public void add(JsonNode row) throws DataFormatException {
        if (!row.path("second").isInt()) throw new DataFormatException("a row has no second");
        int second = row.path("second").asInt();
        Integer start = starts.floor(second);
        if (start == null) return;
        Phase phase = phases.computeIfAbsent(start, _ -> new Phase());
        phase.seconds = Math.max(phase.seconds, second + 1 - start);
        phase.slices
                .computeIfAbsent((second - start) / SLICE_SECONDS, _ -> new Stretch())
                .add(row);
    }

    /**
     * One row for each phase that has any second. Counts are totals over its {@code seconds}. {@code worst_minute} has
     * each figure's worst in any minute that starts at a slice, and a shorter phase counts as one minute.
     */
    public List<ObjectNode> rows() {
        return phases.entrySet().stream()
                .map(entry -> row(entry.getKey(), entry.getValue()))
                .toList();
    }

    private static ObjectNode row(int start, Phase phase) {
        ObjectNode row = Json.object().put("second", start).put("seconds", phase.seconds);
        Stretch.sum(phase.slices.values()).writeTo(row);
        ObjectNode worst = row.putObject("worst_minute");
        int lastStart = Math.max(0, phase.slices.lastKey() + 1 - SLICES_PER_MINUTE);
        for (int first = 0; first <= lastStart; first++) {
            Stretch.sum(phase.slices.subMap(first, first + SLICES_PER_MINUTE).values())
                    .worsen(worst);
        }
        return row;
    }
}
