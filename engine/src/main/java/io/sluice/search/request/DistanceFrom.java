package io.sluice.search.request;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.field.DistanceUnit;
import io.sluice.mapping.field.GeoPoint;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a {@code _geo_distance} sort measures.
 *
 * @param unitMetres the length of the unit in which hits show it
 */
public record DistanceFrom(String field, List<GeoPoint> origins, double unitMetres, boolean ignoreUnmapped) {
    private static final int MAX_ORIGINS = 100;
    private static final Set<String> OPTIONS =
            Set.of("order", "mode", "unit", "distance_type", "validation_method", "ignore_unmapped", "nested");

    static DistanceFrom parse(JsonNode definition, JsonOptions options) {
        List<String> fields = definition
                .propertyStream()
                .map(Map.Entry::getKey)
                .filter(key -> !OPTIONS.contains(key))
                .toList();
        if (fields.size() != 1)
            throw options.error("by [_geo_distance] must name exactly one field, but has " + fields);
        String field = fields.getFirst();
        List<GeoPoint> origins;
        try {
            origins =
                    GeoPoint.values(options.require(field)).map(GeoPoint::parse).toList();
        } catch (IllegalArgumentException e) {
            throw options.invalid(field, "must be a point (" + e.getMessage() + ")");
        }
        if (origins.isEmpty() || origins.size() > MAX_ORIGINS)
            throw options.invalid(field, "must have from 1 to " + MAX_ORIGINS + " points");
        double unit = DistanceUnit.metres(options.text("unit", "m"));
        if (Double.isNaN(unit)) throw options.invalid("unit", "must be a known unit");
        options.onlyDefault("distance_type", "arc");
        options.onlyDefault("validation_method", "strict");
        return new DistanceFrom(field, origins, unit, options.flag("ignore_unmapped", false));
    }
}
