package io.sluice.tool.store;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * What a busy cluster with a refresh each second would show on a store, drawn from its measured requests. Both are in milliseconds,
 * sorted. journal/check-store.md compares them with real clusters.
 */
record Forecast(double[] acknowledgments, double[] freshness) {
    /** A busy group of four nodes, from docs/sizing.md. Listings cost as much as PUTs. */
    private static final double PUTS_A_SECOND = 13;

    private static final double GETS_A_SECOND = 5;
    private static final double SECONDS_A_MONTH = 30 * 86_400;

    private static final double BEAT_MILLIS = 100;
    private static final double REFRESH_MILLIS = 1_000;
    /** Flushing a segment, and opening it on a replica. */
    private static final double WORK_MILLIS = 20;

    private static final int REPLICAS = 3;
    private static final int DRAWS = 100_000;

    static Forecast of(StoreSpeed speed) {
        RandomGenerator random = new SplittableRandom(0);
        double[] acknowledgments = new double[DRAWS];
        double[] freshness = new double[DRAWS];
        for (int i = 0; i < DRAWS; i++) {
            // A refresh comes just after a beat, so both waits follow from the write's arrival.
            double untilRefresh = random.nextDouble(REFRESH_MILLIS);
            acknowledgments[i] = untilRefresh % BEAT_MILLIS + draw(speed.puts(), random);
            // Replicas fetch the pack while the head is being stored.
            double headAndPacks = draw(speed.puts(), random);
            for (int replica = 0; replica < REPLICAS; replica++)
                headAndPacks = Math.max(headAndPacks, draw(speed.gets(), random));
            freshness[i] = untilRefresh + WORK_MILLIS + draw(speed.puts(), random) + headAndPacks - acknowledgments[i];
        }
        Arrays.sort(acknowledgments);
        Arrays.sort(freshness);
        return new Forecast(acknowledgments, freshness);
    }

    /** The prices are of a million requests. */
    static double monthlyBillOfAGroup(double putPrice, double getPrice) {
        return (PUTS_A_SECOND * putPrice + GETS_A_SECOND * getPrice) * SECONDS_A_MONTH / 1e6;
    }

    private static double draw(double[] samples, RandomGenerator random) {
        return samples[random.nextInt(samples.length)];
    }
}
