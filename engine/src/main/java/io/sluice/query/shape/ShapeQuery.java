package io.sluice.query.shape;

import io.sluice.mapping.field.GeoShape;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.document.ShapeField.QueryRelation;
import org.apache.lucene.geo.LatLonGeometry;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.search.ConstantScoreScorer;
import org.apache.lucene.search.ConstantScoreWeight;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The documents whose shapes, all taken together, have a relation to the query's. A border belongs to its shape. Lucene's own query
 * cannot be stopped, and errs where borders coincide or areas overlap (journal/relating-shapes.md).
 */
public final class ShapeQuery extends Query {
    private final String field;
    private final QueryRelation relation;
    private final List<LatLonGeometry> parts;

    /** One for each part if a document must contain them, and otherwise one for all. */
    private final List<AskedShape> shapes;

    /** There is at least one part. */
    public ShapeQuery(String field, QueryRelation relation, List<LatLonGeometry> parts) {
        this.field = field;
        this.relation = relation;
        this.parts = parts.stream().flatMap(GeoShape::splitAtTheDateLine).toList();
        this.shapes = relation == QueryRelation.CONTAINS
                ? this.parts.stream()
                        .map(part -> AskedShape.of(List.of(part), true))
                        .toList()
                : List.of(AskedShape.of(this.parts, relation == QueryRelation.WITHIN));
    }

    @Override
    public Weight createWeight(IndexSearcher searcher, ScoreMode mode, float boost) {
        return new ConstantScoreWeight(this, boost) {
            @Override
            public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext segment) throws IOException {
                PointValues points = segment.reader().getPointValues(field);
                return points == null
                        ? null
                        : new InSegment(
                                new SegmentShapes(points, segment.reader().maxDoc()), score(), mode);
            }

            @Override
            public boolean isCacheable(LeafReaderContext segment) {
                return true;
            }
        };
    }

    private final class InSegment extends ScorerSupplier {
        private final SegmentShapes segment;
        private final float score;
        private final ScoreMode mode;
        private long cost = -1;

        InSegment(SegmentShapes segment, float score, ScoreMode mode) {
            this.segment = segment;
            this.score = score;
            this.mode = mode;
        }

        @Override
        public long cost() {
            if (cost < 0)
                cost = relation == QueryRelation.DISJOINT
                        ? segment.points().getDocCount()
                        : segment.estimateMeeting(shapes.getFirst());
            return cost;
        }

        @Override
        public Scorer get(long leadCost) throws IOException {
            FixedBitSet found = matches(shapes.getFirst());
            for (int i = 1; i < shapes.size() && !found.scanIsEmpty(); i++) found.and(matches(shapes.get(i)));
            return new ConstantScoreScorer(score, mode, new BitSetIterator(found, found.cardinality()));
        }

        private FixedBitSet matches(AskedShape shape) throws IOException {
            return switch (relation) {
                case INTERSECTS -> segment.meeting(shape);
                case DISJOINT -> segment.apartFrom(shape);
                case WITHIN -> segment.within(shape);
                case CONTAINS -> segment.containing(shape);
            };
        }
    }

    @Override
    public void visit(QueryVisitor visitor) {
        if (visitor.acceptField(field)) visitor.visitLeaf(this);
    }

    @Override
    public String toString(String defaultField) {
        return field + ":" + relation + " " + parts;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ShapeQuery that
                && field.equals(that.field)
                && relation == that.relation
                && parts.equals(that.parts);
    }

    @Override
    public int hashCode() {
        return Objects.hash(classHash(), field, relation, parts);
    }
}
