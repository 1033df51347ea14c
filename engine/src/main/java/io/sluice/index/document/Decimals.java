package io.sluice.index.document;

import java.util.stream.LongStream;

/**
 * Spells a float with so many digits after the point. That is how clients write nearly every number of a vector, whether they round it,
 * or print the shortest text for a float or for a double. Stored sources depend on its result to the last digit, so it may never change.
 */
final class Decimals {
    /** A long holds no higher power of five. */
    static final int MOST_PLACES = 27;

    /** The most that it writes. */
    static final int MOST_BYTES = MOST_PLACES + "-0.".length();

    private static final int FRACTION_BITS = 23;
    private static final long[] FIVES =
            LongStream.iterate(1, power -> 5 * power).limit(MOST_PLACES + 1).toArray();

    private Decimals() {}

    /** Writes it so that it ends where the array does, and returns where it starts. Negative if it has too many digits. */
    static int spell(float number, int places, byte[] out) {
        long digits = digitsOf(Math.abs(number), places);
        if (digits < 0) return -1;
        int at = out.length;
        for (int written = 0; written <= places || digits > 0; written++, digits /= 10) {
            if (written == places && places > 0) out[--at] = '.';
            out[--at] = (byte) ('0' + digits % 10);
        }
        if (Float.floatToRawIntBits(number) < 0) out[--at] = '-';
        return at;
    }

    /** The number times ten to that power, rounded half to even. */
    private static long digitsOf(float number, int places) {
        if (number == 0) return 0;
        long significand = (Float.floatToRawIntBits(number) & ((1 << FRACTION_BITS) - 1)) | (1 << FRACTION_BITS);
        long high = Math.multiplyHigh(significand, FIVES[places]);
        long low = significand * FIVES[places];
        int shift = FRACTION_BITS - Math.getExponent(number) - places;
        if (shift <= 0) return high == 0 && -shift < Long.numberOfLeadingZeros(low) ? low << -shift : -1;
        if (shift >= Long.SIZE || high >>> (shift - 1) != 0) return -1;
        long whole = (high << (Long.SIZE - shift)) | (low >>> shift);
        long fraction = low << (Long.SIZE - shift);
        return whole + (fraction == Long.MIN_VALUE ? whole & 1 : fraction >>> (Long.SIZE - 1));
    }
}
