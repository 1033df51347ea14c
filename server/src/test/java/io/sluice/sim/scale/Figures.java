package io.sluice.sim.scale;

import io.sluice.cluster.NodeStatus;
import io.sluice.sim.World;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** Counts what happens in one step of a run. */
final class Figures {
    /**
     * @param requests a second, refused ones included
     * @param peakRequests in the busiest second
     * @param acknowledgmentMillis the p99 of {@link Bulks} in the worst minute
     * @param freshnessMillis the p99 of the worst minute
     * @param lagMillis the furthest that a healthy replica was seen behind
     * @param refusals how often a healthy replica was seen refusing searches. Each is looked at twice a second.
     */
    record Step(
            double seconds,
            double requests,
            long peakRequests,
            long throttled,
            double gigabytes,
            long acknowledgmentMillis,
            long freshnessMillis,
            long worstFreshnessMillis,
            long lagMillis,
            long refusals,
            long refusedWrites,
            long writeGapMillis) {}

    private final World world;
    private Tally tally = new Tally(0);

    private static final class Tally {
        final long startedAt;
        final Map<Long, Long> requestsBySecond = new HashMap<>();
        final Map<Long, Histogram> freshnessByMinute = new HashMap<>();
        final Map<Long, Histogram> acknowledgmentsByMinute = new HashMap<>();
        long throttled;
        long bytes;
        long lagMillis;
        long refusals;
        long refusedWrites;
        long writeGapMillis;

        Tally(long startedAt) {
            this.startedAt = startedAt;
        }
    }

    Figures(World world) {
        this.world = world;
    }

    void onRequest(boolean admitted) {
        tally.requestsBySecond.merge(elapsedMillis() / 1_000, 1L, Long::sum);
        if (!admitted) tally.throttled++;
    }

    void onBytes(long bytes) {
        tally.bytes += bytes;
    }

    void onVisible(long millis) {
        record(tally.freshnessByMinute, millis);
    }

    void onAcknowledged(long millis) {
        record(tally.acknowledgmentsByMinute, millis);
    }

    private void record(Map<Long, Histogram> byMinute, long millis) {
        byMinute.computeIfAbsent(elapsedMillis() / 60_000, _ -> new Histogram(3))
                .recordValue(millis);
    }

    void onHealthyReplica(NodeStatus.CopyStatus copy) {
        tally.lagMillis = Math.max(tally.lagMillis, copy.lagMillis());
        if (!copy.serving()) tally.refusals++;
    }

    void onRefusedWrite() {
        tally.refusedWrites++;
    }

    void onWriteGap(long millis) {
        tally.writeGapMillis = Math.max(tally.writeGapMillis, millis);
    }

    Step measure(Runnable step) {
        tally = new Tally(world.now());
        step.run();
        double seconds = (double) elapsedMillis() / 1_000;
        LongSummaryStatistics requests = tally.requestsBySecond.values().stream()
                .mapToLong(Long::longValue)
                .summaryStatistics();
        return new Step(
                seconds,
                (double) requests.getSum() / seconds,
                requests.getMax(),
                tally.throttled,
                (double) tally.bytes / 1e9,
                worstMinute(tally.acknowledgmentsByMinute, 99),
                worstMinute(tally.freshnessByMinute, 99),
                worstMinute(tally.freshnessByMinute, 100),
                tally.lagMillis,
                tally.refusals,
                tally.refusedWrites,
                tally.writeGapMillis);
    }

    private static long worstMinute(Map<Long, Histogram> byMinute, double percentile) {
        return byMinute.values().stream()
                .mapToLong(minute -> minute.getValueAtPercentile(percentile))
                .max()
                .orElse(0);
    }

    private long elapsedMillis() {
        return world.now() - tally.startedAt;
    }
}
