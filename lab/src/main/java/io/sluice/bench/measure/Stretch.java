package io.sluice.bench.measure;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Collection;
import java.util.EnumMap;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** The sum of some rows of timelines. */
final class Stretch {
    private static final long TIMELY_MICROS = 500_000;

    private final Map<Timing, Histogram> timings = new EnumMap<>(Timing.class);
    private final Map<String, Long> counts = new TreeMap<>();

    static Stretch sum(Collection<Stretch> stretches) {
        Stretch sum = new Stretch();
        for (Stretch stretch : stretches) {
            stretch.timings.forEach(sum::add);
            stretch.counts.forEach((key, count) -> sum.counts.merge(key, count, Long::sum));
        }
        return sum;
    }

    void add(JsonNode row) throws DataFormatException {
        row.forEachEntry((key, value) -> {
            if (value.isIntegralNumber() && !key.equals("second")) counts.merge(key, value.asLong(), Long::sum);
        });
        for (Timing timing : Timelines.ADDED) {
            JsonNode summary = row.get(timing.key() + "_ms");
            if (summary != null)
                add(timing, Results.decode(summary.path(Timelines.HISTOGRAM).asText()));
        }
    }

    void writeTo(ObjectNode row) {
        timings.forEach((timing, micros) -> row.set(timing.key() + "_ms", Report.summary(micros)));
        counts.forEach(row::put);
    }

    /** Raises the p99s in {@code worst} to this stretch's, and lowers its shares of searches answered. */
    void worsen(ObjectNode worst) {
        timings.forEach((timing, micros) -> {
            String key = timing.key() + "_p99_ms";
            double p99 = Report.summary(micros).path("p99").asDouble();
            worst.put(key, Math.max(p99, worst.path(key).asDouble(0)));
        });
        long catalog = count(Count.SEARCHES_CATALOG_ANSWERED);
        long catalogMissed = count(Count.SEARCHES_CATALOG_UNANSWERED);
        long missed = Stream.of(
                        Count.SEARCHES_REFUSED,
                        Count.SEARCHES_UNAVAILABLE,
                        Count.SEARCHES_PARTIAL,
                        Count.SEARCHES_FAILED)
                .mapToLong(this::count)
                .sum();
        lower(worst, Timing.CATALOG, share(catalog, catalogMissed));
        lower(worst, Timing.ROUTED, share(count(Count.SEARCHES_ANSWERED) - catalog, missed - catalogMissed));
    }

    private void lower(ObjectNode worst, Timing kind, OptionalDouble answered) {
        Histogram micros = timings.get(kind);
        double timely = micros == null ? 0 : micros.getPercentileAtOrBelowValue(TIMELY_MICROS) / 100;
        answered.ifPresent(share -> {
            lower(worst, kind.key() + "_answered", share);
            lower(worst, kind.key() + "_within_500_ms", share * timely);
        });
    }

    private static void lower(ObjectNode worst, String key, double share) {
        worst.put(key, Math.min(share, worst.path(key).asDouble(1)));
    }

    private static OptionalDouble share(long answered, long missed) {
        return answered + missed <= 0
                ? OptionalDouble.empty()
                : OptionalDouble.of((double) answered / (answered + missed));
    }

    private long count(Count count) {
        return counts.getOrDefault(count.key(), 0L);
    }

    private void add(Timing timing, Histogram micros) {
        timings.computeIfAbsent(timing, _ -> new Histogram(2)).add(micros);
    }
}
