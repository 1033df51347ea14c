package io.sluice.query;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.field.DistanceUnit;
import io.sluice.mapping.field.GeoPoint;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedGeoPoint;
import io.sluice.query.limit.QueryScope;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.document.LatLonPoint;
import org.apache.lucene.geo.Polygon;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;

/** The queries that find places. */
record GeoQueries(QueryScope scope) {
    private static final Set<String> OPTIONS =
            Set.of("boost", "_name", "distance", "distance_type", "validation_method", "ignore_unmapped", "type");
    private static final int MAX_CORNERS = 20_000;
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
        return on(name, options, new DistanceQuery(name, values, centre, metres));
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
        return on(
                name,
                options,
                LatLonPoint.newBoxQuery(
                        name,
                        bottomRight.latitude(),
                        topLeft.latitude(),
                        topLeft.longitude(),
                        bottomRight.longitude()));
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
        if (!corners.getFirst().equals(corners.getLast())) corners.add(corners.getFirst());
        var polygon = new Polygon(
                corners.stream().mapToDouble(GeoPoint::latitude).toArray(),
                corners.stream().mapToDouble(GeoPoint::longitude).toArray());
        return on(name, options, LatLonPoint.newPolygonQuery(name, polygon));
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

    private Query on(String name, JsonOptions options, Query query) {
        scope.countClause();
        if (!options.text("validation_method", "strict").equalsIgnoreCase("strict"))
            throw options.invalid("validation_method", "is supported only as [strict]");
        boolean ignoreUnmapped = options.flag("ignore_unmapped", false);
        MappedField field = scope.field(name);
        if (field instanceof MappedGeoPoint) return query;
        if (field == null && ignoreUnmapped) return MatchNoDocsQuery.INSTANCE;
        throw QueryScope.failure("failed to find geo_point field [" + name + "]");
    }
}
