package io.sluice.mapping.field;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.node.DoubleNode;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.LongSupplier;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** A decimal kept as a whole number of steps, such as a price in cents. */
final class MappedScaledFloat extends MappedQuantity {
    private static final int MAX_DECIMALS = 9;

    private final double factor;

    /** The factor as a fraction of whole numbers, since dividing 33 by a binary 1.1 gives just under 30. */
    private final double numerator;

    private final double denominator;

    MappedScaledFloat(FieldSpec spec) {
        super(spec);

        factor = spec.options().number("scaling_factor", 0);
        if (factor <= 0) throw spec.options().invalid("scaling_factor", "must be a positive number");
        BigDecimal decimal = BigDecimal.valueOf(factor).stripTrailingZeros();
        int decimals = decimal.scale() > MAX_DECIMALS ? 0 : Math.max(0, decimal.scale());
        numerator = decimal.movePointRight(decimals).doubleValue();
        denominator = BigDecimal.ONE.movePointRight(decimals).doubleValue();
    }

    @Override
    DocValues kind() {
        return DocValues.DOUBLE;
    }

    @Override
    public double decode(long docValue) {
        return docValue * denominator / numerator;
    }

    @Override
    public Query rangeQuery(Bounds bounds, LongSupplier nowMillis) {
        double from = bounds.from() == null ? Double.NEGATIVE_INFINITY : scale(bounds.from());
        double to = bounds.to() == null ? Double.POSITIVE_INFINITY : scale(bounds.to());
        return between(
                (long) Math.ceil(bounds.includeFrom() ? from : Math.nextUp(from)), true,
                (long) Math.floor(bounds.includeTo() ? to : Math.nextDown(to)), true);
    }

    @Override
    public ValueFormat format(@Nullable String pattern, @Nullable String timeZone) {
        return new NumberFormat(
                this, pattern, timeZone, docValue -> DoubleNode.valueOf(decode(docValue)), this::encode);
    }

    @Override
    long encode(String text) {
        return Math.round(parseFinite(text) * factor);
    }

    /** Rounding stops at the extreme longs, which also stand for no value in a sort. */
    @Override
    void indexValue(JsonToken token, String text, List<IndexableField> out) {
        long steps = encode(token, text);
        if (steps == Long.MAX_VALUE || steps == Long.MIN_VALUE)
            throw new IllegalArgumentException("the value is too large for its [scaling_factor]");
        add(steps, out);
    }

    private static double parseFinite(String text) {
        double value = Double.parseDouble(text);
        if (!Double.isFinite(value)) throw new IllegalArgumentException("[" + text + "] is not a finite number");
        return value;
    }

    /** In decimal, since 79.99 * 100 in binary is just under 7999 and would move the bound. */
    private double scale(String text) {
        return BigDecimal.valueOf(parseFinite(text))
                .multiply(BigDecimal.valueOf(factor))
                .doubleValue();
    }
}
