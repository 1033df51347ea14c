package io.sluice.search.fusion;

import io.sluice.error.SluiceException;
import java.util.List;

/** How a {@code hybrid} query's scores become one. Immutable. */
public final class Fusion {
    /** For a search with no pipeline, where OpenSearch would show its internal markers as hits. */
    public static final Fusion DEFAULT =
            new Fusion(new Normalization.MinMax(List.of(), List.of()), Combination.ARITHMETIC_MEAN, List.of());

    enum Combination {
        ARITHMETIC_MEAN,
        GEOMETRIC_MEAN,
        HARMONIC_MEAN,
        RRF
    }

    private final Normalization normalization;
    private final Combination combination;

    /** Empty if all are 1. */
    private final List<Float> weights;

    Fusion(Normalization normalization, Combination combination, List<Float> weights) {
        this.normalization = normalization;
        this.combination = combination;
        this.weights = weights;
    }

    public void requireFit(int queries) {
        requireOneEach("weights", weights, queries);
        if (normalization instanceof Normalization.MinMax bounds) {
            requireOneEach("lower_bounds", bounds.lower(), queries);
            requireOneEach("upper_bounds", bounds.upper(), queries);
        }
    }

    private static void requireOneEach(String name, List<?> values, int queries) {
        if (!values.isEmpty() && values.size() != queries)
            throw SluiceException.illegalArgument("the search pipeline has " + values.size() + " [" + name
                    + "], but the [hybrid] query has " + queries + " queries");
    }

    /** Changes in place the scores of all one query's candidates, which come best first. */
    public void normalize(int query, float[] scores) {
        if (scores.length > 0) normalization.apply(query, scores);
    }

    /** Takes a document's normalized score for each query, which is zero where it was no candidate. */
    public float combine(float[] scores) {
        double sum = 0;
        double weighed = 0;
        for (int i = 0; i < scores.length; i++) {
            if (scores[i] <= 0 && combination != Combination.ARITHMETIC_MEAN) continue;
            double weight = weights.isEmpty() ? 1 : weights.get(i);
            weighed += weight;
            sum += switch (combination) {
                case ARITHMETIC_MEAN, RRF -> weight * scores[i];
                case GEOMETRIC_MEAN -> weight * Math.log(scores[i]);
                case HARMONIC_MEAN -> weight / scores[i];
            };
        }
        if (weighed == 0) return 0;
        double combined = switch (combination) {
            case ARITHMETIC_MEAN -> sum / weighed;
            case GEOMETRIC_MEAN -> Math.exp(sum / weighed);
            case HARMONIC_MEAN -> weighed / sum;
            case RRF -> sum;
        };
        return (float) combined;
    }
}
