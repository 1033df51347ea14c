package io.sluice.mapping.field;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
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

    private static final Pattern BOX = Pattern.compile("(?i)(BBOX\\s*+\\([^,()]++,[^,()]++,)([^,()]++),([^,()]++)\\)");
    private static final String PAST_THE_DATE_LINE = "invalid longitude -?[123]\\d\\d\\.\\d+;.*";

    private final List<LatLonGeometry> parts = new ArrayList<>();
    private int points;

    /** The orientation of the part that is being read. */
    private boolean clockwise;

    private boolean namesClockwise;
    private final boolean asDrawn;

    private GeoShape(boolean asDrawn) {
        this.asDrawn = asDrawn;
    }

    /** From GeoJSON, or from well-known text. A height is ignored. */
    public static GeoShape parse(JsonNode value) {
        return parse(value, false);
    }

    /** @param asDrawn whether to take any polygon that reaches from -180 to 180, as release 0.6.0 did */
    static GeoShape parse(JsonNode value, boolean asDrawn) {
        GeoShape shape = new GeoShape(asDrawn);
        try {
            if (value.isTextual()) shape.addWellKnown(value.asText());
            else shape.addJson(value, false);
        } catch (IllegalArgumentException e) {
            // Lucene checks the range as it builds each part. Maps that are centred on the Pacific count on past 180.
            if (String.valueOf(e.getMessage()).matches(PAST_THE_DATE_LINE))
                throw new UnsupportedValueException(String.valueOf(e.getMessage()));
            throw e;
        }
        return shape;
    }

    public List<LatLonGeometry> parts() {
        return parts;
    }

    boolean namesClockwise() {
        return namesClockwise;
    }

    public int points() {
        return points;
    }

    private void addWellKnown(String text) {
        // Lucene's parser recurses for each.
        if (COLLECTION.matcher(text).results().count() > MAX_COLLECTIONS)
            throw new UnsupportedValueException("a shape may have " + MAX_COLLECTIONS + " collections");
        if (text.chars().filter(character -> character == ',').count() > MAX_POINTS) throw tooLarge();
        try {
            add(SimpleWKTShapeParser.parse(BOX.matcher(text).replaceAll(GeoShape::withNorthFirst)));
        } catch (IOException | ParseException | NullPointerException | IndexOutOfBoundsException e) {
            throw new IllegalArgumentException("the text is not a shape: " + e.getMessage(), e);
        }
    }

    /** Lucene's parser does not check the order, and a box that is upside down would have nothing in it. */
    private static String withNorthFirst(MatchResult box) {
        return Double.parseDouble(box.group(2)) < Double.parseDouble(box.group(3)) ? "$1$3,$2)" : "$0";
    }

    private void addJson(JsonNode shape, boolean inClockwise) {
        String type = shape.path("type").asText().toLowerCase(Locale.ROOT);
        boolean isCollection = type.equals("geometrycollection");
        JsonNode content = shape.path(isCollection ? "geometries" : "coordinates");
        if (!content.isArray())
            throw new IllegalArgumentException(
                    "a shape needs a [type], and a list of its [coordinates] or [geometries]");
        boolean isClockwise =
                shape.has("orientation") ? isClockwise(shape.get("orientation").asText()) : inClockwise;
        clockwise = isClockwise;
        namesClockwise |= isClockwise;
        switch (type) {
            case "point" -> add(point(content));
            case "multipoint" -> content.forEach(each -> add(point(each)));
            case "linestring" -> add(line(content));
            case "multilinestring" -> content.forEach(each -> add(line(each)));
            case "polygon" -> add(polygon(content));
            case "multipolygon" -> content.forEach(each -> add(polygon(each)));
            case "envelope" -> add(envelope(content));
            case "geometrycollection" -> content.forEach(each -> addJson(each, isClockwise));
            default -> throw new IllegalArgumentException("the shape type [" + type + "] is not supported");
        }
    }

    static boolean isUsualOrientation(String name) {
        return List.of("right", "ccw", "counterclockwise").contains(name.toLowerCase(Locale.ROOT));
    }

    private static boolean isClockwise(String orientation) {
        if (List.of("left", "cw", "clockwise").contains(orientation.toLowerCase(Locale.ROOT))) return true;
        if (isUsualOrientation(orientation)) return false;
        throw new IllegalArgumentException("[orientation] must be [right] or [left]");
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

    static int pointsIn(Polygon polygon) {
        return polygon.numPoints()
                + Arrays.stream(polygon.getHoles()).mapToInt(Polygon::numPoints).sum();
    }

    /** OpenSearch reads a wide ring that runs against its orientation as going the short way round the Earth. */
    private Polygon requireThisSideOfTheDateLine(Polygon polygon) {
        double width = polygon.maxLon - polygon.minLon;
        if (width <= 180 || (asDrawn && width == 360)) return polygon;
        double area = 0;
        double shortWayArea = 0;
        int turns = 0;
        int passages = 0;
        for (int i = 1; i < polygon.numPoints(); i++) {
            double eastward = polygon.getPolyLon(i) - polygon.getPolyLon(i - 1);
            double height = polygon.getPolyLat(i) + polygon.getPolyLat(i - 1) - 2 * polygon.minLat;
            int turn = Math.abs(eastward) > 180 ? (int) Math.signum(eastward) : 0;
            area -= eastward * height;
            shortWayArea -= (eastward - 360 * turn) * height;
            turns += turn;
            if (Math.abs(eastward) == 360 && isOffTheLine(polygon, i - 2) && isOffTheLine(polygon, i + 1)) passages++;
        }
        boolean isBackward = clockwise ? area > 0 : area < 0;
        // A belt round the Earth has no area the short way, and a ring round a pole does not close.
        boolean crosses = width < 360
                ? isBackward
                : turns == 0 && shortWayArea != area && shortWayArea != 0 && (isBackward || passages > 1);
        if (!crosses) return polygon;
        throw new UnsupportedValueException("a polygon cannot cross the date line. Split it there, or list its points "
                + (clockwise ? "clockwise" : "counterclockwise") + " if it is meant to be so wide");
    }

    /** A side from -180 to 180 between two such points passes through the date line. Otherwise it spans the map. */
    private static boolean isOffTheLine(Polygon polygon, int point) {
        return Math.abs(polygon.getPolyLon(Math.floorMod(point, polygon.numPoints() - 1))) != 180;
    }

    /** A box that crosses it is two, and any other part itself. */
    public static Stream<LatLonGeometry> splitAtTheDateLine(LatLonGeometry part) {
        return part instanceof Rectangle box && box.crossesDateline()
                ? Stream.of(
                        new Rectangle(box.minLat, box.maxLat, box.minLon, 180),
                        new Rectangle(box.minLat, box.maxLat, -180, box.maxLon))
                : Stream.of(part);
    }

    private static IllegalArgumentException tooLarge() {
        return new UnsupportedValueException("a shape may have " + MAX_POINTS + " points");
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
