package io.sluice.script.library;

/** The curves that scripts for scores call by name. */
public final class Scores {
    private Scores() {}

    @Static(Library.class)
    public static double saturation(double value, double pivot) {
        return value / (pivot + value);
    }

    @Static(Library.class)
    public static double sigmoid(double value, double pivot, double exponent) {
        double raised = Math.pow(value, exponent);
        return raised / (Math.pow(pivot, exponent) + raised);
    }

    @Static(Library.class)
    public static double decayNumericLinear(double origin, double scale, double offset, double decay, double value) {
        return Math.max(0, 1 - (1 - decay) * scales(origin, scale, offset, value));
    }

    @Static(Library.class)
    public static double decayNumericExp(double origin, double scale, double offset, double decay, double value) {
        return Math.exp(Math.log(decay) * scales(origin, scale, offset, value));
    }

    @Static(Library.class)
    public static double decayNumericGauss(double origin, double scale, double offset, double decay, double value) {
        double scales = scales(origin, scale, offset, value);
        return Math.exp(Math.log(decay) * scales * scales);
    }

    private static double scales(double origin, double scale, double offset, double value) {
        return Math.max(0, Math.abs(value - origin) - offset) / scale;
    }
}
