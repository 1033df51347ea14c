package io.sluice.script.batch;

/** What a {@link BatchProgram} can do to its lanes. An unknown operand gives an unknown result, unless that says otherwise. */
public enum Operation {
    ADD((a, b, _, out, size) -> {
        for (int i = 0; i < size; i++) out[i] = a[i] + b[i];
    }),
    SUBTRACT((a, b, _, out, size) -> {
        for (int i = 0; i < size; i++) out[i] = a[i] - b[i];
    }),
    MULTIPLY((a, b, _, out, size) -> {
        for (int i = 0; i < size; i++) out[i] = a[i] * b[i];
    }),
    DIVIDE((a, b, _, out, size) -> {
        for (int i = 0; i < size; i++) out[i] = a[i] / b[i];
    }),
    REMAINDER((a, b, _, out, size) -> {
        for (int i = 0; i < size; i++) out[i] = a[i] % b[i];
    }),
    MIN((a, b, _, out, size) -> {
        for (int i = 0; i < size; i++) out[i] = Math.min(a[i], b[i]);
    }),
    MAX((a, b, _, out, size) -> {
        for (int i = 0; i < size; i++) out[i] = Math.max(a[i], b[i]);
    }),
    POW((a, b, _, out, size) -> {
        for (int i = 0; i < size; i++) out[i] = Double.isNaN(a[i]) ? Double.NaN : Math.pow(a[i], b[i]);
    }),
    ABS((a, _, _, out, size) -> {
        for (int i = 0; i < size; i++) out[i] = Math.abs(a[i]);
    }),
    SIGNUM((a, _, _, out, size) -> {
        for (int i = 0; i < size; i++) out[i] = Math.signum(a[i]);
    }),
    FLOOR((a, _, _, out, size) -> {
        for (int i = 0; i < size; i++) out[i] = Math.floor(a[i]);
    }),
    CEIL((a, _, _, out, size) -> {
        for (int i = 0; i < size; i++) out[i] = Math.ceil(a[i]);
    }),
    SQRT((a, _, _, out, size) -> {
        for (int i = 0; i < size; i++) out[i] = Math.sqrt(a[i]);
    }),
    // The Vector API has these four too, but rounds them differently.
    EXP((a, _, _, out, size) -> {
        for (int i = 0; i < size; i++) out[i] = Math.exp(a[i]);
    }),
    LOG((a, _, _, out, size) -> {
        for (int i = 0; i < size; i++) out[i] = Math.log(a[i]);
    }),
    LOG10((a, _, _, out, size) -> {
        for (int i = 0; i < size; i++) out[i] = Math.log10(a[i]);
    }),
    LOG1P((a, _, _, out, size) -> {
        for (int i = 0; i < size; i++) out[i] = Math.log1p(a[i]);
    }),

    /** After adding, subtracting, multiplying or dividing two floats as doubles, this gives what floats would have. */
    TO_FLOAT((a, _, _, out, size) -> {
        for (int i = 0; i < size; i++) out[i] = (float) a[i];
    }),

    /** Drops the fraction. It is unknown unless it is nearer to zero than the second operand. */
    TO_WHOLE((a, b, _, out, size) -> {
        for (int i = 0; i < size; i++) out[i] = Math.abs(a[i]) < b[i] ? (double) (long) a[i] : Double.NaN;
    }),

    /** Unknown below zero. */
    NOT_NEGATIVE((a, _, _, out, size) -> {
        for (int i = 0; i < size; i++) out[i] = a[i] >= 0 ? a[i] : Double.NaN;
    }),

    /** The first operand, which is unknown unless the second is finite. */
    GUARD((a, b, _, out, size) -> {
        for (int i = 0; i < size; i++) out[i] = a[i] - zeroIfFinite(b[i]);
    }),

    /** The second operand where the first is 1, and the third where it is 0. The other may be unknown. */
    SELECT((a, b, c, out, size) -> {
        // Documents come in no order, so a branch could not be predicted.
        for (int i = 0; i < size; i++) {
            long ones = Double.doubleToRawLongBits(a[i]) << 2 >> 63;
            long chosen = (Double.doubleToRawLongBits(b[i]) & ones) | (Double.doubleToRawLongBits(c[i]) & ~ones);
            out[i] = Double.longBitsToDouble(chosen) - zeroIfFinite(a[i]);
        }
    });

    /** Each is a method of its own, which the compiler turns into vector instructions. The result may be an operand's array. */
    @FunctionalInterface
    interface Loop {
        void run(double[] a, double[] b, double[] c, double[] out, int size);
    }

    @SuppressWarnings("ImmutableEnumChecker")
    final Loop loop;

    Operation(Loop loop) {
        this.loop = loop;
    }

    @SuppressWarnings("IdentityBinaryExpression")
    private static double zeroIfFinite(double value) {
        return value - value;
    }
}
