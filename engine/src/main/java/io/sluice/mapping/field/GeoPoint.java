package io.sluice.mapping.field;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.geo.GeoUtils;

/** A place on Earth, in degrees. Whatever is not one is an {@link IllegalArgumentException}. */
public record GeoPoint(double latitude, double longitude) {
    private static final Pattern WELL_KNOWN_TEXT =
            Pattern.compile("(?i)POINT\\s*+\\(\\s*+([^\\s)]++)\\s++([^\\s)]++)(?:\\s++[^\\s)]++)?\\s*+\\)");
    private static final String GEOHASH_DIGITS = "0123456789bcdefghjkmnpqrstuvwxyz";
    private static final int MAX_GEOHASH_LENGTH = 12;

    public GeoPoint {
        GeoUtils.checkLatitude(latitude);
        GeoUtils.checkLongitude(longitude);
    }

    /** From text, {@code [lon, lat]}, an object with {@code lat} and {@code lon}, or GeoJSON. A height is ignored. */
    public static GeoPoint parse(JsonNode value) {
        return parse(value, false);
    }

    /** @param wraps whether degrees beyond their range go on round the globe. As in OpenSearch, those of well-known text never do */
    static GeoPoint parse(JsonNode value, boolean wraps) {
        if (value.isTextual()) return parse(value.asText(), wraps);
        if (value.isArray()
                && (value.size() == 2 || value.size() == 3)
                && value.valueStream().allMatch(JsonNode::isNumber))
            return of(value.get(1).doubleValue(), value.get(0).doubleValue(), wraps);
        if (value.size() == 2 && value.has("lat") && value.has("lon"))
            return of(value.get("lat").asText(), value.get("lon").asText(), wraps);
        if (value.size() == 2
                && value.path("type").asText().equalsIgnoreCase("point")
                && value.path("coordinates").isArray()) return parse(value.get("coordinates"), wraps);
        if (value.size() == 1 && value.path("geohash").isTextual())
            return ofGeohash(value.get("geohash").asText());
        throw new IllegalArgumentException("a point needs exactly a latitude and a longitude");
    }

    /** From {@code lat,lon}, {@code POINT (lon lat)} or a geohash. */
    static GeoPoint parse(String text, boolean wraps) {
        Matcher wellKnown = WELL_KNOWN_TEXT.matcher(text.strip());
        if (wellKnown.matches()) return of(wellKnown.group(2), wellKnown.group(1), false);
        String[] parts = text.split(",", 4);
        if (parts.length > 3) throw new IllegalArgumentException("a point has at most three coordinates");
        return parts.length == 1 ? ofGeohash(text) : of(parts[0], parts[1], wraps);
    }

    /** The values in a field's JSON. An array of numbers is one value. */
    public static Stream<JsonNode> values(JsonNode json) {
        return json.isArray() && !json.path(0).isNumber()
                ? json.valueStream().flatMap(GeoPoint::values)
                : Stream.of(json);
    }

    public ObjectNode toGeoJson() {
        ObjectNode point = Json.object().put("type", "Point");
        point.putArray("coordinates").add(longitude).add(latitude);
        return point;
    }

    private static GeoPoint of(String latitude, String longitude, boolean wraps) {
        return of(Double.parseDouble(latitude), Double.parseDouble(longitude), wraps);
    }

    private static GeoPoint of(double latitude, double longitude, boolean wraps) {
        if (!wraps || (Math.abs(latitude) <= 90 && Math.abs(longitude) <= 180))
            return new GeoPoint(latitude, longitude);
        double north = withinHalfATurn(latitude);
        boolean passesAPole = Math.abs(north) > 90;
        return passesAPole
                ? new GeoPoint(Math.copySign(180, north) - north, withinHalfATurn(longitude + 180))
                : new GeoPoint(north, withinHalfATurn(longitude));
    }

    private static double withinHalfATurn(double degrees) {
        double rest = Math.IEEEremainder(degrees, 360);
        return rest == -180 ? 180 : rest;
    }

    /** The cell's south-west corner. Its bits halve the longitudes and the latitudes in turn. */
    private static GeoPoint ofGeohash(String hash) {
        if (hash.isEmpty() || hash.chars().anyMatch(digit -> GEOHASH_DIGITS.indexOf(digit) < 0))
            throw new IllegalArgumentException("the text is not a point or a geohash");
        double[] corner = {-180, -90};
        double[] width = {360, 180};
        for (int bit = 0; bit < 5 * Math.min(hash.length(), MAX_GEOHASH_LENGTH); bit++) {
            width[bit % 2] /= 2;
            if ((GEOHASH_DIGITS.indexOf(hash.charAt(bit / 5)) & (16 >> (bit % 5))) != 0)
                corner[bit % 2] += width[bit % 2];
        }
        return new GeoPoint(corner[1], corner[0]);
    }
}
