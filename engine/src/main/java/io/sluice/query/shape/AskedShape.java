package io.sluice.query.shape;

import static io.sluice.query.shape.Grid.TOLERANCE;

import io.sluice.mapping.field.Triangulation;
import io.sluice.query.limit.RequestWork;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.geo.Circle;
import org.apache.lucene.geo.Component2D;
import org.apache.lucene.geo.GeoUtils;
import org.apache.lucene.geo.LatLonGeometry;
import org.apache.lucene.geo.Line;
import org.apache.lucene.geo.Point;
import org.apache.lucene.geo.Polygon;
import org.apache.lucene.geo.Rectangle;
import org.apache.lucene.geo.Tessellator;
import org.apache.lucene.index.PointValues.Relation;

/**
 * A query's shape, or a part of it.
 *
 * @param area says quickly what is clearly inside or outside
 * @param patches decide what is near its border. There are none if that is not needed, or for a circle over a pole or the date line
 * @param anchor some point of it
 */
record AskedShape(Component2D area, List<Patch> patches, Point anchor, boolean isCircle) {
    /** The polygon around a circle is then wider by a ten-thousandth at most. */
    private static final int SIDES_OF_A_CIRCLE = 256;

    /**
     * Lucene takes two sides on one straight line for crossing, however far apart they are. So a triangle is always moved before it is
     * tested, by the tolerance and this, in a direction that no side of round numbers has.
     */
    private static final double ASKEW = TOLERANCE * 0.971_234_567;

    /** No box among the parts crosses the date line. */
    static AskedShape of(List<LatLonGeometry> parts, boolean needsPatches) {
        List<Patch> patches = new ArrayList<>();
        if (needsPatches) parts.forEach(part -> addPatches(part, patches));
        return new AskedShape(
                LatLonGeometry.create(parts.stream()
                        .map(part -> part instanceof Point point ? around(point) : Grid.rounded(part))
                        .toArray(LatLonGeometry[]::new)),
                patches,
                (Point) Grid.rounded(anchorOf(parts.getFirst())),
                parts.getFirst() instanceof Circle);
    }

    private static Rectangle around(Point point) {
        return new Rectangle(
                Math.max(-90, point.getLat() - TOLERANCE),
                Math.min(90, point.getLat() + TOLERANCE),
                Math.max(-180, point.getLon() - TOLERANCE),
                Math.min(180, point.getLon() + TOLERANCE));
    }

    private static Point anchorOf(LatLonGeometry part) {
        return switch (part) {
            case Line line -> new Point(line.getLat(0), line.getLon(0));
            case Rectangle box -> new Point(box.minLat, box.minLon);
            case Polygon polygon -> new Point(polygon.getPolyLat(0), polygon.getPolyLon(0));
            case Circle circle -> new Point(circle.getLat(), circle.getLon());
            default -> (Point) part;
        };
    }

    private static void addPatches(LatLonGeometry part, List<Patch> into) {
        switch (part) {
            case Line line -> {
                for (int i = 1; i < line.numPoints(); i++)
                    into.add(new Patch(line.getLon(i - 1), line.getLat(i - 1), line.getLon(i), line.getLat(i)));
            }
            case Rectangle box ->
                into.add(new Patch(
                        box.minLon,
                        box.minLat,
                        box.maxLon,
                        box.minLat,
                        box.maxLon,
                        box.maxLat,
                        box.minLon,
                        box.maxLat));
            case Polygon polygon -> {
                for (Tessellator.Triangle each : Triangulation.of(polygon, RequestWork::checkIn))
                    into.add(new Patch(
                            each.getX(0), each.getY(0), each.getX(1), each.getY(1), each.getX(2), each.getY(2)));
            }
            case Circle circle -> addPatches(circle, into);
            default -> into.add(new Patch(((Point) part).getLon(), ((Point) part).getLat()));
        }
    }

