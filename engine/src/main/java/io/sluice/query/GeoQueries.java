package io.sluice.query;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.field.DistanceUnit;
import io.sluice.mapping.field.GeoPoint;
import io.sluice.mapping.field.GeoShape;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedGeoPoint;
import io.sluice.mapping.field.MappedGeoShape;
import io.sluice.query.limit.QueryScope;
import io.sluice.query.limit.RequestWork;
import io.sluice.query.limit.StoppableArea;
import io.sluice.query.shape.Grid;
import io.sluice.query.shape.ShapeQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.document.LatLonPoint;
import org.apache.lucene.document.ShapeField.QueryRelation;
import org.apache.lucene.geo.Circle;
import org.apache.lucene.geo.LatLonGeometry;
import org.apache.lucene.geo.Line;
import org.apache.lucene.geo.Polygon;
import org.apache.lucene.geo.Rectangle;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** The queries that find places and shapes. */
record GeoQueries(QueryScope scope) {
    private static final Set<String> OPTIONS =
            Set.of("boost", "_name", "distance", "distance_type", "validation_method", "ignore_unmapped", "type");
    private static final int MAX_CORNERS = 20_000;

    /** Its coordinates twice, its edge in a tree, and a triangle. */
    private static final int BYTES_FOR_A_POINT = 256;

    private static final Pattern DISTANCE = Pattern.compile("([0-9.eE+-]++)\\s*+([a-zA-Z]*+)");

    /** OpenSearch reads these two options and then ignores them. Spring Data always asks for a plane. */
    private enum DistanceType {
        ARC,
        PLANE
    }

    private enum BoxType {
        MEMORY,
        INDEXED
    }

    Query distance(JsonNode body, JsonOptions options) {
        String name = fieldName(body, options);
        GeoPoint centre = GeoPoint.parse(options.require(name));
        double metres = metres(options, "distance");
        if (metres <= 0) throw options.invalid("distance", "must be greater than zero");
        options.choice("distance_type", DistanceType.ARC);
        String values =
                scope.field(name) instanceof MappedGeoPoint places && places.isSortable() ? places.sortField() : null;
        return on(
                name,
                options,
                () -> new DistanceQuery(name, values, centre, metres),
                () -> new Circle(centre.latitude(), centre.longitude(), metres));
    }

    /** A box whose left side is east of its right side crosses the date line. */
    Query boundingBox(JsonNode body, JsonOptions options) {
        String name = fieldName(body, options);
        JsonOptions box = QueryScope.options(options.require(name), "geo_bounding_box");
        GeoPoint topLeft;
        GeoPoint bottomRight;
        if (box.get("top") != null) {
            topLeft = new GeoPoint(side(box, "top"), side(box, "left"));
            bottomRight = new GeoPoint(side(box, "bottom"), side(box, "right"));
        } else if (box.get("top_right") != null) {
            GeoPoint topRight = corner(box, "top_right");
            GeoPoint bottomLeft = corner(box, "bottom_left");
            topLeft = new GeoPoint(topRight.latitude(), bottomLeft.longitude());
            bottomRight = new GeoPoint(bottomLeft.latitude(), topRight.longitude());
        } else {
            topLeft = corner(box, "top_left");
            bottomRight = corner(box, "bottom_right");
        }
        box.finish();
        options.choice("type", BoxType.MEMORY);
        if (topLeft.latitude() < bottomRight.latitude()) throw box.error("has its top below its bottom");
        var area =
                new Rectangle(bottomRight.latitude(), topLeft.latitude(), topLeft.longitude(), bottomRight.longitude());
        return on(name, options, () -> ofPlaces(name, QueryRelation.INTERSECTS, List.of(area)), () -> area);
    }

    /** Its last point is joined to its first. */
    Query polygon(JsonNode body, JsonOptions options) {
        String name = fieldName(body, options);
        JsonOptions shape = QueryScope.options(options.require(name), "geo_polygon");
        List<GeoPoint> corners = new ArrayList<>(
                shape.list("points").stream().map(GeoPoint::parse).toList());
        shape.finish();
        if (corners.size() < 3 || corners.size() > MAX_CORNERS)
            throw shape.error("needs from 3 to " + MAX_CORNERS + " [points]");
        RequestWork.claim((long) corners.size() * BYTES_FOR_A_POINT);
        if (!corners.getFirst().equals(corners.getLast())) corners.add(corners.getFirst());
        var polygon = new Polygon(
                corners.stream().mapToDouble(GeoPoint::latitude).toArray(),
                corners.stream().mapToDouble(GeoPoint::longitude).toArray());
        return on(name, options, () -> ofPlaces(name, QueryRelation.INTERSECTS, List.of(polygon)), () -> polygon);
    }

