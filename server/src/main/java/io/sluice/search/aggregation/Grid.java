package io.sluice.search.aggregation;

import io.sluice.error.SluiceException;
import java.util.function.DoublePredicate;

/** Where a histogram's buckets begin. A bucket's <em>step</em> is a number that stands for it, in the order of the keys. */
interface Grid {
    double stepOf(double value);

    /** The step that one of the {@code extended_bounds} reaches. */
    double stepOfBound(double bound);

    double after(double step);

    double keyOf(double step);

    /** The steps that {@code hard_bounds} allow. */
    DoublePredicate within(double min, double max);

    /** Buckets of one width. A step is the number of widths from the offset to the key. */
    record Even(double interval, double offset) implements Grid {
        public Even {
            if (interval <= 0) throw SluiceException.illegalArgument("[interval] must be >0 for histogram aggregation");
        }

        @Override
        public double stepOf(double value) {
            // Adding zero turns -0.0 into 0.0.
            return Math.floor((value - offset) / interval) + 0.0;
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
            return step * interval + offset;
        }

        @Override
        public DoublePredicate within(double min, double max) {
            return step -> step * interval >= min && step * interval <= max;
        }
    }
}
