package io.sluice.mapping.field;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.json.JsonOptions;
import java.util.List;

/**
 * What a field is built from. Its constructors read the options that they know.
 *
 * @param copiedUp whether it is in a nested object whose values are indexed in a parent too
 */
public record FieldSpec(
        String name,
        String type,
        JsonOptions options,
        IndexRules rules,
        List<MappedField> subfields,
        boolean copiedUp) {
    public FieldSpec(String name, String type, JsonOptions options, IndexRules rules, List<MappedField> subfields) {
        this(name, type, options, rules, subfields, false);
    }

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
            case "match_only_text" -> new MappedText(ofLevel3());
            case "search_as_you_type" -> MappedText.asYouType(ofLevel3());
            case "token_count" -> new MappedTokenCount(ofLevel3());
            case "geo_shape" -> new MappedGeoShape(ofLevel3());
            case "integer_range", "long_range", "float_range", "double_range", "date_range", "ip_range" ->
                new MappedRange(ofLevel3());
            default ->
                throw SluiceException.mapping("No handler for type [" + type + "] declared on field [" + name
                        + "]: the type is not supported");
        };
    }

    /** For a subfield that the type implies. It takes the field's options, but for those about where values go. */
    FieldSpec implying(String subfield) {
        ObjectNode inherited = options.given().<ObjectNode>deepCopy().remove(List.of("fields", "copy_to", "store"));
        return new FieldSpec(
                subfield,
                type,
                new JsonOptions(inherited, "field [" + name + "]", SluiceException::mapping),
                rules,
                List.of());
    }

    private FieldSpec ofLevel3() {
        rules.analyzers().edition().requireLevel3(type, SluiceException::mapping);
        return this;
    }
}
