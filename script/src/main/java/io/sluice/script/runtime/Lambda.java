package io.sluice.script.runtime;

import org.jspecify.annotations.Nullable;

/** A function that a script passes to a method. The types of a method's parameters tell the compiler how many values it takes. */
public final class Lambda {
    private Lambda() {}

    public interface OfNone {
        @Nullable
        Object call(Run run);
    }

    public interface OfOne {
        @Nullable
        Object call(@Nullable Object value, Run run);

        default boolean test(@Nullable Object value, Run run) {
            return Casts.asBoolean(call(value, run));
        }
    }

    public interface OfTwo {
        @Nullable
        Object call(@Nullable Object first, @Nullable Object second, Run run);
    }

    public static OfNone ofNone(Program program, int number, Object[] captured, Run made) {
        made.allocateElements(1L + captured.length);
        return run -> program.lambda(number, captured, null, null, run);
    }

    public static OfOne ofOne(Program program, int number, Object[] captured, Run made) {
        made.allocateElements(1L + captured.length);
        return (value, run) -> program.lambda(number, captured, value, null, run);
    }

    public static OfTwo ofTwo(Program program, int number, Object[] captured, Run made) {
        made.allocateElements(1L + captured.length);
        return (first, second, run) -> program.lambda(number, captured, first, second, run);
    }
}
