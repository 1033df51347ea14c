package io.sluice.mapping.field;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.source.SourcePaths;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.document.LatLonDocValuesField;
import org.apache.lucene.document.LatLonPoint;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.util.SloppyMath;

/** Places, which only the geo queries can find, and only their distance can sort. */
public final class MappedGeoPoint extends MappedOpaque {
    private final boolean ignoresMalformed;
    private final boolean sortable;

    MappedGeoPoint(FieldSpec spec) {
        super(spec, "can be searched only with a geo query");
        JsonOptions options = spec.options();
        options.onlyDefault("store", "false");
        options.onlyDefault("ignore_z_value", "true");
        sortable = options.flag("doc_values", true);
        ignoresMalformed = options.flag("ignore_malformed", spec.rules().ignoreMalformed());
        if (!subfields().isEmpty() || !copyTo().isEmpty())
            throw options.error("does not support [fields] or [copy_to]");
    }

    @Override
    public boolean ignoresMalformed() {
        return ignoresMalformed;
    }

    /**
     * The Lucene field with the doc values. It is not the field itself, which has none in segments of release 0.1.0 and so can
     * never gain any. No mapping can have a name that ends in a dot.
     */
    public String sortField() {
        if (!sortable) throw SluiceException.illegalArgument("Can't sort on " + this + " because it has no doc values");
        return name() + ".";
    }

    /** To the place that a doc value stands for. */
    public static double metres(double latitude, double longitude, long place) {
        return SloppyMath.haversinMeters(
                latitude,
                longitude,
                GeoEncodingUtils.decodeLatitude((int) (place >> Integer.SIZE)),
                GeoEncodingUtils.decodeLongitude((int) place));
    }

    public boolean isSortable() {
        return sortable;
    }

    /** An object or an array comes as its JSON text. */
    @Override
    void indexValue(JsonToken token, String text, List<IndexableField> out) {
        // The text of a whole number, or of true, would pass for a geohash.
        if (token.isNumeric() || token.isBoolean()) throw new IllegalArgumentException("the value is not a point");
        GeoPoint point = token.isStructStart()
                ? GeoPoint.parse(Json.parse(text.getBytes(StandardCharsets.UTF_8)), ignoresMalformed)
                : GeoPoint.parse(text, ignoresMalformed);
        out.add(new LatLonPoint(name(), point.latitude(), point.longitude()));
        if (sortable) out.add(new LatLonDocValuesField(sortField(), point.latitude(), point.longitude()));
    }

    /** The places that a source has under the field's own name, as they were indexed. */
    public List<GeoPoint> inSource(JsonNode source) {
        return inSource(source, name());
    }

    /** The same under any path that fills the field. */
    public List<GeoPoint> inSource(JsonNode source, String path) {
        List<GeoPoint> places = new ArrayList<>();
        for (JsonNode value :
                SourcePaths.follow(source, path).flatMap(GeoPoint::values).toList()) {
            try {
                String standIn = value.isNull() ? indexedText(value) : null;
                places.add(
                        standIn == null
                                ? GeoPoint.parse(value, ignoresMalformed)
                                : GeoPoint.parse(standIn, ignoresMalformed));
            } catch (IllegalArgumentException malformed) {
                // It was not indexed either.
            }
        }
        return places;
    }
}
