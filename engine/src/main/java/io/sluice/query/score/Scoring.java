package io.sluice.query.score;

import io.sluice.error.SluiceException;
import java.util.List;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** The arithmetic of {@code function_score}: the functions fold into one factor, which blends with the query's score. */
public record Scoring(List<Part> parts, Fold fold, Blend blend, float maxFactor) {
    /** A function, for the documents that match the filter. */
    public record Part(@Nullable Query filter, ScoreFunction function, float weight) {}

    /** For an explanation. */
    List<String> functionNames() {
        return parts.stream()
                .map(part -> switch (part.function()) {
                    case ScoreFunction.Scripted _ -> "script_score";
                    case ScoreFunction.FieldValue _ -> "field_value_factor";
                    case ScoreFunction.Decay _, DistanceDecay _ -> "decay";
                    case RandomScore _ -> "random_score";
                    case VectorScore _ -> "knn_score";
                    default -> "weight";
                })
                .toList();
    }

    public enum Fold {
        MULTIPLY,
        SUM,
        AVG,
        FIRST,
        MAX,
        MIN;

        double apply(double sofar, double next) {
            return switch (this) {
                case MULTIPLY -> sofar * next;
                case SUM, AVG -> sofar + next;
                case FIRST -> sofar;
                case MAX -> Math.max(sofar, next);
                case MIN -> Math.min(sofar, next);
            };
        }
    }

    public enum Blend {
        MULTIPLY,
        REPLACE,
        SUM,
        AVG,
        MAX,
        MIN
    }

    /**
     * The final score.
     *
     * @param folded the weighted values of the functions that applied, folded, or 1 if none did
     * @param weights the sum of those functions' weights
     */
    float score(float queryScore, double folded, double weights) {
        if (parts.isEmpty()) return queryScore;
        double factor = folded;
        if (fold == Fold.SUM || fold == Fold.AVG) factor = weights == 0 ? 1 : folded / (fold == Fold.AVG ? weights : 1);
        factor = Math.min(factor, maxFactor);
        float score = (float)
                switch (blend) {
                    case MULTIPLY -> queryScore * factor;
                    case REPLACE -> factor;
                    case SUM -> queryScore + factor;
                    case AVG -> (queryScore + factor) / 2;
                    case MAX -> Math.max(queryScore, factor);
                    case MIN -> Math.min(queryScore, factor);
                };
        if (!(score >= 0) || Float.isInfinite(score))
            throw SluiceException.illegalArgument("[function_score] produced the invalid score " + score
                    + ". A score must be from 0 to " + Float.MAX_VALUE);
        return score;
    }
}
