package io.sluice.query.shape;

import static org.apache.lucene.index.PointValues.Relation.CELL_CROSSES_QUERY;
import static org.apache.lucene.index.PointValues.Relation.CELL_INSIDE_QUERY;
import static org.apache.lucene.index.PointValues.Relation.CELL_OUTSIDE_QUERY;

import io.sluice.query.limit.RequestWork;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.UnaryOperator;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.index.PointValues.Relation;
import org.apache.lucene.util.FixedBitSet;

/** Finds the documents of one segment whose triangles have some relation to a shape. Every walk can be stopped. */
record SegmentShapes(PointValues points, int maxDoc) {
    /** One can take as long as the query's shape has edges. */
    private static final int TRIANGLES_BETWEEN_CHECKS = 64;

    long estimateMeeting(AskedShape shape) {
        return points.estimateDocCount(new Walk(shape, UnaryOperator.identity(), _ -> {}, _ -> false, (_, _) -> {}));
    }

    FixedBitSet meeting(AskedShape shape) throws IOException {
        FixedBitSet found = new FixedBitSet(maxDoc);
        points.intersect(
                new Walk(shape, UnaryOperator.identity(), found::set, doc -> !found.get(doc), (triangle, doc) -> {
                    if (shape.meets(triangle)) found.set(doc);
                }));
        return found;
    }

    FixedBitSet apartFrom(AskedShape shape) throws IOException {
        FixedBitSet found = new FixedBitSet(maxDoc);
        if (points.getDocCount() == maxDoc) found.set(0, maxDoc);
        else points.intersect(new Walk(shape, _ -> CELL_INSIDE_QUERY, found::set, _ -> false, (_, _) -> {}));
        found.andNot(meeting(shape));
        return found;
    }

    FixedBitSet within(AskedShape shape) throws IOException {
        FixedBitSet found = meeting(shape);
        if (found.scanIsEmpty()) return found;
        points.intersect(new Walk(shape, SegmentShapes::inverse, found::clear, found::get, (triangle, doc) -> {
            if (!shape.covers(triangle)) found.clear(doc);
        }));
        return found;
    }

    private static Relation inverse(Relation relation) {
        return switch (relation) {
            case CELL_INSIDE_QUERY -> CELL_OUTSIDE_QUERY;
            case CELL_OUTSIDE_QUERY -> CELL_INSIDE_QUERY;
            case CELL_CROSSES_QUERY -> CELL_CROSSES_QUERY;
        };
    }

    /**
     * The shape is in one piece. So a document that has a point of it, and no border in it, has all of it. A border may be the shape's
     * own too, or lie in another of the document's areas, so the triangles of such a document are laid over the shape.
     */
    FixedBitSet containing(AskedShape shape) throws IOException {
        FixedBitSet found = new FixedBitSet(maxDoc);
        FixedBitSet doubtful = new FixedBitSet(maxDoc);
        FixedBitSet bordered = new FixedBitSet(maxDoc);
        AskedShape anchor = AskedShape.of(List.of(shape.anchor()), false);
        walkNear(anchor, _ -> true, (triangle, doc) -> {
            if (anchor.meets(triangle)) doubtful.set(doc);
            if (triangle.contains(shape.anchor().getLon(), shape.anchor().getLat())) found.set(doc);
        });
        walkNear(shape, doc -> found.get(doc) && !bordered.get(doc), (triangle, doc) -> {
            if (triangle.hasBorderIn(shape.area())) bordered.set(doc);
        });
        found.andNot(bordered);
        doubtful.andNot(found);
        if (doubtful.scanIsEmpty()) return found;
        Map<Integer, List<Patch>> patches = new HashMap<>();
        walkNear(shape, doubtful::get, (triangle, doc) -> {
            if (shape.relate(triangle.west(), triangle.east(), triangle.south(), triangle.north())
                    == CELL_OUTSIDE_QUERY) return;
            RequestWork.claim(Patch.BYTES);
            patches.computeIfAbsent(doc, _ -> new ArrayList<>()).add(triangle.asPatch());
        });
        patches.forEach((doc, own) -> {
            if (shape.isCoveredBy(own)) found.set(doc);
        });
        return found;
    }

    private void walkNear(AskedShape shape, IntPredicate wanted, ObjIntConsumer<Triangle> step) throws IOException {
        points.intersect(
                new Walk(shape, cell -> cell == CELL_OUTSIDE_QUERY ? cell : CELL_CROSSES_QUERY, _ -> {}, wanted, step));
    }

    private static final class Walk implements PointValues.IntersectVisitor {
        private final AskedShape shape;
        private final UnaryOperator<Relation> course;
        private final IntConsumer inWholeCell;
        private final IntPredicate wanted;
        private final ObjIntConsumer<Triangle> step;
        private final Triangle triangle = new Triangle();
        private int steps;

        /** @param course turns a cell's relation to the shape into whether to skip it, take it whole, or read its triangles */
        Walk(
                AskedShape shape,
                UnaryOperator<Relation> course,
                IntConsumer inWholeCell,
                IntPredicate wanted,
                ObjIntConsumer<Triangle> step) {
            this.shape = shape;
            this.course = course;
            this.inWholeCell = inWholeCell;
            this.wanted = wanted;
            this.step = step;
        }

        /** A triangle is indexed by its southern, western, northern and eastern bound. */
        @Override
        public Relation compare(byte[] lowest, byte[] highest) {
            RequestWork.checkIn();
            return course.apply(shape.relate(
                    GeoEncodingUtils.decodeLongitude(lowest, Integer.BYTES),
                    GeoEncodingUtils.decodeLongitude(highest, 3 * Integer.BYTES),
                    GeoEncodingUtils.decodeLatitude(lowest, 0),
                    GeoEncodingUtils.decodeLatitude(highest, 2 * Integer.BYTES)));
        }

        @Override
        public void visit(int doc) {
            inWholeCell.accept(doc);
        }

        @Override
        public void visit(int doc, byte[] packed) {
            if (!wanted.test(doc)) return;
            if (++steps % TRIANGLES_BETWEEN_CHECKS == 0) RequestWork.checkIn();
            step.accept(triangle.read(packed), doc);
        }
    }
}
