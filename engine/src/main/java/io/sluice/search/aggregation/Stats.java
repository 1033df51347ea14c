package io.sluice.search.aggregation;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.search.syntax.Scalars;

/** The count, sum, least and greatest of some numbers. */
class Stats {
    long count;
    private Sum sum = new Sum();
    private double min = Double.POSITIVE_INFINITY;
    private double max = Double.NEGATIVE_INFINITY;

    // How many values are at each end, so that some of them can be taken out.
    private long atMin;
    private long atMax;

    final void add(double value) {
        count++;
        sum.add(value);
        if (value <= min || value >= max) reach(value, 1, value, 1);
    }

    final void add(double[] values, int size) {
        count += size;
        if (!DoubleLanes.sum(values, size, min, max, sum)) return;
        for (int i = 0; i < size; i++) {
            if (values[i] <= min || values[i] >= max) reach(values[i], 1, values[i], 1);
        }
    }

    private void reach(double least, long atLeast, double most, long atMost) {
        int below = Double.compare(least, min);
        if (below <= 0) {
            atMin = below < 0 ? atLeast : atMin + atLeast;
            min = least;
        }
        int above = Double.compare(most, max);
        if (above >= 0) {
            atMax = above > 0 ? atMost : atMax + atMost;
            max = most;
        }
    }

    /** Adds the other's values, or takes them out. That fails if it takes the last at either end, since the next is not known. */
    final boolean addAll(Stats other, int sign) {
        count += sign * other.count;
        sum.add(other.sum, sign);
        reach(other.min, sign * other.atMin, other.max, sign * other.atMax);
        if (count == 0) {
            sum = new Sum();
            min = Double.POSITIVE_INFINITY;
            max = Double.NEGATIVE_INFINITY;
        }
        return sign > 0 || min > max || (atMin > 0 && atMax > 0 && Double.isFinite(sum.value()));
    }

    final double value(String name) {
        return switch (name) {
            case "min" -> min;
            case "max" -> max;
            case "sum" -> sum.value();
            case "avg" -> sum.value() / (double) count;
            default -> (double) count;
        };
    }

    /** The mean of equal values is exactly that value, however their sum was rounded. */
    final double meanWithinEnds() {
        return Math.min(max, Math.max(min, sum.value() / (double) count));
    }

    final void write(Encoder out) {
        out.number(count);
        Scalars.writeDouble(min, out);
        Scalars.writeDouble(max, out);
        Scalars.writeDouble(sum.value(), out);
    }

    /** Adds what another node wrote. Nothing is taken out after that. */
    public final void add(Decoder in) {
        count += in.number();
        reach(Scalars.readDouble(in), 1, Scalars.readDouble(in), 1);
        sum.add(Scalars.readDouble(in));
    }

    public final void save(SavedBuckets.Out out) {
        Scalars.writeDouble(min, out.bytes());
        Scalars.writeDouble(max, out.bytes());
        sum.save(out.bytes().number(count).number(atMin).number(atMax));
    }

    public final void restore(SavedBuckets.In in) {
        min = Scalars.readDouble(in.bytes());
        max = Scalars.readDouble(in.bytes());
        count = in.bytes().number();
        atMin = in.bytes().number();
        atMax = in.bytes().number();
        sum.restore(in.bytes());
    }
}
