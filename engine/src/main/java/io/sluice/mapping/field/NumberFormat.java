package io.sluice.mapping.field;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import io.sluice.error.SluiceException;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.util.Locale;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The format of a number field. The extreme longs, which sorts use for a missing value, are a decimal's infinities. */
final class NumberFormat implements ValueFormat {
    /** As for a date. Every value that is shown repeats it. */
    private static final int MAX_PATTERN_LENGTH = 1_000;

    private final MappedNumber field;
    private final @Nullable DecimalFormat pattern;
    private final LongFunction<JsonNode> decoder;
    private final ToLongFunction<String> encoder;

    NumberFormat(
            MappedNumber field,
            @Nullable String pattern,
            @Nullable String timeZone,
            LongFunction<JsonNode> decoder,
            ToLongFunction<String> encoder) {
        if (timeZone != null) throw SluiceException.illegalArgument(field + " does not support custom time zones");
        if (pattern != null && pattern.length() > MAX_PATTERN_LENGTH)
            throw SluiceException.illegalArgument(
                    "the [format] for " + field + " has more than " + MAX_PATTERN_LENGTH + " characters");
        this.field = field;
        this.decoder = decoder;
        this.encoder = encoder;
        this.pattern = pattern == null
                ? null
                : Values.read(field, () -> new DecimalFormat(pattern, DecimalFormatSymbols.getInstance(Locale.ROOT)));
    }

    @Override
    public JsonNode sortValue(long docValue) {
        boolean missing = docValue == Long.MAX_VALUE || docValue == Long.MIN_VALUE;
        if (missing && field.kind() == MappedField.DocValues.DOUBLE) {
            return DoubleNode.valueOf(docValue > 0 ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY);
        }
        return decoder.apply(docValue);
    }

    @Override
    public long docValue(JsonNode value, LongSupplier nowMillis) {
        return switch (value.asText()) {
            case "Infinity" -> Long.MAX_VALUE;
            case "-Infinity" -> Long.MIN_VALUE;
            default -> Values.read(field, () -> encoder.applyAsLong(value.asText()));
        };
    }

    @Override
    public double parse(JsonNode value, LongSupplier nowMillis) {
        return Values.read(field, () -> Double.parseDouble(value.asText()));
    }

    @Override
    public @Nullable String text(double value) {
        return pattern == null ? null : exactText(value);
    }

    @Override
    public synchronized @Nullable String exactText(Number value) {
        return pattern == null ? null : pattern.format(value);
    }
}
