package io.sluice.query.limit;

import java.util.List;
import org.apache.lucene.geo.Component2D;
import org.apache.lucene.geo.LatLonGeometry;
import org.apache.lucene.index.PointValues.Relation;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a shape, for Lucene's queries of points. Each question about it checks in, since one may go through all its edges. Lucene
 * asks thousands as it prepares the query, and then one for each point near an edge.
 */
public final class StoppableArea extends LatLonGeometry {
    private final List<LatLonGeometry> parts;

    public StoppableArea(List<LatLonGeometry> parts) {
        this.parts = parts;
    }

    @Override
    protected Component2D toComponent2D() {
        return new Checking(LatLonGeometry.create(parts.toArray(LatLonGeometry[]::new)));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof StoppableArea that && parts.equals(that.parts);
    }

    @Override
    public int hashCode() {
        return parts.hashCode();
    }

    @Override
    public String toString() {
        return parts.toString();
    }

    private record Checking(Component2D area) implements Component2D {
        private Component2D asked() {
            RequestWork.checkIn();
            return area;
        }

        @Override
        public double getMinX() {
            return area.getMinX();
        }

        @Override
        public double getMaxX() {
            return area.getMaxX();
        }

        @Override
        public double getMinY() {
            return area.getMinY();
        }

        @Override
        public double getMaxY() {
            return area.getMaxY();
        }

        @Override
        public boolean contains(double x, double y) {
            return asked().contains(x, y);
        }

        @Override
        public Relation relate(double minX, double maxX, double minY, double maxY) {
            return asked().relate(minX, maxX, minY, maxY);
        }

        @Override
        public boolean intersectsLine(
                double minX, double maxX, double minY, double maxY, double aX, double aY, double bX, double bY) {
            return asked().intersectsLine(minX, maxX, minY, maxY, aX, aY, bX, bY);
        }

        @Override
        public boolean intersectsTriangle(
                double minX,
                double maxX,
                double minY,
                double maxY,
                double aX,
                double aY,
                double bX,
                double bY,
                double cX,
                double cY) {
            return asked().intersectsTriangle(minX, maxX, minY, maxY, aX, aY, bX, bY, cX, cY);
        }

        @Override
        public boolean containsLine(
                double minX, double maxX, double minY, double maxY, double aX, double aY, double bX, double bY) {
            return asked().containsLine(minX, maxX, minY, maxY, aX, aY, bX, bY);
        }

        @Override
        public boolean containsTriangle(
                double minX,
                double maxX,
                double minY,
                double maxY,
                double aX,
                double aY,
                double bX,
                double bY,
                double cX,
                double cY) {
            return asked().containsTriangle(minX, maxX, minY, maxY, aX, aY, bX, bY, cX, cY);
        }

        @Override
        public WithinRelation withinPoint(double x, double y) {
            return asked().withinPoint(x, y);
        }

        @Override
        public WithinRelation withinLine(
                double minX,
                double maxX,
                double minY,
                double maxY,
                double aX,
                double aY,
                boolean ab,
                double bX,
                double bY) {
            return asked().withinLine(minX, maxX, minY, maxY, aX, aY, ab, bX, bY);
        }

        @Override
        public WithinRelation withinTriangle(
                double minX,
                double maxX,
                double minY,
                double maxY,
                double aX,
                double aY,
                boolean ab,
                double bX,
                double bY,
                boolean bc,
                double cX,
                double cY,
                boolean ca) {
            return asked().withinTriangle(minX, maxX, minY, maxY, aX, aY, ab, bX, bY, bc, cX, cY, ca);
        }
    }
}
