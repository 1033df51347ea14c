package io.sluice.launch;

import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Assumptions;

/** The programs and kernel features that some tests need. */
public final class Tools {
    private Tools() {}

    /** Skips the test in a plain Maven run. Under bin/test, which must leave nothing out, it fails. */
    public static void missing(String what) {
        if (Boolean.getBoolean("tools.required")) Assertions.fail(what);
        Assumptions.abort(what);
    }
}
