package io.sluice.thin;

import io.sluice.bench.traffic.Search;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** The CPU time of each kind of search, and of the standard mix. */
final class Costs {
    enum Kind {
        TEXT(0.5),
        SORT(0.25),
        FACET_WITH_WORDS(0.1),
        FACET_WITHOUT_WORDS(0.1),
        LOOKUP(0.05);

        private final double share;

        Kind(double share) {
            this.share = share;
        }

        static Kind of(Search search) {
            return switch (search.kind()) {
                case TEXT -> TEXT;
                case FILTER_SORT -> SORT;
                case FACET -> search.words().isEmpty() ? FACET_WITHOUT_WORDS : FACET_WITH_WORDS;
                case LOOKUP -> LOOKUP;
            };
        }
    }

    private static final class Row {
        final Histogram micros = new Histogram(3);
        int checked;
        long matches;
    }

    private final Map<Kind, Row> rows = new EnumMap<>(Kind.class);

    void timed(Kind kind, long nanos) {
        rows.computeIfAbsent(kind, _ -> new Row()).micros.recordValue(nanos / 1_000);
    }

    synchronized void checked(Kind kind, long matches) {
        Row row = rows.computeIfAbsent(kind, _ -> new Row());
        row.checked++;
        row.matches += matches;
    }

    /** The mix weighs each kind by its share of the traffic, and so leaves out the kinds that were not run. */
    void print() {
        System.out.printf(
                "%-20s %8s %8s %8s %8s %8s %14s%n",
                "CPU ms", "mean", "p50", "p99", "searches", "checked", "their matches");
        double mix = 0;
        for (Map.Entry<Kind, Row> entry : rows.entrySet()) {
            Row row = entry.getValue();
            mix += entry.getKey().share * row.micros.getMean() / 1e3;
            System.out.printf(
                    Locale.ROOT,
                    "%-20s %8.3f %8.2f %8.1f %8d %8d %14d%n",
                    entry.getKey().name().toLowerCase(Locale.ROOT),
                    row.micros.getMean() / 1e3,
                    row.micros.getValueAtPercentile(50) / 1e3,
                    row.micros.getValueAtPercentile(99) / 1e3,
                    row.micros.getTotalCount(),
                    row.checked,
                    row.matches / Math.max(1, row.checked));
        }
        System.out.printf(Locale.ROOT, "%-20s %8.3f%n", "mix", mix);
    }
}
