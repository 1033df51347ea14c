package io.sluice.script.runtime;

import org.jspecify.annotations.Nullable;

/** Ends a script. It is an error, so that no {@code catch} of the script takes it. */
public final class Halt extends Error {
    /** For a failure that is not the script's own, such as a cancellation or a damaged file. */
    public Halt(Exception outside) {
        this(null, outside);
    }

    private Halt(@Nullable String reason, @Nullable Exception outside) {
        super(reason, outside, false, false);
    }

    public static Halt overLimit(String reason) {
        return new Halt(reason, null);
    }
}
