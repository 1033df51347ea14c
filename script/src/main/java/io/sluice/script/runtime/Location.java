package io.sluice.script.runtime;

/** The value of a {@code geo_point}. */
public interface Location {
    double latitude();

    double longitude();

    double metresTo(double latitude, double longitude);
}
