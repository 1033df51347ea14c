package io.sluice.mapping.field;

import com.fasterxml.jackson.databind.node.LongNode;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.LongSupplier;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** A long, integer, short or byte. */
class MappedWholeNumber extends MappedQuantity {
    private static final int MAX_DIGITS = 400;

    private final long largest;

    MappedWholeNumber(FieldSpec spec, long largest) {
        super(spec);
        this.largest = largest;
    }

    @Override
    DocValues kind() {
        return DocValues.LONG;
    }

    @Override
    long encode(String text) {
        long value = round(text, RoundingMode.DOWN);
        if (!coerce && !isWhole(text)) throw new IllegalArgumentException("the value has a decimal part");
        if (value > largest || value < -largest - 1) throw new IllegalArgumentException("the value is out of range");
        return value;
    }

    @Override
    public Query termQuery(String value, LongSupplier nowMillis) {
        return rangeQuery(new Bounds(value, true, value, true, null, null), nowMillis);
    }

    @Override
    public Query termsQuery(List<String> values, LongSupplier nowMillis) {
        return anyOf(
                values.stream().filter(MappedWholeNumber::isWhole).mapToLong(value -> round(value, RoundingMode.DOWN)));
    }

    @Override
    public Query rangeQuery(Bounds bounds, LongSupplier nowMillis) {
        String from = bounds.from();
        String to = bounds.to();
        return between(
                from == null
                        ? Long.MIN_VALUE
                        : round(from, bounds.includeFrom() ? RoundingMode.CEILING : RoundingMode.FLOOR),
                from == null || bounds.includeFrom(),
                to == null ? Long.MAX_VALUE : round(to, bounds.includeTo() ? RoundingMode.FLOOR : RoundingMode.CEILING),
                to == null || bounds.includeTo());
    }

    @Override
    public ValueFormat format(@Nullable String pattern, @Nullable String timeZone) {
        return new NumberFormat(this, pattern, timeZone, LongNode::valueOf, text -> round(text, RoundingMode.DOWN));
    }

    static boolean isWhole(String text) {
        return rounded(text, RoundingMode.FLOOR).equals(rounded(text, RoundingMode.CEILING));
    }

    private static long round(String text, RoundingMode mode) {
        BigDecimal value = decimal(text).setScale(0, mode);
        try {
            return value.longValueExact();
        } catch (ArithmeticException e) {
            throw outOfRange(text);
        }
    }

    static BigInteger rounded(String text, RoundingMode mode) {
        return decimal(text).setScale(0, mode).toBigInteger();
    }

    private static IllegalArgumentException outOfRange(String text) {
        return new IllegalArgumentException("Value [" + text + "] is out of range for a long");
    }

    private static BigDecimal decimal(String text) {
        // A huge exponent or a million digits would keep BigDecimal busy for minutes.
        if (text.length() > MAX_DIGITS) throw new IllegalArgumentException("the number is too long");
        try {
            BigDecimal value = new BigDecimal(text.trim());
            if (Math.abs((long) value.scale()) > MAX_DIGITS) throw outOfRange(text);
            return value;
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException("[" + text + "] is not a number", e);
        }
    }
}
