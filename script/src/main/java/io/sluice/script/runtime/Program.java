package io.sluice.script.runtime;

import org.jspecify.annotations.Nullable;

/** What the compiler's classes extend. Each overrides the entry that its context calls, so that no result is boxed. */
public abstract class Program {
    public @Nullable Object value(Run run) {
        throw new UnsupportedOperationException();
    }

    public double number(Run run) {
        throw new UnsupportedOperationException();
    }

    public boolean test(Run run) {
        throw new UnsupportedOperationException();
    }

    /** Runs the script's lambda of that number. */
    public @Nullable Object lambda(
            int number, Object[] captured, @Nullable Object first, @Nullable Object second, Run run) {
        throw new UnsupportedOperationException();
    }
}
