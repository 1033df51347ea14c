package io.sluice.mapping.field;

import com.fasterxml.jackson.core.JsonToken;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.apache.lucene.document.LatLonPoint;
import org.apache.lucene.index.IndexableField;

/** Places, which only the geo queries can find. */
public final class MappedGeoPoint extends MappedOpaque {
    private final boolean ignoresMalformed;

    MappedGeoPoint(FieldSpec spec) {
        super(spec, "can be searched only with a geo query");
        JsonOptions options = spec.options();
        options.onlyDefault("index", "true");
        options.onlyDefault("store", "false");
        options.onlyDefault("ignore_z_value", "true");
        options.flag("doc_values", true);
        ignoresMalformed = options.flag("ignore_malformed", spec.rules().ignoreMalformed());
        if (!subfields().isEmpty() || !copyTo().isEmpty())
            throw options.error("does not support [fields] or [copy_to]");
    }

    @Override
    public boolean ignoresMalformed() {
        return ignoresMalformed;
    }

    /** An object or an array comes as its JSON text. */
    @Override
    void indexValue(JsonToken token, String text, List<IndexableField> out) {
        // The text of a whole number, or of true, would pass for a geohash.
        if (token.isNumeric() || token.isBoolean()) throw new IllegalArgumentException("the value is not a point");
        GeoPoint point = token.isStructStart()
                ? GeoPoint.parse(Json.parse(text.getBytes(StandardCharsets.UTF_8)))
                : GeoPoint.parse(text);
        out.add(new LatLonPoint(name(), point.latitude(), point.longitude()));
    }
}
