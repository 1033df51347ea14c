package io.sluice.search.column;

/**
 * The sizes from which a fast path repays preparing it. With the system property {@value #EAGER} they are lowered, so that
 * tests and {@code sluice check} take those paths on a few documents. That is slower, and changes no answer,
 * so it is off, and only for testing. journal/counting.md and journal/best-hits.md describe the paths.
 */
public final class Thresholds {
    public static final String EAGER = "sluice.search.eager";

    private Thresholds() {}

    /** It reads the property each time, so ask once for a search or a segment, and not for each document. */
    public static int size(int normal, int lowered) {
        return Boolean.getBoolean(EAGER) ? lowered : normal;
    }
}
