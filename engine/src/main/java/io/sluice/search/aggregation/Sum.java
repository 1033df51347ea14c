package io.sluice.search.aggregation;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.search.syntax.Scalars;

/**
 * A sum of doubles that also sums what rounding drops, and so has about twice their precision. Neither the order of the values
 * nor taking some out again shows in the result, unless they cancel each other to that many digits.
 */
final class Sum {
    private double rounded;
    private double dropped;

    /** Knuth's two-sum. */
    void add(double value) {
        double next = rounded + value;
        double added = next - rounded;
        dropped += (rounded - (next - added)) + (value - added);
        rounded = next;
    }

    /** Adds another sum's two parts. */
    void add(double otherRounded, double otherDropped) {
        add(otherRounded);
        dropped += otherDropped;
    }

    void add(Sum other, int sign) {
        add(sign * other.rounded, sign * other.dropped);
    }

    void save(Encoder out) {
        Scalars.writeDouble(rounded, out);
        Scalars.writeDouble(dropped, out);
    }

    void restore(Decoder in) {
        rounded = Scalars.readDouble(in);
        dropped = Scalars.readDouble(in);
    }

    double value() {
        return Double.isFinite(rounded) ? rounded + dropped : rounded;
    }
}
