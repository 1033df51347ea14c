package io.sluice.mapping.field;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.apache.lucene.geo.LatLonGeometry;
import org.apache.lucene.geo.Line;
import org.apache.lucene.geo.Point;
import org.apache.lucene.geo.Polygon;
import org.apache.lucene.geo.Rectangle;
import org.apache.lucene.geo.SimpleWKTShapeParser;
import org.jspecify.annotations.Nullable;

/** A shape on Earth, as its points, lines, polygons and boxes. Whatever is not one is an {@link IllegalArgumentException}. */
public final class GeoShape {
    /** Cutting a polygon into triangles takes up to the square of this. */
    private static final int MAX_POINTS = 10_000;

    private static final int MAX_COLLECTIONS = 100;
    private static final Pattern COLLECTION = Pattern.compile("(?i)collection");

    private final List<LatLonGeometry> parts = new ArrayList<>();
    private int points;

    private GeoShape() {}

    /** From GeoJSON, or from well-known text. A height is ignored. */
    public static GeoShape parse(JsonNode value) {
        GeoShape shape = new GeoShape();
        if (value.isTextual()) shape.addWellKnown(value.asText());
        else shape.addJson(value);
        return shape;
    }

    public List<LatLonGeometry> parts() {
        return parts;
    }

    int points() {
        return points;
    }

    private void addWellKnown(String text) {
        // Lucene's parser recurses for each.
        if (COLLECTION.matcher(text).results().count() > MAX_COLLECTIONS)
            throw new IllegalArgumentException("a shape may have " + MAX_COLLECTIONS + " collections");
        if (text.chars().filter(character -> character == ',').count() > MAX_POINTS) throw tooLarge();
        try {
            add(SimpleWKTShapeParser.parse(text));
        } catch (IOException | ParseException | NullPointerException | IndexOutOfBoundsException e) {
            throw new IllegalArgumentException("the text is not a shape: " + e.getMessage(), e);
        }
    }

    private void addJson(JsonNode shape) {
        String type = shape.path("type").asText().toLowerCase(Locale.ROOT);
        boolean isCollection = type.equals("geometrycollection");
        JsonNode content = shape.path(isCollection ? "geometries" : "coordinates");
        if (!content.isArray())
            throw new IllegalArgumentException(
                    "a shape needs a [type], and a list of its [coordinates] or [geometries]");
        if (shape.has("orientation")
                && !isUsualOrientation(shape.get("orientation").asText()))
            throw new IllegalArgumentException("[orientation] is supported only as [right]");
        switch (type) {
            case "point" -> add(point(content));
            case "multipoint" -> content.forEach(each -> add(point(each)));
            case "linestring" -> add(line(content));
            case "multilinestring" -> content.forEach(each -> add(line(each)));
            case "polygon" -> add(polygon(content));
            case "multipolygon" -> content.forEach(each -> add(polygon(each)));
            case "envelope" -> add(envelope(content));
            case "geometrycollection" -> content.forEach(this::addJson);
            default -> throw new IllegalArgumentException("the shape type [" + type + "] is not supported");
        }
    }

    static boolean isUsualOrientation(String name) {
        return List.of("right", "ccw", "counterclockwise").contains(name.toLowerCase(Locale.ROOT));
    }

    /** It takes what Lucene's parser gives: null for an empty shape, a pair for a point, and arrays for several. */
    private void add(@Nullable Object part) {
        switch (part) {
            case null -> {}
            case double[] place -> add(new Point(place[1], place[0]));
            case Object[] several -> Arrays.stream(several).forEach(this::add);
            default -> {
                parts.add((LatLonGeometry) part);
                points += switch (part) {
                    case Polygon polygon -> pointsIn(requireThisSideOfTheDateLine(polygon));
                    case Line line -> line.numPoints();
                    default -> 1;
                };
                if (points > MAX_POINTS) throw tooLarge();
            }
        }
    }

    private static int pointsIn(Polygon polygon) {
        return polygon.numPoints()
                + Arrays.stream(polygon.getHoles()).mapToInt(Polygon::numPoints).sum();
    }

    /** OpenSearch reads such a ring as going the short way round the Earth. */
    private static Polygon requireThisSideOfTheDateLine(Polygon polygon) {
        double width = polygon.maxLon - polygon.minLon;
        if (width <= 180 || width == 360) return polygon;
        double area = 0;
        for (int i = 1; i < polygon.numPoints(); i++)
            area += polygon.getPolyLon(i - 1) * polygon.getPolyLat(i)
                    - polygon.getPolyLon(i) * polygon.getPolyLat(i - 1);
        if (area >= 0) return polygon;
        throw new IllegalArgumentException(
                "a polygon cannot cross the date line. Split it there, or list its points counterclockwise if it is meant to be so wide");
    }

    private static IllegalArgumentException tooLarge() {
        return new IllegalArgumentException("a shape may have " + MAX_POINTS + " points");
    }

    private static Point point(JsonNode pair) {
        if (!pair.isArray())
            throw new IllegalArgumentException("a shape's point must be a list of its longitude and latitude");
        GeoPoint place = GeoPoint.parse(pair);
        return new Point(place.latitude(), place.longitude());
    }

    private static Line line(JsonNode pairs) {
        List<Point> all = pairs.valueStream().map(GeoShape::point).toList();
        return new Line(
                all.stream().mapToDouble(Point::getLat).toArray(),
                all.stream().mapToDouble(Point::getLon).toArray());
    }

    /** The rings after the first are holes. */
    private static Polygon polygon(JsonNode rings) {
        Polygon[] holes = rings.valueStream()
                .skip(1)
                .map(GeoShape::line)
                .map(hole -> new Polygon(hole.getLats(), hole.getLons()))
                .toArray(Polygon[]::new);
        Line shell = line(rings.path(0));
        return new Polygon(shell.getLats(), shell.getLons(), holes);
    }

    /** One whose left side is east of its right side crosses the date line. */
    private static Rectangle envelope(JsonNode corners) {
        Line diagonal = line(corners);
        if (diagonal.numPoints() != 2 || diagonal.getLat(0) < diagonal.getLat(1))
            throw new IllegalArgumentException("an envelope needs its top left corner, and then its bottom right");
        return new Rectangle(diagonal.getLat(1), diagonal.getLat(0), diagonal.getLon(0), diagonal.getLon(1));
    }
}
