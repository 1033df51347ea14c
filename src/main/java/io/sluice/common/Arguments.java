package io.sluice.common;

/** Checks a command's options. The message is the one line that the user sees. */
public final class Arguments {
    private Arguments() {}

    public static void require(boolean condition, String message) {
        if (!condition) throw new IllegalArgumentException(message);
    }
}
