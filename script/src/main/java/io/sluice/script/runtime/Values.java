package io.sluice.script.runtime;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Pays for comparing and hashing, before the JDK does either. Sixty lines can build a list that holds another twice, sixty levels
 * deep, and nothing could stop its {@code hashCode}.
 */
public final class Values {
    public static final int MAX_DEPTH = 100;

    private Values() {}

    public static boolean same(@Nullable Object a, @Nullable Object b, Run run) {
        if (a instanceof String text) {
            run.read(text);
            return text.equals(b);
        }
        if (a == null || b == null) return a == null && b == null;
        if (isContainer(a)) {
            walk(a, 0, false, run);
            walk(b, 0, false, run);
        }
        return Objects.equals(a, b);
    }

    /** Returns the value, which may then be hashed, and compared with a map's keys. */
    public static @Nullable Object key(@Nullable Object value, Run run) {
        if (value instanceof String text) run.read(text);
        else walk(value, 0, true, run);
        return value;
    }

    private static boolean isContainer(Object value) {
        return !(value instanceof Number)
                && (value instanceof Collection || value instanceof Map || value instanceof Map.Entry);
    }

    private static void walk(@Nullable Object value, int depth, boolean isKey, Run run) {
        requireShallow(depth);
        run.step();
        switch (value) {
            case null -> {}
            case Number _ -> {}
            case String text -> run.read(text);
            case Collection<?> elements -> {
                // A set's equals hashes the other's elements, which may have grown since they were paid for.
                if (isKey && !(elements instanceof List))
                    throw new IllegalArgumentException("a set cannot be a key, or an element of a set");
                for (Object element : elements) walk(element, depth + 1, isKey, run);
            }
            case Map<?, ?> map -> {
                for (Map.Entry<?, ?> entry : map.entrySet()) walk(entry, depth, isKey, run);
            }
            case Map.Entry<?, ?> entry -> {
                walk(entry.getKey(), depth + 1, isKey, run);
                walk(entry.getValue(), depth + 1, isKey, run);
            }
            default -> {}
        }
    }

    public static void requireShallow(int depth) {
        if (depth > MAX_DEPTH)
            throw new IllegalArgumentException("a value holds itself, or is nested more than " + MAX_DEPTH + " deep");
    }

    /** The natural order of numbers, strings and dates. */
    @SuppressWarnings("unchecked")
    public static int compare(@Nullable Object a, @Nullable Object b, Run run) {
        run.step();
        if (a instanceof String text) run.read(text);
        return ((Comparable<Object>) Objects.requireNonNull(a, "cannot compare null"))
                .compareTo(Objects.requireNonNull(b, "cannot compare null"));
    }
}
