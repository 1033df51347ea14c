package io.sluice.search.fusion;

import java.util.List;

/** Rescales the scores of one query's candidates. The special cases are OpenSearch's, odd as some are. */
sealed interface Normalization {
    /** What the worst candidate gets in place of zero, which stands for no match. */
    float LEAST = 0.001f;

    /**
     * Changes the scores in place.
     *
     * @param query its place among the hybrid's queries
     * @param scores at least one, best first
     */
    void apply(int query, float[] scores);

    /** Each list is empty, or has a bound for each query. */
    record MinMax(List<ScaleEnd> lower, List<ScaleEnd> upper) implements Normalization {
        @Override
        public void apply(int query, float[] scores) {
            ScaleEnd low = lower.isEmpty() ? ScaleEnd.NONE : lower.get(query);
            ScaleEnd high = upper.isEmpty() ? ScaleEnd.NONE : upper.get(query);
            float max = scores[0];
            float min = scores[scores.length - 1];
            for (int i = 0; i < scores.length; i++) {
                float score = scores[i];
                scores[i] =
                        max == min ? 1 : between(low.asLower(score, min, max), high.asUpper(score, min, max), score);
            }
        }

        private static float between(float from, float to, float score) {
            if (score < from) return LEAST;
            if (score >= to) return 1;
            return score == from ? LEAST : (score - from) / (to - from);
        }
    }

    /** OpenSearch's {@code l2}. */
    record UnitLength() implements Normalization {
        @Override
        public void apply(int query, float[] scores) {
            double length = Math.sqrt(squaresAround(0, scores));
            for (int i = 0; i < scores.length; i++) scores[i] = length == 0 ? 0 : (float) (scores[i] / length);
        }
    }

    record ZScore() implements Normalization {
        @Override
        public void apply(int query, float[] scores) {
            double sum = 0;
            for (float score : scores) sum += score;
            float mean = (float) (sum / scores.length);
            double deviation = Math.sqrt(squaresAround(sum / scores.length, scores) / (scores.length - 1));
            float max = scores[0];
            for (int i = 0; i < scores.length; i++) {
                if (scores[i] == mean) scores[i] = max;
                else scores[i] = scores[i] < mean ? LEAST : (float) ((scores[i] - mean) / deviation);
            }
        }
    }

    record ReciprocalRank(int constant) implements Normalization {
        @Override
        public void apply(int query, float[] scores) {
            for (int i = 0; i < scores.length; i++) scores[i] = 1f / (constant + i + 1);
        }
    }

    private static double squaresAround(double centre, float[] scores) {
        double squares = 0;
        for (float score : scores) squares += (score - centre) * (score - centre);
        return squares;
    }
}
