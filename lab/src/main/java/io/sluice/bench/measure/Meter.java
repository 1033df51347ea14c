package io.sluice.bench.measure;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Collects one period of load: a warm-up, then a measured window. A request belongs to the window if it was due in it,
 * however late its answer, and to the timeline's second in which the answer came. Any thread may record.
 */
public final class Meter {
    private static final int MAX_EXAMPLES = 10;

    private static final class Series {
        final Recorder window = new Recorder(Results.DIGITS);
        final Recorder second = new Recorder(2);
    }

    private final long windowStartNanos;
    private final Duration window;
    private final Map<Timing, Series> timings = new EnumMap<>(Timing.class);
    private final ConcurrentMap<String, LongAdder> windowCounts = new ConcurrentHashMap<>();
    private final ConcurrentMap<String, LongAdder> secondCounts = new ConcurrentHashMap<>();
    private final Map<Count, String> keys = new EnumMap<>(Count.class);
    private final ConcurrentMap<Integer, Recorder> freshnessSlices = new ConcurrentHashMap<>();
    private final List<String> wrongExamples = new CopyOnWriteArrayList<>();
    private final ConcurrentMap<String, String> errorExamples = new ConcurrentHashMap<>();

    public Meter(long windowStartNanos, Duration window) {
        this.windowStartNanos = windowStartNanos;
        this.window = window;
        for (Timing timing : Timing.values()) timings.put(timing, new Series());
        for (Count count : Count.values()) keys.put(count, count.key());
    }

    public void time(Timing timing, long dueNanos, long nanos) {
        long micros = Math.max(0, nanos / 1_000);
        Series series = Objects.requireNonNull(timings.get(timing));
        series.second.recordValue(micros);
        if (!inWindow(dueNanos)) return;
        series.window.recordValue(micros);
        if (timing == Timing.FRESHNESS) {
            int slice = (int) ((dueNanos - windowStartNanos) / Results.SLICE.toNanos());
            freshnessSlices
                    .computeIfAbsent(slice, _ -> new Recorder(Results.DIGITS))
                    .recordValue(micros);
        }
    }

    public void count(Count count, long dueNanos, long amount) {
        count(Objects.requireNonNull(keys.get(count)), dueNanos, amount);
    }

    /** Counts whether or not it happened in the window. */
    public void countAlways(Count count, long amount) {
        count(count, windowStartNanos, amount);
    }

    public void count(String key, long dueNanos, long amount) {
        secondCounts.computeIfAbsent(key, _ -> new LongAdder()).add(amount);
        if (inWindow(dueNanos))
            windowCounts.computeIfAbsent(key, _ -> new LongAdder()).add(amount);
    }

    public void wrong(String how) {
        countAlways(Count.WRONG_ANSWERS, 1);
        if (wrongExamples.size() < MAX_EXAMPLES) wrongExamples.add(how);
    }

    /** Keeps the first error of each kind of request and status, to show beside the counts. */
    public void error(String request, int status, Supplier<String> description) {
        errorExamples.computeIfAbsent(request + status, _ -> request + ": " + description.get());
    }

    /** What happened since the last call, as one row of the timeline. */
    public ObjectNode takeSecond(int second) {
        ObjectNode row =
                Json.object().put("second", second).put("time", Instant.now().toString());
        timings.forEach((timing, series) -> {
            Histogram histogram = series.second.getIntervalHistogram();
            if (histogram.getTotalCount() > 0) Timelines.put(row, timing, histogram);
        });
        new TreeMap<>(secondCounts).forEach((key, count) -> {
            long amount = count.sumThenReset();
            if (amount != 0) row.put(key, amount);
        });
        return row;
    }

    /** Call it once, when every answer is in. */
    public Results finish(JsonNode settings) {
        NavigableMap<String, Histogram> histograms = new TreeMap<>();
        timings.forEach((timing, series) -> histograms.put(timing.key(), series.window.getIntervalHistogram()));
        freshnessSlices.forEach(
                (slice, recorder) -> histograms.put(Results.sliceKey(slice), recorder.getIntervalHistogram()));
        NavigableMap<String, Long> counts = new TreeMap<>();
        windowCounts.forEach((key, count) -> counts.put(key, count.sum()));
        return new Results(
                settings,
                window.toSeconds(),
                histograms,
                counts,
                List.copyOf(wrongExamples),
                List.copyOf(errorExamples.values()));
    }

    private boolean inWindow(long nanos) {
        return nanos - windowStartNanos >= 0 && nanos - windowStartNanos < window.toNanos();
    }
}
