package io.sluice.mapping.field;

import io.sluice.error.SluiceException;
import io.sluice.json.JsonOptions;
import java.util.List;

/** What a field is built from. Its constructors read the options that they know. */
public record FieldSpec(String name, String type, JsonOptions options, IndexRules rules, List<MappedField> subfields) {
    public MappedField create() {
        return switch (type) {
            case "text" -> new MappedText(this);
            case "keyword" -> new MappedKeyword(this);
            case "long" -> new MappedWholeNumber(this, Long.MAX_VALUE);
            case "unsigned_long" -> new MappedUnsignedLong(this);
            case "integer" -> new MappedWholeNumber(this, Integer.MAX_VALUE);
            case "short" -> new MappedWholeNumber(this, Short.MAX_VALUE);
            case "byte" -> new MappedWholeNumber(this, Byte.MAX_VALUE);
            case "binary" -> new MappedBinary(this);
            case "geo_point" -> new MappedGeoPoint(this);
            case "knn_vector" -> new MappedVector(this);
            case "completion" -> new MappedCompletion(this);
            case "rank_feature", "rank_features" -> new MappedFeature(this);
            case "double", "float", "half_float" -> new MappedDecimal(this);
            case "scaled_float" -> new MappedScaledFloat(this);
            case "boolean" -> new MappedBoolean(this);
            case "ip" -> new MappedAddress(this);
            case "date" -> new MappedDate(this);
            default ->
                throw SluiceException.mapping("No handler for type [" + type + "] declared on field [" + name
                        + "]: the type is not supported");
        };
    }
}
