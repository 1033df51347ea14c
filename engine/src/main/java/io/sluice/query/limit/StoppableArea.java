package io.sluice.query.limit;

import java.util.List;
import org.apache.lucene.geo.Component2D;
import org.apache.lucene.geo.LatLonGeometry;
import org.apache.lucene.index.PointValues.Relation;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a shape, for Lucene's queries of points. Each question about it checks in, since one may go through all its edges. Lucene
 * asks thousands as it prepares the query, and then one for each point near an edge. Rounding moves a point off a slanted
 * border, so what is within a tolerance of the shape counts as in it.
 */
public final class StoppableArea extends LatLonGeometry {
    private final List<LatLonGeometry> parts;
    private final double tolerance;

    /** @param tolerance in degrees */
    public StoppableArea(List<LatLonGeometry> parts, double tolerance) {
        this.tolerance = tolerance;
        this.parts = parts;
    }

    @Override
    protected Component2D toComponent2D() {
        return new Checking(LatLonGeometry.create(parts.toArray(LatLonGeometry[]::new)), tolerance);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof StoppableArea that && parts.equals(that.parts) && tolerance == that.tolerance;
    }

    @Override
    public int hashCode() {
        return parts.hashCode();
    }

    @Override
    public String toString() {
        return parts.toString();
    }

    private record Checking(Component2D area, double tolerance) implements Component2D {
        private Component2D asked() {
            RequestWork.checkIn();
            return area;
        }

        @Override
        public double getMinX() {
            return Math.max(-180, area.getMinX() - tolerance);
        }

        @Override
        public double getMaxX() {
            return Math.min(180, area.getMaxX() + tolerance);
        }

        @Override
        public double getMinY() {
            return Math.max(-90, area.getMinY() - tolerance);
        }

        @Override
        public double getMaxY() {
            return Math.min(90, area.getMaxY() + tolerance);
        }

        @Override
        public boolean contains(double x, double y) {
            return asked().contains(x, y) || relate(x, x, y, y) != Relation.CELL_OUTSIDE_QUERY;
        }

        @Override
        public Relation relate(double minX, double maxX, double minY, double maxY) {
            return asked().relate(minX - tolerance, maxX + tolerance, minY - tolerance, maxY + tolerance);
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
