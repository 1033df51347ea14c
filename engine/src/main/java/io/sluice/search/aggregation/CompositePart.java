package io.sluice.search.aggregation;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.sluice.error.SluiceException;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.field.MappedAddress;
import io.sluice.mapping.field.MappedField;
import io.sluice.search.syntax.Options;
import io.sluice.search.syntax.Scalars;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** One of the {@code sources} of a {@link Composite}. Its key is null for a document without a value. */
final class CompositePart {
    final String name;
    final boolean keepsMissing;
    private final FieldSource source;
    private final @Nullable Grid grid;
    private final boolean descending;
    private final boolean missingFirst;
    private final boolean formatted;
    private final boolean byAddress;

    CompositePart(JsonNode definition) {
        name = onlyKey("sources", definition);
        String type = onlyKey(name, definition.get(name));
        JsonOptions options = Options.of(type, definition.get(name).get(type));
        grid = switch (type) {
            case "terms" -> null;
            case "histogram" -> new EvenGrid(options.number("interval", 0), 0);
            case "date_histogram" -> DateGrid.parse(options);
            default -> throw SluiceException.parsing("[composite] does not support the source [" + type + "]");
        };
        source =
                new FieldSource(type, options, grid == null ? "keyword" : grid instanceof DateGrid ? "date" : "double");
        formatted = options.get("format") != null;
        byAddress = options.flag(Aggregations.BY_ADDRESS, false);
        descending = "desc".equals(Options.choice(options, "order", "asc", "desc"));
        keepsMissing = options.flag("missing_bucket", false);
        String place = Options.choice(options, "missing_order", "default", "first", "last");
        missingFirst = "first".equals(place) || (!"last".equals(place) && !descending);
        options.finish();
    }

    private static String onlyKey(String owner, JsonNode object) {
        if (!object.isObject() || object.size() != 1)
            throw SluiceException.parsing("[" + owner + "] of [composite] needs an object with one key");
        return object.fieldNames().next();
    }

    int compare(@Nullable Object one, @Nullable Object other) {
        if (one == null || other == null)
            return Boolean.compare((one == null) != missingFirst, (other == null) != missingFirst);
        if (one.equals(other)) return 0;
        return descending ? ascending(other, one) : ascending(one, other);
    }

    private int ascending(Object one, Object other) {
        return byAddress && one instanceof String first && other instanceof String second
                ? MappedAddress.compare(first, second)
                : Scalars.compare(one, other);
    }

    Column column(Scope scope) {
        return grid == null ? source.column(scope) : source.numbers(scope);
    }

    /** Equal for the numbers that have one key. */
    double stepOf(double value, NumberColumn numbers) {
        return grid == null ? value : grid.stepOf(value, numbers::round);
    }

    /** That of a document's next value. */
    Object nextKey(Column column, Column.Cursor values) throws IOException {
        if (grid == null) return values.nextKey();
        double value = ((NumberColumn.Numbers) values).next();
        if (!Double.isFinite(value))
            throw SluiceException.illegalArgument("[composite] has no bucket for a script's " + value);
        NumberColumn numbers = (NumberColumn) column;
        double key = grid.keyOf(stepOf(value, numbers));
        numbers.requireClearSide(value, key);
        return Scalars.key(key);
    }

    /**
     * The inverse of {@link #renderAfter}. The key may come from an index that gives the field another type, so it is taken as it is
     * written, and not as this column would hold it. A date's number is in milliseconds, whatever the field's format.
     */
    @Nullable
    Object keyIn(JsonNode after, Column column) {
        JsonNode value = after.path(name);
        if (!value.isValueNode() || (value.isNull() && !keepsMissing))
            throw SluiceException.illegalArgument("[after] needs a value for the source [" + name + "]");
        if (value.isNull()) return null;
        if (byAddress && column instanceof KeywordColumn) return column.keyOf(value);
        if (!(column instanceof NumberColumn numbers)) return value.asText();
        if (value.isIntegralNumber())
            return value.canConvertToLong() ? (Number) value.longValue() : value.bigIntegerValue();
        if (value.isNumber()) return Scalars.key(value.doubleValue());
        if (value.isBoolean()) return value.booleanValue() ? 1L : 0L;
        double parsed = numbers.parse(value);
        return grid == null && numbers.blurs(parsed) ? numbers.keyOf(value) : Scalars.key(parsed);
    }

    /** As {@link #render}, but a key stays a number unless every index reads its text as that key. The next page would begin elsewhere. */
    void renderAfter(@Nullable Object key, Output output) throws IOException {
        if (formatted && key instanceof Number number && !readsBack(number, output)) {
            output.json.writeFieldName(name);
            Scalars.render(key, output.json);
        } else {
            render(key, output);
        }
    }

    private boolean readsBack(Number key, Output output) {
        String text = source.format(output).exactText(key);
        if (text == null) return true;
        try {
            return fitsADouble(key)
                    && source.formats(output).stream()
                            .allMatch(format ->
                                    Double.compare(format.parse(TextNode.valueOf(text), () -> 0), key.doubleValue())
                                            == 0);
        } catch (SluiceException | IllegalArgumentException _) {
            return false;
        }
    }

    /** Whether it is so small that a double tells it from its whole neighbours. */
    private static boolean fitsADouble(Number key) {
        return Math.abs(key.doubleValue()) < 0x1p53;
    }

    void render(@Nullable Object key, Output output) throws IOException {
        JsonGenerator json = output.json;
        json.writeFieldName(name);
        if (!(key instanceof Number number)) Scalars.render(key, json);
        else if (grid == null && source.shown(output).type().equals("boolean"))
            json.writeBoolean(number.intValue() != 0);
        else if (formatted) json.writeString(source.format(output).exactText(number));
        else if (fitsADouble(number)
                && (grid instanceof EvenGrid || source.keyKind(output) == MappedField.DocValues.DOUBLE))
            json.writeNumber(number.doubleValue());
        else Scalars.render(key, json);
    }
}
