package io.sluice.search.aggregation;

import java.util.function.DoublePredicate;
import java.util.function.DoubleUnaryOperator;

/** Where a histogram's buckets begin. A bucket's <em>step</em> is a number that stands for it, in the order of the keys. */
interface Grid {
    double stepOf(double value);

    /** The step of a field's value, where {@code rounding} gives what the field would hold for a number. */
    default double stepOf(double value, DoubleUnaryOperator rounding) {
        return stepOf(value);
    }

    /** The step that one of the {@code extended_bounds} reaches. */
    double stepOfBound(double bound);

    double after(double step);

    double keyOf(double step);

    /** The steps that {@code hard_bounds} allow. */
    DoublePredicate within(double min, double max);
}
