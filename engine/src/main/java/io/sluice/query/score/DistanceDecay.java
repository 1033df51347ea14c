package io.sluice.query.score;

import io.sluice.error.SluiceException;
import io.sluice.mapping.field.GeoPoint;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedGeoPoint;
import io.sluice.query.score.ScoreFunction.Curve;
import io.sluice.query.script.DocInput;
import io.sluice.script.batch.Expression;
import java.io.IOException;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.geo.GeoUtils;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/** A {@link ScoreFunction.Decay} by the metres from an origin to a document's nearest place. */
public record DistanceDecay(
        MappedGeoPoint field, Curve curve, GeoPoint origin, double offset, double scale, double decay)
        implements ScoreFunction {
    private static final int WIDEST_CIRCLE_DEGREES = 45;

    @Override
    public List<String> namedFields() {
        return List.of(field.name());
    }

    @Override
    public double most(IndexReader shard) {
        return 1;
    }

    @Override
    public Values open(LeafReader segment, IOFunction<String, Numbers> fields) throws IOException {
        Numbers places = Numbers.inFile(segment, field.sortField());
        PostingsEnum placed = segment.postings(new Term(MappedField.FIELD_NAMES, field.name()), PostingsEnum.NONE);
        DoubleUnaryOperator fall = curve.fallingTo(decay);
        return (doc, _) -> {
            int count = places.moveTo(doc);
            if (count == 0) {
                if (placed == null || (placed.docID() < doc ? placed.advance(doc) : placed.docID()) != doc)
                    return curve.withoutValue();
                throw SluiceException.illegalArgument(
                        "a decay cannot read " + field + " of a document that release 0.1.0 indexed. Index it again");
            }
            double nearest = Double.POSITIVE_INFINITY;
            for (int i = count; i > 0; i--) nearest = Math.min(nearest, metresTo(places.next()));
            return fall.applyAsDouble(Math.max(0, nearest - offset) / scale);
        };
    }

    @Override
    public @Nullable Expression inBatches() {
        Expression metres = new DocInput.Metres(field, origin.latitude(), origin.longitude()).expression();
        return field.isSortable() ? curve.inBatches(field, metres, offset, scale, decay) : null;
    }

    /** A doc value begins with its latitude, so a band around the Earth is one range. Null if a place has no doc value, and must fail the search. */
    FunctionLimits.@Nullable Floor latitudesWithin(double metres, IndexReader shard) throws IOException {
        for (LeafReaderContext segment : shard.leaves()) {
            PointValues points = segment.reader().getPointValues(field.name());
            if (points != null
                    && DocValues.getSortedNumeric(segment.reader(), field.sortField())
                                    .cost()
                            != points.getDocCount()) return null;
        }
        double degrees = Math.toDegrees(metres / GeoUtils.EARTH_MEAN_RADIUS_METERS);
        long south = GeoEncodingUtils.encodeLatitude(Math.max(-90, origin.latitude() - degrees));
        long north = GeoEncodingUtils.encodeLatitude(Math.min(90, origin.latitude() + degrees));
        // A wider one rules out too little to repay listing it.
        var circle = degrees < WIDEST_CIRCLE_DEGREES ? new FunctionLimits.Circle(field, origin, metres) : null;
        return new FunctionLimits.Floor(
                field.sortField(), south << Integer.SIZE, north << Integer.SIZE | 0xFFFF_FFFFL, circle);
    }

    private double metresTo(long place) {
        return MappedGeoPoint.metres(origin.latitude(), origin.longitude(), place);
    }
}
