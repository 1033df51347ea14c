package io.sluice.query;

import io.sluice.mapping.field.GeoPoint;
import io.sluice.query.limit.RequestWork;
import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.geo.GeoUtils;
import org.apache.lucene.geo.Rectangle;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.index.PointValues.IntersectVisitor;
import org.apache.lucene.index.PointValues.Relation;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.search.ConstantScoreScorer;
import org.apache.lucene.search.ConstantScoreWeight;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.DocIdSetBuilder;
import org.apache.lucene.util.NumericUtils;
import org.apache.lucene.util.SloppyMath;
import org.apache.lucene.util.bkd.BKDConfig;
import org.jspecify.annotations.Nullable;

/**
 * The documents with a place within some metres of a centre, by Lucene's arithmetic. Lucene's own query first lays a grid over the
 * circle, which takes longer than most searches do, and then lists the whole circle however few candidates the other clauses leave.
 */
public final class DistanceQuery extends Query {
    /** Checking a candidate's doc values costs about as much as listing so many places. */
    private static final int PLACES_A_CHECK = 2;

    private final String field;

    /** Null if the field has no doc values. */
    private final @Nullable String valuesField;

    private final GeoPoint centre;
    private final double metres;
    private final double sortKey;
    private final double axisLatitude;

    // The box around the circle, encoded.
    private final int south;
    private final int north;
    private final int west;
    private final int east;
    private final boolean crossesDateLine;

    public DistanceQuery(String field, @Nullable String valuesField, GeoPoint centre, double metres) {
        if (!Double.isFinite(metres)) throw new IllegalArgumentException("radiusMeters: '" + metres + "' is invalid");
        Rectangle box = Rectangle.fromPointDistance(centre.latitude(), centre.longitude(), metres);
        this.field = field;
        this.valuesField = valuesField;
        this.centre = centre;
        this.metres = metres;
        this.sortKey = GeoUtils.distanceQuerySortKey(metres);
        this.axisLatitude = Rectangle.axisLat(centre.latitude(), metres);
        this.south = GeoEncodingUtils.encodeLatitudeCeil(box.minLat);
        this.north = GeoEncodingUtils.encodeLatitude(box.maxLat);
        this.west = GeoEncodingUtils.encodeLongitudeCeil(box.minLon);
        this.east = GeoEncodingUtils.encodeLongitude(box.maxLon);
        this.crossesDateLine = box.crossesDateline();
    }

    private boolean meetsBox(int lowLatitude, int highLatitude, int lowLongitude, int highLongitude) {
        if (highLatitude < south || lowLatitude > north) return false;
        return crossesDateLine
                ? highLongitude >= west || lowLongitude <= east
                : highLongitude >= west && lowLongitude <= east;
    }

    private boolean contains(int latitude, int longitude) {
        return meetsBox(latitude, latitude, longitude, longitude)
                && SloppyMath.haversinSortKey(
                                GeoEncodingUtils.decodeLatitude(latitude),
                                GeoEncodingUtils.decodeLongitude(longitude),
                                centre.latitude(),
                                centre.longitude())
                        <= sortKey;
    }

