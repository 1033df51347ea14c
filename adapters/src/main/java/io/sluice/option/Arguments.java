package io.sluice.option;

/** Checks a command's options. The message is the one line that the user sees. */
public final class Arguments {
    private Arguments() {}

    /** A mistake on the command line, which has an exit code of its own. */
    public static final class MistakeException extends IllegalArgumentException {
        public MistakeException(String message) {
            super(message);
        }
    }

    public static void require(boolean condition, String message) {
        if (!condition) throw new MistakeException(message);
    }
}
