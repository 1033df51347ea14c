package io.sluice.script;

import io.sluice.error.SluiceException;
import io.sluice.script.runtime.Halt;
import io.sluice.script.runtime.Program;
import io.sluice.script.runtime.Run;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a script for one document after another. One thread at a time may use it. A script that fails, or passes a limit, gives a 400
 * with its position. What the run's listener throws is passed on.
 */
public final class Runner {
    private final String source;
    private final Program program;
    private final Run run;

    /** The caller sets the run's variables. */
    public Runner(Compiled script, Run run) {
        this.source = script.source;
        this.program = script.result.program();
        this.run = run;
    }

    /** The seed tells this document's random numbers from those of others. */
    public double number(long seed) {
        try {
            run.begin(seed);
            return program.number(run);
        } catch (Exception | Halt e) {
            throw failure(e);
        }
    }

    public boolean test(long seed) {
        try {
            run.begin(seed);
            return program.test(run);
        } catch (Exception | Halt e) {
            throw failure(e);
        }
    }

    /**
     * Converts the result within the script's limits, since it may be far larger than the memory that it takes. What {@code use} returns
     * must hold none of the script's collections.
     */
    public <T extends @Nullable Object> T value(long seed, Function<@Nullable Object, T> use) {
        try {
            run.begin(seed);
            return use.apply(program.value(run));
        } catch (Exception | Halt e) {
            throw failure(e);
        }
    }

    /** Makes a script's input within its limits. */
    <T> T within(Supplier<T> work) {
        try {
            return work.get();
        } catch (Halt e) {
            throw failure(e);
        }
    }

    private RuntimeException failure(Throwable thrown) {
        int offset = run.recover(0);
        if (thrown instanceof Halt && thrown.getCause() instanceof RuntimeException outside) return outside;
        if (thrown instanceof Halt && thrown.getCause() instanceof IOException unreadable)
            return new UncheckedIOException(unreadable);
        if (thrown instanceof SluiceException refusal) return refusal;
        String type = thrown instanceof Halt
                ? "painless_error"
                : thrown.getClass()
                        .getSimpleName()
                        .replaceAll("(?<=[a-z])(?=[A-Z])", "_")
                        .toLowerCase(Locale.ROOT);
        String fallback = thrown instanceof UnsupportedOperationException
                ? "the value cannot be changed"
                : type.replace('_', ' ');
        return ScriptErrors.of(
                "runtime", source, offset, type, Objects.requireNonNullElse(thrown.getMessage(), fallback));
    }
}
