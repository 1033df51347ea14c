package io.sluice.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.Schema;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedField.DocValues;
import io.sluice.mapping.field.ValueFormat;
import io.sluice.script.Script;
import io.sluice.search.syntax.Options;
import io.sluice.search.syntax.Scalars;
import io.sluice.search.syntax.StandIns;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where an aggregation's values come from: a field or a script or both, and what stands in for it in documents and indices that lack it. */
final class FieldSource {
    private final String aggregationType;
    private final @Nullable String name;
    private final @Nullable Script script;
    private final @Nullable JsonNode missing;
    private final @Nullable String pattern;
    private final @Nullable String timeZone;
    private final MappedField standIn;

    /** Whether numbers are taken as keywords. Only {@code terms} shows the difference. */
    private final boolean asText;

    /** The default type is that of an unmapped field when the request gives no {@code value_type}. */
    FieldSource(String aggregationType, JsonOptions options, String defaultType) {
        JsonNode scripted = options.get("script");
        String field = options.text("field");
        if (field == null && scripted == null)
            throw SluiceException.illegalArgument("Required one of fields [field, script], but none were specified. ");
        this.aggregationType = aggregationType;
        this.name = field;
        this.script = scripted == null ? null : Script.parse(scripted);
        this.missing = Options.scalar(options, "missing");
        this.pattern = options.text("format");
        this.timeZone = options.text("time_zone");
        this.standIn = StandIns.of(fieldTypeOf(options.text("value_type", defaultType)));
        this.asText = aggregationType.equals("terms") && "string".equals(options.text("value_type"));
    }

    private static String fieldTypeOf(String valueType) {
        return valueType.equals("number") || valueType.equals("numeric") ? "long" : valueType;
    }

    Column column(Scope scope) {
        if (script == null) return column(Objects.requireNonNull(name), missing, scope);
        Column input = name == null ? null : column(name, null, scope);
        MappedField field =
                scripted(name == null || asText ? null : scope.schema().field(name));
        var values = new ScriptedValues(script, input, aggregationType.equals("date_histogram"), scope);
        return field.docValues() == DocValues.KEYWORD
                ? new ScriptTextColumn(values, missing == null ? null : missing.asText())
                : new NumberColumn(field, false, field.format(pattern, timeZone), missing, values, scope);
    }

    /** The type of a script's results. As in OpenSearch, what it makes of a field's numbers are doubles. */
    private MappedField scripted(@Nullable MappedField input) {
        MappedField field = input == null ? standIn : input;
        if (field.requireDocValues() == DocValues.KEYWORD || field.type().equals("date")) return field;
        return input == null && field.docValues() == DocValues.LONG ? field : StandIns.of("double");
    }

    private Column column(String name, @Nullable JsonNode missing, Scope scope) {
        if (name.equals("_index")) return new KeywordColumn(null, scope.indexName(), scope);
        scope.schema().refuseOtherMetadata(name, "[" + aggregationType + "]");
        Schema.refuseInNested(name, scope.level());
        MappedField mapped = scope.schema().field(name);
        MappedField field = mapped == null ? standIn : mapped;
        if (field.requireDocValues() == DocValues.KEYWORD) {
            if (pattern != null && mapped != null)
                throw SluiceException.illegalArgument(field + " does not support a [format]");
            String substitute = missing == null ? null : KeywordColumn.keyOf(field, missing);
            return new KeywordColumn(mapped, substitute, scope);
        }
        ValueFormat format = field.format(pattern, timeZone);
        NumberColumn numbers = new NumberColumn(field, mapped != null, format, asText ? null : missing, null, scope);
        return asText
                ? new NumberTextColumn(numbers, field, format, missing == null ? null : missing.asText())
                : numbers;
    }

    NumberColumn numbers(Scope scope) {
        if (column(scope) instanceof NumberColumn numbers) return numbers;
        throw SluiceException.illegalArgument(
                "Field [" + name + "] of type [keyword] is not supported for aggregation [" + aggregationType + "]");
    }

    /** The field as an answer shows it. Where the indices differ, booleans give way to numbers, and whole numbers to fractions. */
    MappedField shown(Output output) {
        MappedField field = asText || name == null ? null : mapped(name, output);
        return script != null ? scripted(field) : field == null ? standIn : field;
    }

    private static @Nullable MappedField mapped(String name, Output output) {
        MappedField shown = null;
        for (MappedField field : output.fieldsNamed(name)) {
            if (shown != null && (shown.docValues() == DocValues.KEYWORD) != (field.docValues() == DocValues.KEYWORD))
                throw Scalars.mixedTypes();
            if (shown == null || shown.type().equals("boolean") || field.docValues() == DocValues.DOUBLE) shown = field;
        }
        return shown;
    }

    /** What the keys of an answer are. A {@code missing} value with a fraction makes doubles of whole numbers. */
    DocValues keyKind(Output output) {
        MappedField field = shown(output);
        if (missing == null || field.docValues() == DocValues.KEYWORD) return field.docValues();
        ValueFormat format = format(output);
        double value = format.parse(format.asInDocuments(missing), output.nowMillis);
        return value == Math.rint(value) ? field.docValues() : DocValues.DOUBLE;
    }

    ValueFormat format(Output output) {
        return shown(output).format(pattern, timeZone);
    }

    /** By which the indices read a request's text. */
    List<ValueFormat> formats(Output output) {
        if (name == null) return List.of(format(output));
        return Stream.concat(
                        Stream.of(shown(output)),
                        output.fieldsNamed(name).stream().map(field -> script == null ? field : scripted(field)))
                .map(field -> field.format(pattern, timeZone))
                .toList();
    }
}
