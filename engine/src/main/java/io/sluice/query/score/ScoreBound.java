package io.sluice.query.score;

import org.jspecify.annotations.Nullable;

/** The most that the functions of a {@link FunctionScoreQuery} can make of a score in one shard: so many times it, plus so much. */
public record ScoreBound(double times, double plus) {
    /** Far more than rounding can add. */
    private static final double SLACK = 1.00001;

    /** Null if a low score could not be ruled out by it, or if some document might make the search fail. */
    static @Nullable ScoreBound of(Scoring scoring, double[] mostOfEachFunction) {
        double factor = scoring.parts().isEmpty()
                ? Double.NaN
                : Math.min(mostFactor(scoring, mostOfEachFunction), scoring.maxFactor());
        if (!(factor > 0 && factor < Float.MAX_VALUE)) return null;
        return switch (scoring.blend()) {
            case MULTIPLY -> new ScoreBound(factor, 0);
            case SUM -> new ScoreBound(1, factor);
            case AVG -> new ScoreBound(0.5, factor / 2);
            case REPLACE, MAX, MIN -> null;
        };
    }

    /** Where no function applies, or none has weight, the factor is 1. */
    private static double mostFactor(Scoring scoring, double[] mosts) {
        double folded = scoring.fold() == Scoring.Fold.MULTIPLY ? 1 : 0;
        boolean oneApplies = false;
        for (int i = 0; i < mosts.length; i++) {
            Scoring.Part part = scoring.parts().get(i);
            double most = mosts[i];
            double weighted = most * part.weight();
            oneApplies |= part.filter() == null && part.weight() > 0;
            folded = switch (scoring.fold()) {
                case MULTIPLY -> folded * (part.filter() == null ? weighted : Math.max(1, weighted));
                case SUM -> folded + weighted;
                case AVG -> Math.max(folded, most);
                case FIRST, MAX, MIN -> Math.max(folded, weighted);
            };
        }
        return oneApplies ? folded : Math.max(1, folded);
    }

    public double most(float queryScore) {
        return (queryScore * times + plus) * SLACK;
    }

    /** No lower score from the query can become this one. */
    public float leastFor(float score) {
        return (float) Math.max(0, (score / SLACK - plus - Float.MIN_NORMAL) / times);
    }
}
