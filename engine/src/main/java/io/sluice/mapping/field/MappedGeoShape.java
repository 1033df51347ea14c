package io.sluice.mapping.field;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.sluice.binary.Formats;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.analysis.AnalysisMeter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.LatLonShape;
import org.apache.lucene.document.ShapeField;
import org.apache.lucene.geo.LatLonGeometry;
import org.apache.lucene.geo.Line;
import org.apache.lucene.geo.Point;
import org.apache.lucene.geo.Polygon;
import org.apache.lucene.geo.Rectangle;
import org.apache.lucene.geo.Tessellator;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.IndexableFieldType;
import org.jspecify.annotations.Nullable;

/** Areas, lines and places, kept as triangles. */
public final class MappedGeoShape extends MappedOpaque {
    /** Each edge of a polygon is checked against every other. */
    private static final int PAIRS_OF_POINTS_FOR_A_STEP = 2;

    private static final IndexableFieldType TRIANGLE = LatLonShape.createIndexableFields("", 0, 0)[0].fieldType();

    private final boolean ignoresMalformed;

    MappedGeoShape(FieldSpec spec) {
        super(spec, "can be searched only with a geo query");
        JsonOptions options = spec.options();
        options.onlyDefault("ignore_z_value", "true");
        options.onlyDefault("coerce", "false");
        options.flag("doc_values", true);
        if (!GeoShape.isUsualOrientation(options.text("orientation", "right")))
            throw options.invalid("orientation", "is supported only as [right]");
        ignoresMalformed = options.flag("ignore_malformed", spec.rules().ignoreMalformed());
        if (!indexed || !subfields().isEmpty() || !copyTo().isEmpty() || options.get("null_value") != null)
            throw options.error("does not support [index], [fields], [copy_to] or [null_value]");
    }

    @Override
    public boolean ignoresMalformed() {
        return ignoresMalformed;
    }

    @Override
    public boolean takesObjects() {
        return true;
    }

    /** Why a shape that may be indexable must not be new, or null. Few need this second reading. */
    public @Nullable String objectionTo(JsonToken token, String text) {
        if (!text.contains("180") && !text.contains("orientation")) return null;
        try {
            // An older node could not replay it.
            boolean isTooNew = GeoShape.parse(treeOf(token, text)).namesClockwise()
                    && !ignoresMalformed
                    && !Formats.atLevel(Formats.LINEAGE_LEVEL);
            return isTooNew
                    ? "[orientation] is supported only as [right] below feature level " + Formats.LINEAGE_LEVEL
                    : null;
        } catch (IllegalArgumentException e) {
            return e instanceof UnsupportedValueException ? e.getMessage() : null;
        }
    }

    private static JsonNode treeOf(JsonToken token, String text) {
        return token == JsonToken.START_OBJECT
                ? Json.parse(text.getBytes(StandardCharsets.UTF_8))
                : TextNode.valueOf(text);
    }

    @Override
    void indexValue(JsonToken token, String text, List<IndexableField> out) {
        GeoShape shape = GeoShape.parse(treeOf(token, text), true);
        if (AnalysisMeter.isRunning())
            AnalysisMeter.current().addSteps((long) shape.points() * shape.points() / PAIRS_OF_POINTS_FOR_A_STEP);
        // A shape with a malformed part adds nothing.
        out.addAll(shape.parts().stream()
                .flatMap(GeoShape::splitAtTheDateLine)
                .flatMap(this::trianglesOf)
                .toList());
    }

    private Stream<Field> trianglesOf(LatLonGeometry part) {
        return switch (part) {
            case Point point -> Stream.of(LatLonShape.createIndexableFields(name(), point.getLat(), point.getLon()));
            case Line line -> Stream.of(LatLonShape.createIndexableFields(name(), line));
            case Rectangle box -> trianglesOf(asPolygon(box));
            default ->
                Triangulation.of((Polygon) part, AnalysisMeter.timeCheckOfANewDocument()).stream()
                        .map(this::fieldOf);
        };
    }

    private Field fieldOf(Tessellator.Triangle triangle) {
        byte[] packed = new byte[TRIANGLE.pointDimensionCount() * Integer.BYTES];
        ShapeField.encodeTriangle(
                packed,
                triangle.getEncodedY(0),
                triangle.getEncodedX(0),
                triangle.isEdgefromPolygon(0),
                triangle.getEncodedY(1),
                triangle.getEncodedX(1),
                triangle.isEdgefromPolygon(1),
                triangle.getEncodedY(2),
                triangle.getEncodedX(2),
                triangle.isEdgefromPolygon(2));
        return new Field(name(), packed, TRIANGLE);
    }

    /** A box without an area is a line, which may have no length. */
    private static LatLonGeometry asPolygon(Rectangle box) {
        double[] latitudes = {box.minLat, box.minLat, box.maxLat, box.maxLat, box.minLat};
        double[] longitudes = {box.minLon, box.maxLon, box.maxLon, box.minLon, box.minLon};
        return box.minLat == box.maxLat || box.minLon == box.maxLon
                ? new Line(latitudes, longitudes)
                : new Polygon(latitudes, longitudes);
    }
}