    Query shape(JsonNode body, JsonOptions options) {
        String name = fieldName(body, options);
        JsonOptions asked = QueryScope.options(options.require(name), "geo_shape");
        if (asked.get("indexed_shape") != null)
            throw asked.error("does not support [indexed_shape]; give the [shape] itself");
        List<LatLonGeometry> parts = partsOf(asked.require("shape"));
        QueryRelation relation = asked.choice("relation", QueryRelation.INTERSECTS);
        asked.finish();
        MappedField field = placesOrShapes(name, options);
        if (field == null || parts.isEmpty()) return MatchNoDocsQuery.INSTANCE;
        // Each part is asked about by itself.
        for (int i = 1; relation == QueryRelation.CONTAINS && i < parts.size(); i++) scope.countClause();
        Query related = field instanceof MappedGeoShape
                ? new ShapeQuery(name, relation, parts)
                : ofPlaces(name, relation, parts);
        // As in OpenSearch, it scores nothing.
        return new BooleanQuery.Builder()
                .add(related, BooleanClause.Occur.FILTER)
                .build();
    }

    private static Query ofPlaces(String name, QueryRelation relation, List<LatLonGeometry> parts) {
        List<LatLonGeometry> rounded = parts.stream().map(Grid::rounded).toList();
        return isLeftToLucene(relation, rounded)
                ? LatLonPoint.newGeometryQuery(name, relation, rounded.toArray(LatLonGeometry[]::new))
                : LatLonPoint.newGeometryQuery(name, relation, new StoppableArea(rounded, Grid.TOLERANCE));
    }

    /** It has quicker queries for a box, a circle and for what contains points, and refuses what lies within a line. */
    private static boolean isLeftToLucene(QueryRelation relation, List<LatLonGeometry> parts) {
        return relation == QueryRelation.CONTAINS
                || (relation == QueryRelation.WITHIN && parts.stream().anyMatch(Line.class::isInstance))
                || (parts.size() == 1 && (parts.getFirst() instanceof Rectangle || parts.getFirst() instanceof Circle));
    }

    /** Only a query may have a circle. */
    private static List<LatLonGeometry> partsOf(JsonNode shape) {
        if (!shape.path("type").asText().equalsIgnoreCase("circle")) {
            GeoShape parsed = GeoShape.parse(shape);
            RequestWork.claim((long) parsed.points() * BYTES_FOR_A_POINT);
            return parsed.parts();
        }
        JsonOptions circle = QueryScope.options(shape, "geo_shape");
        GeoPoint centre = GeoPoint.parse(circle.require("coordinates"));
        return List.of(new Circle(centre.latitude(), centre.longitude(), metres(circle, "radius")));
    }

    private static double side(JsonOptions box, String name) {
        box.require(name);
        return box.number(name, Double.NaN);
    }

    /** A geohash would stand for a different corner of its cell at each corner of the box. */
    private static GeoPoint corner(JsonOptions box, String name) {
        JsonNode corner = box.require(name);
        if (corner.has("geohash") || (corner.isTextual() && corner.asText().matches("\\w+")))
            throw box.invalid(name, "is not supported as a geohash");
        return GeoPoint.parse(corner);
    }

    private static String fieldName(JsonNode body, JsonOptions options) {
        List<String> names = body.propertyStream()
                .map(Map.Entry::getKey)
                .filter(key -> !OPTIONS.contains(key))
                .toList();
        if (names.size() != 1) throw options.error("must name exactly one field, but has " + names);
        return names.getFirst();
    }

    static double metres(JsonOptions options, String name) {
        Matcher distance = DISTANCE.matcher(options.requireText(name).strip());
        if (!distance.matches()) throw options.invalid(name, "must be a number and a unit");
        double metres = Double.parseDouble(distance.group(1)) * DistanceUnit.metres(distance.group(2));
        if (Double.isNaN(metres)) throw options.invalid(name, "must have a known unit");

        return metres;
    }

    /** A shape matches if it meets the area. */
    private Query on(String name, JsonOptions options, Supplier<Query> ofPlaces, Supplier<LatLonGeometry> area) {
        return switch (placesOrShapes(name, options)) {
            case null -> MatchNoDocsQuery.INSTANCE;
            case MappedGeoShape _ -> new ShapeQuery(name, QueryRelation.INTERSECTS, List.of(area.get()));
            default -> ofPlaces.get();
        };
    }

    /** Null if it is unmapped, and may be. */
    private @Nullable MappedField placesOrShapes(String name, JsonOptions options) {
        scope.countClause();
        if (!options.text("validation_method", "strict").equalsIgnoreCase("strict"))
            throw options.invalid("validation_method", "is supported only as [strict]");
        boolean ignoreUnmapped = options.flag("ignore_unmapped", false);
        MappedField field = scope.field(name);
        if (field instanceof MappedGeoPoint || field instanceof MappedGeoShape || (field == null && ignoreUnmapped))
            return field;
        throw QueryScope.failure("failed to find geo_point field [" + name + "], or a geo_shape of that name");
    }
}