    @Override
    public Weight createWeight(IndexSearcher searcher, ScoreMode mode, float boost) {
        return new ConstantScoreWeight(this, boost) {
            @Override
            public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext segment) throws IOException {
                PointValues points = segment.reader().getPointValues(field);
                return points == null ? null : new InSegment(segment.reader(), points, score(), mode);
            }

            @Override
            public boolean isCacheable(LeafReaderContext segment) {
                return true;
            }
        };
    }

    private final class InSegment extends ScorerSupplier {
        private final LeafReader segment;
        private final PointValues points;
        private final float score;
        private final ScoreMode mode;
        private long cost = -1;

        InSegment(LeafReader segment, PointValues points, float score, ScoreMode mode) {
            this.segment = segment;
            this.points = points;
            this.score = score;
            this.mode = mode;
        }

        @Override
        public long cost() {
            if (cost < 0) cost = points.estimateDocCount(new Places(null));
            return cost;
        }

        @Override
        public Scorer get(long leadCost) throws IOException {
            // A single leaf of the points is no quicker to list than so many candidates are to check.
            boolean few = leadCost <= BKDConfig.DEFAULT_MAX_POINTS_IN_LEAF_NODE || leadCost < cost() / PLACES_A_CHECK;
            SortedNumericDocValues values =
                    few && valuesField != null ? DocValues.getSortedNumeric(segment, valuesField) : null;
            // Documents of release 0.1.0 have points and no doc values.
            if (values != null && values.cost() == points.getDocCount())
                return new ConstantScoreScorer(score, mode, checking(values));
            DocIdSetBuilder found = new DocIdSetBuilder(segment.maxDoc(), points);
            points.intersect(new Places(found));
            return new ConstantScoreScorer(score, mode, found.build().iterator());
        }

        private TwoPhaseIterator checking(SortedNumericDocValues values) {
            return new TwoPhaseIterator(values) {
                @Override
                public boolean matches() throws IOException {
                    for (int left = values.docValueCount(); left > 0; left--) {
                        long place = values.nextValue();
                        if (contains((int) (place >> Integer.SIZE), (int) place)) return true;
                    }
                    return false;
                }

                @Override
                public float matchCost() {
                    return 100;
                }
            };
        }
    }

    private final class Places implements IntersectVisitor {
        /** Null for an estimate, which goes by the box alone. */
        private final @Nullable DocIdSetBuilder found;

        private DocIdSetBuilder.@Nullable BulkAdder adder;

        Places(@Nullable DocIdSetBuilder found) {
            this.found = found;
        }

        @Override
        public void grow(int count) {
            adder = Objects.requireNonNull(found).grow(count);
        }

        @Override
        public void visit(int doc) {
            Objects.requireNonNull(adder).add(doc);
        }

        @Override
        public void visit(int doc, byte[] place) {
            if (contains(latitudeOf(place), longitudeOf(place))) visit(doc);
        }

        @Override
        public void visit(DocIdSetIterator docs, byte[] place) throws IOException {
            if (contains(latitudeOf(place), longitudeOf(place)))
                Objects.requireNonNull(adder).add(docs);
        }

        @Override
        public Relation compare(byte[] low, byte[] high) {
            if (!meetsBox(latitudeOf(low), latitudeOf(high), longitudeOf(low), longitudeOf(high)))
                return Relation.CELL_OUTSIDE_QUERY;
            if (found == null)
                return isInBox(low) && isInBox(high) ? Relation.CELL_INSIDE_QUERY : Relation.CELL_CROSSES_QUERY;
            RequestWork.checkIn();
            return GeoUtils.relate(
                    GeoEncodingUtils.decodeLatitude(latitudeOf(low)),
                    GeoEncodingUtils.decodeLatitude(latitudeOf(high)),
                    GeoEncodingUtils.decodeLongitude(longitudeOf(low)),
                    GeoEncodingUtils.decodeLongitude(longitudeOf(high)),
                    centre.latitude(),
                    centre.longitude(),
                    sortKey,
                    axisLatitude);
        }

        private boolean isInBox(byte[] place) {
            return meetsBox(latitudeOf(place), latitudeOf(place), longitudeOf(place), longitudeOf(place));
        }

        private static int latitudeOf(byte[] place) {
            return NumericUtils.sortableBytesToInt(place, 0);
        }

        private static int longitudeOf(byte[] place) {
            return NumericUtils.sortableBytesToInt(place, Integer.BYTES);
        }
    }

    @Override
    public void visit(QueryVisitor visitor) {
        if (visitor.acceptField(field)) visitor.visitLeaf(this);
    }

    @Override
    public String toString(String defaultField) {
        return field + ":" + centre.latitude() + "," + centre.longitude() + " +/- " + metres + " meters";
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof DistanceQuery that
                && field.equals(that.field)
                && centre.equals(that.centre)
                && metres == that.metres;
    }

    @Override
    public int hashCode() {
        return Objects.hash(classHash(), field, centre, metres);
    }
}
