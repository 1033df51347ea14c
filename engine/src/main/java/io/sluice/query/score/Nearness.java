package io.sluice.query.score;

import java.io.IOException;
import org.apache.lucene.index.IndexReader;
import org.jspecify.annotations.Nullable;

/** The function of a {@code distance_feature}. It gives nothing without a value, so a document needs a near one to score well. */
record Nearness(ScoreFunction function, double pivot) {
    /** Far more than rounding, or Lucene's quick distance, can be off. The second is in metres or milliseconds. */
    private static final double SLACK = 1.001;

    private static final double MARGIN = 2;

    /** Null for any other function. */
    static @Nullable Nearness of(ScoreFunction function) {
        return switch (function) {
            case ScoreFunction.Decay dates
            when dates.curve() == ScoreFunction.Curve.PIVOT -> new Nearness(dates, dates.scale());
            case DistanceDecay places
            when places.curve() == ScoreFunction.Curve.PIVOT -> new Nearness(places, places.scale());
            default -> null;
        };
    }

    /** At least the doc values for which it gives over so much. Null if they cannot be told. */
    FunctionLimits.@Nullable Floor above(double value, IndexReader shard) throws IOException {
        double reach = pivot * (1 / value - 1) * SLACK + MARGIN;
        if (function instanceof DistanceDecay places) return places.latitudesWithin(reach, shard);
        var dates = (ScoreFunction.Decay) function;
        // A double does not hold a far date exactly.
        reach += Math.ulp(dates.origin());
        return new FunctionLimits.Floor(dates.field().name(), (long) Math.floor(dates.origin() - reach), (long)
                Math.ceil(dates.origin() + reach));
    }
}
