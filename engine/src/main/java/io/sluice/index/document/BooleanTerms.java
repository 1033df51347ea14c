package io.sluice.index.document;

/** The terms of a boolean field, whose doc values are 0 and 1. They sort in the same order. */
public final class BooleanTerms {
    private BooleanTerms() {}

    public static String of(boolean value) {
        return value ? "T" : "F";
    }
}
