package io.sluice.mapping.field;

/** The units of a distance on Earth. */
public final class DistanceUnit {
    private DistanceUnit() {}

    /** NaN if there is no such unit. */
    public static double metres(String unit) {
        return switch (unit) {
            case "mm", "millimeters" -> 0.001;
            case "cm", "centimeters" -> 0.01;
            case "", "m", "meters" -> 1;
            case "km", "kilometers" -> 1000;
            case "in", "inch" -> 0.0254;
            case "ft", "feet" -> 0.3048;
            case "yd", "yards" -> 0.9144;
            case "mi", "miles" -> 1609.344;
            case "NM", "nmi", "nauticalmiles" -> 1852;
            default -> Double.NaN;
        };
    }
}
