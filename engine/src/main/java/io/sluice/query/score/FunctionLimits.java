package io.sluice.query.score;

import io.sluice.mapping.field.GeoPoint;
import io.sluice.mapping.field.MappedGeoPoint;
import java.io.IOException;
import org.apache.lucene.index.IndexReader;
import org.jspecify.annotations.Nullable;

/** The most that each function of a {@link FunctionScoreQuery} gives in one shard, and what follows for a document that is to score well. */
public final class FunctionLimits {
    /**
     * A document needs a value in the field, whose doc value is from the one to the other.
     *
     * @param circle where it needs a place, if the field has places and that is known
     */
    public record Floor(
            String field, long least, long most, @Nullable Circle circle) {
        Floor(String field, long least, long most) {
            this(field, least, most, null);
        }
    }

    public record Circle(MappedGeoPoint field, GeoPoint centre, double metres) {}

    private static final int HALVINGS = 24;

    private final IndexReader shard;

    private final Scoring scoring;
    private final double[] mosts;
    private final @Nullable ScoreBound bound;

    /** The place of the first function that rises with a field's value or its nearness, or -1. */
    private final int rising;

    FunctionLimits(Scoring scoring, IndexReader shard) throws IOException {
        this.shard = shard;
        this.scoring = scoring;
        this.mosts = new double[scoring.parts().size()];
        int first = -1;
        for (int i = mosts.length - 1; i >= 0; i--) {
            ScoreFunction function = scoring.parts().get(i).function();
            mosts[i] = function.most(shard);
            if ((function instanceof ScoreFunction.FieldValue value && value.rises()) || Nearness.of(function) != null)
                first = i;
        }
        this.rising = first;
        this.bound = ScoreBound.of(scoring, mosts);
    }

    /** Null if every match must be scored. */
    public @Nullable ScoreBound bound() {
        return bound;
    }

    public boolean risesWithAField() {
        return rising >= 0;
    }

    public boolean risesWithNearness() {
        return rising >= 0 && Nearness.of(scoring.parts().get(rising).function()) != null;
    }

    /** For a final score, where the query gives at most so much. Null if none is known. */
    public @Nullable Floor floorFor(float least, float mostOfQuery) throws IOException {
        if (bound == null || rising < 0) return null;
        Nearness nearness = Nearness.of(scoring.parts().get(rising).function());
        if (nearness != null) return floorOf(nearness, least, mostOfQuery);
        var function = (ScoreFunction.FieldValue) scoring.parts().get(rising).function();
        if (!Double.isNaN(function.missing()) && mayReach(function, function.missing(), least, mostOfQuery))
            return null;
        long below = Long.MIN_VALUE;
        for (long step = Long.MIN_VALUE; step != 0; step >>>= 1) {
            long tried = below + step;
            double value = function.field().decode(tried);
            // The doc values at both ends stand for no number.
            if (Double.isNaN(value) ? tried < 0 : !mayReach(function, value, least, mostOfQuery)) below = tried;
        }
        return new Floor(function.field().name(), below, Long.MAX_VALUE);
    }

    private @Nullable Floor floorOf(Nearness nearness, float least, float mostOfQuery) throws IOException {
        double tooLittle = 0;
        for (int i = 1; i <= HALVINGS; i++) {
            double tried = tooLittle + Math.scalb(1.0, -i);
            if (!mayReach(tried, least, mostOfQuery)) tooLittle = tried;
        }
        return tooLittle == 0 ? null : nearness.above(tooLittle, shard);
    }

    /** Since there is a bound, no document's value or function is negative. */
    private boolean mayReach(ScoreFunction.FieldValue function, double value, float least, float mostOfQuery) {
        return !(value < 0) && mayReach(function.modifier().apply(value * function.factor()), least, mostOfQuery);
    }

    private boolean mayReach(double ofFunction, float least, float mostOfQuery) {
        double[] with = mosts.clone();
        with[rising] = Math.max(Float.MIN_NORMAL, ofFunction);
        ScoreBound lower = ScoreBound.of(scoring, with);
        return lower == null || lower.most(mostOfQuery) >= least;
    }
}
