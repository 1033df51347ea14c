package io.sluice.query.shape;

import java.util.Arrays;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.geo.LatLonGeometry;
import org.apache.lucene.geo.Line;
import org.apache.lucene.geo.Point;
import org.apache.lucene.geo.Polygon;
import org.apache.lucene.geo.Rectangle;

/** Rounds a query's coordinates as the index has rounded the documents', so that equal ones stay equal. */
public final class Grid {
    /** In degrees. It is a little more than rounding to the index's grid can move a point. */
    public static final double TOLERANCE = 1.5e-7;

    private Grid() {}

    public static LatLonGeometry rounded(LatLonGeometry part) {
        return switch (part) {
            case Point point -> new Point(latitude(point.getLat()), longitude(point.getLon()));
            case Line line -> new Line(latitudes(line.getLats()), longitudes(line.getLons()));
            case Rectangle box -> rounded(box);
            case Polygon polygon -> rounded(polygon);
            default -> part;
        };
    }

    public static Rectangle rounded(Rectangle box) {
        return new Rectangle(latitude(box.minLat), latitude(box.maxLat), longitude(box.minLon), longitude(box.maxLon));
    }

    public static Polygon rounded(Polygon polygon) {
        return new Polygon(
                latitudes(polygon.getPolyLats()),
                longitudes(polygon.getPolyLons()),
                Arrays.stream(polygon.getHoles()).map(Grid::rounded).toArray(Polygon[]::new));
    }

    static double latitude(double degrees) {
        return GeoEncodingUtils.decodeLatitude(GeoEncodingUtils.encodeLatitude(degrees));
    }

    static double longitude(double degrees) {
        return GeoEncodingUtils.decodeLongitude(GeoEncodingUtils.encodeLongitude(degrees));
    }

    private static double[] latitudes(double[] degrees) {
        return Arrays.stream(degrees).map(Grid::latitude).toArray();
    }

    private static double[] longitudes(double[] degrees) {
        return Arrays.stream(degrees).map(Grid::longitude).toArray();
    }
}
