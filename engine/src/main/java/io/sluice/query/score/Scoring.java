package io.sluice.query.score;

import io.sluice.error.SluiceException;
import io.sluice.query.script.DocInput;
import io.sluice.query.script.ScriptQuery;
import io.sluice.script.batch.Expression;
import io.sluice.script.batch.Operation;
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

        Expression apply(Expression sofar, Expression next) {
            return switch (this) {
                case MULTIPLY -> sofar.times(next);
                case SUM, AVG -> sofar.plus(next);
                case FIRST -> sofar;
                case MAX -> sofar.apply(Operation.MAX, next);
                case MIN -> sofar.apply(Operation.MIN, next);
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

    /** What {@link Rescoring} and {@link #score} compute, for batches. Null if a function or a filter cannot be part of one. */
    @Nullable
    Expression inBatches() {
        if (parts.isEmpty()) return Expression.SCORE;
        Expression folded = Expression.ONE;
        Expression weights = Expression.ZERO;
        Expression any = Expression.ZERO;
        for (Part part : parts) {
            Expression value = part.function().inBatches();
            Query filter = part.filter();
            // A batch asks every filter about every document, on which such a one might fail.
            if (value == null
                    || (filter != null && (ScriptQuery.isIn(filter) || FunctionScoreQuery.hasFunctions(filter))))
                return null;
            Expression applies = filter == null ? Expression.ONE : new DocInput.Passes(filter).expression();
            Expression weight = Expression.constant(part.weight());
            value = value.times(weight);
            folded = applies.select(any.select(fold.apply(folded, value), value), folded);
            weights = applies.select(weights.plus(weight), weights);
            any = any.select(Expression.ONE, applies);
        }
        if (fold == Fold.SUM || fold == Fold.AVG)
            folded = weights.differsFrom(Expression.ZERO)
                    .select(fold == Fold.AVG ? folded.over(weights) : folded, Expression.ONE);
        if (maxFactor < Float.POSITIVE_INFINITY) folded = folded.apply(Operation.MIN, Expression.constant(maxFactor));
        return blended(folded).apply(Operation.TO_FLOAT).apply(Operation.NOT_NEGATIVE);
    }

    private Expression blended(Expression factor) {
        return switch (blend) {
            case MULTIPLY -> Expression.SCORE.times(factor);
            case REPLACE -> factor;
            case SUM -> Expression.SCORE.plus(factor);
            case AVG -> Expression.SCORE.plus(factor).over(Expression.constant(2));
            case MAX -> Expression.SCORE.apply(Operation.MAX, factor);
            case MIN -> Expression.SCORE.apply(Operation.MIN, factor);
        };
    }
}
