package io.sluice.bench;

import static io.sluice.option.Arguments.require;

import io.sluice.bench.measure.Count;
import io.sluice.bench.measure.Results;
import io.sluice.bench.measure.Timing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The search for the highest load within limits: it multiplies the load until one step misses, then halves the gap. */
final class LoadSearch {
    private static final double PRECISION = 1.07;
    private static final double LOWEST = 1.0 / 64;
    private static final double HIGHEST = 1024;

    enum Raise {
        SEARCHES,
        ALL
    }

    @Option(
            names = "--find-max",
            description = "Step to the highest load within the limits, raising: searches, or all traffic.")
    @Nullable
    Raise raise;

    @Option(names = "--step-growth", description = "What each step multiplies the load by, until one misses.")
    double growth = 1.5;

    @Option(names = "--max-steps", description = "Stop after this many steps, however wide the gap still is.")
    int maxSteps = 40;

    @Option(names = "--step-warm-up", defaultValue = "10s", description = "The warm-up of each step but the first.")
    Duration stepWarmUp = Duration.ofSeconds(10);

    @Option(
            names = "--max-routed-p99",
            defaultValue = "25ms",
            description = "A limit for --find-max. 0 removes it, as it does the next three.")
    Duration routed = Duration.ofMillis(25);

    @Option(names = "--max-catalog-p99", defaultValue = "150ms", description = "The limit for whole-catalog searches.")
    Duration catalog = Duration.ofMillis(150);

    @Option(names = "--max-ack-p99", defaultValue = "300ms", description = "The limit for acknowledgments.")
    Duration ack = Duration.ofMillis(300);

    @Option(names = "--max-freshness-p99", defaultValue = "1.25s", description = "The limit for freshness.")
    Duration freshness = Duration.ofMillis(1250);

    @Option(names = "--min-answered", description = "The share of searches and of updates that must succeed.")
    double minAnswered = 0.9999;

    private int steps;
    private double highestMet;
    private double lowestMissed = Double.POSITIVE_INFINITY;

    void validate() {
        require(growth > 1 && growth <= 10, "--step-growth must be above 1, up to 10");
    }

    /** The limits that a step missed. */
    List<String> missed(Results results) {
        List<String> missed = new ArrayList<>();
        if (exceeds(results.p99(Timing.ROUTED), routed)) missed.add("routed");
        if (exceeds(results.p99(Timing.CATALOG), catalog)) missed.add("catalog");
        if (exceeds(results.p99(Timing.ACK), ack)) missed.add("ack");
        if (exceeds(results.worstMinuteFreshness(), freshness)) missed.add("freshness");
        if (results.share(Count.SEARCHES_ANSWERED, Count.SEARCHES_SENT) < minAnswered) missed.add("searches_answered");
        if (results.share(Count.UPDATES_ACKNOWLEDGED, Count.UPDATES_SENT) < minAnswered)
            missed.add("updates_acknowledged");
        return missed;
    }

    /** The multiple of the first load to try next, if any, given how the last one went. */
    OptionalDouble after(double factor, boolean met) {
        if (met) highestMet = factor;
        else lowestMissed = factor;
        double next;
        if (Double.isInfinite(lowestMissed)) next = factor * growth;
        else if (highestMet == 0) next = factor / growth;
        else next = Math.sqrt(highestMet * lowestMissed);
        boolean done = ++steps >= maxSteps || lowestMissed <= highestMet * PRECISION || next < LOWEST || next > HIGHEST;
        return done ? OptionalDouble.empty() : OptionalDouble.of(next);
    }

    Period.Rates ratesAt(double factor, Period.Rates first) {
        return new Period.Rates(
                Math.rint(first.updates() * (raise == Raise.ALL ? factor : 1)), Math.rint(first.searches() * factor));
    }

    private static boolean exceeds(Duration measured, Duration limit) {
        return limit.isPositive() && measured.compareTo(limit) > 0;
    }
}
