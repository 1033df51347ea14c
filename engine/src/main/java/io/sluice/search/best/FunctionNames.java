package io.sluice.search.best;

import io.sluice.query.score.DistanceDecay;
import io.sluice.query.score.ScoreFunction;
import io.sluice.search.kept.Signature;

/** Names the functions of a {@code function_score} that give a document the same value, of zero or more, until it changes. */
final class FunctionNames {
    private enum Kind {
        CONSTANT,
        FIELD_VALUE,
        DECAY,
        DISTANCE_DECAY
    }

    private FunctionNames() {}

    /** Any other function makes the name fleeting. So does a decay if the search has read the clock, which is then most likely its origin. */
    static void add(ScoreFunction function, boolean readClock, Signature.Builder name) {
        switch (function) {
            case ScoreFunction.Constant(double value) when value >= 0 -> add(name, Kind.CONSTANT, value);
            case ScoreFunction.FieldValue of ->
                add(name, Kind.FIELD_VALUE, of.factor(), of.missing())
                        .number(of.modifier().ordinal())
                        .text(of.field().name())
                        .text(of.level());
            case ScoreFunction.Decay of
            when !readClock ->
                add(name, Kind.DECAY, of.origin(), of.offset(), of.scale(), of.decay())
                        .number(of.curve().ordinal())
                        .text(of.field().name());
            case DistanceDecay of ->
                add(
                                name,
                                Kind.DISTANCE_DECAY,
                                of.origin().latitude(),
                                of.origin().longitude(),
                                of.offset(),
                                of.scale(),
                                of.decay())
                        .number(of.curve().ordinal())
                        .text(of.field().name());
            default -> name.fleeting();
        }
    }

    private static Signature.Builder add(Signature.Builder name, Kind kind, double... numbers) {
        name.number(kind.ordinal());
        for (double number : numbers) name.number(Long.reverse(Double.doubleToLongBits(number)));
        return name;
    }
}
