package io.sluice.search.aggregation;

import io.sluice.error.SluiceException;
import java.math.BigDecimal;
import java.util.function.DoublePredicate;
import java.util.function.DoubleUnaryOperator;

/**
 * Buckets of one width. A step is the number of widths from the offset to the key. Keys are worked out in decimal, and a value is
 * placed by comparing it with them, since 19.9 / 0.1 in binary is just under 199.
 */
final class EvenGrid implements Grid {
    /** A double holds every whole number of 15 digits, and every power of ten up to this. */
    private static final int MAX_DIGITS = 15;

    private static final int MAX_DECIMALS = 22;

    private final double interval;
    private final double offset;

    /** The power of ten that makes both whole, so that a key is rounded only once. 1 if they have too many digits for that. */
    private final double scale;

    private final double scaledInterval;
    private final double scaledOffset;

    EvenGrid(double interval, double offset) {
        if (interval <= 0) throw SluiceException.illegalArgument("[interval] must be >0 for histogram aggregation");
        this.interval = interval;
        this.offset = offset;
        BigDecimal width = BigDecimal.valueOf(interval).stripTrailingZeros();
        BigDecimal start = BigDecimal.valueOf(offset).stripTrailingZeros();
        int decimals = Math.max(0, Math.max(width.scale(), start.scale()));
        if (decimals > MAX_DECIMALS
                || width.max(start.abs()).movePointRight(decimals).precision() > MAX_DIGITS) decimals = 0;
        scale = BigDecimal.ONE.movePointRight(decimals).doubleValue();
        scaledInterval = width.movePointRight(decimals).doubleValue();
        scaledOffset = start.movePointRight(decimals).doubleValue();
    }

    @Override
    public double stepOf(double value) {
        return stepOf(value, DoubleUnaryOperator.identity());
    }

    /** A float's 19.9 is a little under 19.9, and still belongs with that key, as it does in a range query. */
    @Override
    public double stepOf(double value, DoubleUnaryOperator rounding) {
        // Adding zero turns -0.0 into 0.0.
        double nearest = Math.rint((value - offset) / interval) + 0.0;
        double key = keyOf(nearest);
        return value >= key || value == rounding.applyAsDouble(key) ? nearest : nearest - 1;
    }

    @Override
    public double stepOfBound(double bound) {
        return stepOf(bound);
    }

    @Override
    public double after(double step) {
        return Math.max(step + 1, Math.nextUp(step));
    }

    @Override
    public double keyOf(double step) {
        double key = (step * scaledInterval + scaledOffset) / scale;
        return Double.isFinite(key) ? key : step * interval + offset;
    }

    /** As in OpenSearch, the bounds move with the offset. */
    @Override
    public DoublePredicate within(double min, double max) {
        if (Double.isInfinite(min) && Double.isInfinite(max)) return _ -> true;
        Grid unmoved = new EvenGrid(interval, 0);
        return step -> unmoved.keyOf(step) >= min && unmoved.keyOf(step) <= max;
    }
}
