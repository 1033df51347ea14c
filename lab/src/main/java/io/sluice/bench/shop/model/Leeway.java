package io.sluice.bench.shop.model;

/** The least and the most that a figure can be. */
record Leeway(double least, double most) {
    static final Leeway ZERO = exactly(0);

    static Leeway exactly(double value) {
        return new Leeway(value, value);
    }

    Leeway plus(Leeway other) {
        return new Leeway(least + other.least, most + other.most);
    }

    /** The factor is not negative. */
    Leeway times(double factor) {
        return new Leeway(least * factor, most * factor);
    }

    Leeway max(Leeway other) {
        return new Leeway(Math.max(least, other.least), Math.max(most, other.most));
    }

    Leeway min(Leeway other) {
        return new Leeway(Math.min(least, other.least), Math.min(most, other.most));
    }

    Leeway or(Leeway other) {
        return new Leeway(Math.min(least, other.least), Math.max(most, other.most));
    }

    /** For figures that are not negative, and were rounded by up to that share. */
    Leeway widened(double share) {
        return new Leeway(least * (1 - share), most * (1 + share));
    }

    boolean allows(double value) {
        return value >= least && value <= most;
    }

    @Override
    public String toString() {
        return least == most ? String.valueOf(least) : least + " to " + most;
    }
}