    private static void addPatches(Circle circle, List<Patch> into) {
        Rectangle box = Rectangle.fromPointDistance(circle.getLat(), circle.getLon(), circle.getRadius());
        if (box.crossesDateline() || box.maxLon - box.minLon >= 360) return;
        double arc = circle.getRadius() / GeoUtils.EARTH_MEAN_RADIUS_METERS / Math.cos(Math.PI / SIDES_OF_A_CIRCLE);
        double[] last = pointOn(circle, arc, 0);
        for (int side = 1; side <= SIDES_OF_A_CIRCLE; side++) {
            double[] next = pointOn(circle, arc, 2 * Math.PI * side / SIDES_OF_A_CIRCLE);
            into.add(new Patch(circle.getLon(), circle.getLat(), last[0], last[1], next[0], next[1]));
            last = next;
        }
    }

    /** The longitude and latitude that one reaches from the centre, along an arc of a great circle. */
    private static double[] pointOn(Circle circle, double arc, double bearing) {
        double start = Math.toRadians(circle.getLat());
        double end = Math.asin(Math.sin(start) * Math.cos(arc) + Math.cos(start) * Math.sin(arc) * Math.cos(bearing));
        double eastward = Math.atan2(
                Math.sin(bearing) * Math.sin(arc) * Math.cos(start), Math.cos(arc) - Math.sin(start) * Math.sin(end));
        return new double[] {circle.getLon() + Math.toDegrees(eastward), Math.toDegrees(end)};
    }

    /** How a box relates to it, once the box is widened by the tolerance. */
    Relation relate(double west, double east, double south, double north) {
        return area.relate(west - TOLERANCE, east + TOLERANCE, south - TOLERANCE, north + TOLERANCE);
    }

    boolean meets(Triangle triangle) {
        if (!triangle.hasArea() && !triangle.isLine()) return isNear(triangle.ax, triangle.ay);
        if (triangle.meets(area, TOLERANCE / 16, ASKEW / 16)) return true;
        // That, or rounding, may have moved a corner off the side that it touched.
        if (isCircle
                || relate(triangle.west(), triangle.east(), triangle.south(), triangle.north())
                        == Relation.CELL_OUTSIDE_QUERY) return false;
        if (isNear(triangle.ax, triangle.ay) || isNear(triangle.bx, triangle.by) || isNear(triangle.cx, triangle.cy))
            return true;
        if (triangle.isLine()) return triangle.meetsAsARibbon(area);
        return triangle.meets(area, TOLERANCE, ASKEW)
                || triangle.meets(area, TOLERANCE, -ASKEW)
                || triangle.meets(area, -TOLERANCE, ASKEW)
                || triangle.meets(area, -TOLERANCE, -ASKEW);
    }

    /** Lucene's own test takes a triangle that fills a notch for inside, and one that lies across two parts for outside. */
    boolean covers(Triangle triangle) {
        if (!isNear(triangle.ax, triangle.ay) || !isNear(triangle.bx, triangle.by) || !isNear(triangle.cx, triangle.cy))
            return false;
        if (!triangle.hasArea() && !triangle.isLine()) return true;
        if (isCircle)
            return area.containsTriangle(triangle.ax, triangle.ay, triangle.bx, triangle.by, triangle.cx, triangle.cy);
        return relate(triangle.west(), triangle.east(), triangle.south(), triangle.north())
                        == Relation.CELL_INSIDE_QUERY
                || triangle.asPatch().isCoveredBy(patches);
    }

    private boolean isNear(double x, double y) {
        return isCircle ? area.contains(x, y) : relate(x, x, y, y) != Relation.CELL_OUTSIDE_QUERY;
    }

    boolean isCoveredBy(List<Patch> others) {
        for (Patch patch : patches) {
            RequestWork.checkIn();
            if (!patch.isCoveredBy(others)) return false;
        }
        return !patches.isEmpty();
    }
}
