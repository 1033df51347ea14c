package io.sluice.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.sluice.error.SluiceException;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedGeoPoint;
import io.sluice.mapping.field.ValueFormat;
import io.sluice.source.SourcePaths;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A field as a hit or a get shows it beside the source.
 *
 * @param format null for a field that is not a number
 */
public record ShownField(MappedField field, @Nullable ValueFormat format) {
    /** A null pattern means the field's own. */
    public static ShownField of(MappedField field, @Nullable String pattern) {
        return new ShownField(field, field.isNumeric() || pattern != null ? field.format(pattern, null) : null);
    }

    public JsonNode ofDocValue(long docValue) {
        if (field.type().equals("boolean")) return BooleanNode.valueOf(docValue != 0);
        ValueFormat numbers = Objects.requireNonNull(format);
        String text =
                field.isDecimal() ? numbers.text(field.decode(docValue)) : numbers.exactText(field.exact(docValue));
        return text != null ? TextNode.valueOf(text) : numbers.sortValue(docValue);
    }

    /** The values that a source has for it, as they were indexed. */
    public List<JsonNode> inSource(Schema schema, JsonNode source) {
        List<JsonNode> values = new ArrayList<>();
        forEachInSource(schema, source, values::add);
        return values;
    }

    /** The same one at a time, for a caller that counts their memory. */
    public void forEachInSource(Schema schema, JsonNode source, Consumer<JsonNode> action) {
        if (field instanceof MappedGeoPoint places) {
            for (String path : schema.sourcePaths(field))
                places.inSource(source, path).forEach(place -> action.accept(place.toGeoJson()));
            return;
        }
        if (field.takesObjects()) {
            schema.sourcePaths(field).stream()
                    .flatMap(path -> SourcePaths.follow(source, path))
                    .flatMap(value -> JsonOptions.oneOrMany(value).stream())
                    .filter(value -> !value.isNull() && !field.isSkipped(value))
                    .forEachOrdered(action);
            return;
        }
        schema.sourcePaths(field).stream()
                .flatMap(path -> SourcePaths.valuesAndNulls(source, List.of(path)))
                .flatMap(value -> Stream.ofNullable(field.indexedText(value)))
                .flatMap(text -> Stream.ofNullable(ofText(text)))
                .forEachOrdered(action);
    }

    private @Nullable JsonNode ofText(String text) {
        // As text, since a date's format may count in seconds, and a number is taken for milliseconds.
        JsonNode value = TextNode.valueOf(text);
        try {
            return format == null
                    ? value
                    : ofDocValue(field.format(null, null).docValue(value, System::currentTimeMillis));
        } catch (SluiceException malformed) {
            // The mapping ignores such values, or it came after the document. Either way the field lacks this one.
            return null;
        }
    }
}
