package io.sluice.script.runtime;

import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Compares and hashes within a script's meters. Sixty lines can build a list that holds another twice, sixty levels deep, and nothing
 * could stop the JDK's {@code equals} or {@code hashCode} on it. So values are compared here, a step at a time, and whatever a table of
 * the JDK will do with a key is first done in the same way here.
 */
public final class ScriptValues {
    public static final int MAX_DEPTH = 100;

    /** Stands in for a key in a look-up, and pays for each comparison that the table makes. */
    private static final class Probe {
        private final Object key;
        private final int depth;
        private final Run run;
        private Consumer<Object> onRival = _ -> {};
        private boolean found;

        Probe(Object key, int depth, Run run) {
            this.key = key;
            this.depth = depth;
            this.run = run;
        }

        @Override
        public int hashCode() {
            walk(key, depth, run);
            return key.hashCode();
        }

        @Override
        @SuppressWarnings("ReferenceEquality")
        public boolean equals(@Nullable Object stored) {
            found = stored == key || same(key, stored, depth, run);
            if (!found && stored != null && isContainer(stored)) onRival.accept(stored);
            return found;
        }
    }

    private ScriptValues() {}

    public static boolean same(@Nullable Object a, @Nullable Object b, Run run) {
        if (a instanceof String text) {
            run.read(text);
            return text.equals(b);
        }
        return isContainer(a) ? same(a, b, 0, run) : Objects.equals(a, b);
    }

    /** It pays for all that the JDK's collections would do, so its steps bound their work too. */
    @SuppressWarnings("ReferenceEquality")
    private static boolean same(@Nullable Object a, @Nullable Object b, int depth, Run run) {
        requireShallow(depth);
        run.step();
        if (a == null || !isContainer(a)) return same(a, b, run);
        // A table whose key has changed cannot find it, and yet equals itself.
        return sameContents(a, b, depth, run) || a == b;
    }

    private static boolean sameContents(Object a, @Nullable Object b, int depth, Run run) {
        return switch (a) {
            case List<?> list -> b instanceof List<?> other && sameLists(list, other, depth + 1, run);
            case Set<?> set -> b instanceof Set<?> other && sameSets(set, other, depth + 1, run);
            case Map<?, ?> map -> b instanceof Map<?, ?> other && sameMaps(map, other, depth + 1, run);
            case Map.Entry<?, ?> entry ->
                b instanceof Map.Entry<?, ?> other
                        && same(entry.getKey(), other.getKey(), depth + 1, run)
                        && same(entry.getValue(), other.getValue(), depth + 1, run);
            case Wrapper wrapper ->
                b instanceof Wrapper other
                        && wrapper.name().equals(other.name())
                        && same(wrapper.held(), other.held(), depth + 1, run);
            // A map's values are equal only to themselves.
            default -> a.equals(b);
        };
    }

    private static boolean sameLists(List<?> list, List<?> other, int depth, Run run) {
        Iterator<?> others = other.iterator();
        for (Object element : list) if (!others.hasNext() || !same(element, others.next(), depth, run)) return false;
        return !others.hasNext();
    }

    private static boolean sameSets(Set<?> set, Set<?> other, int depth, Run run) {
        if (set.size() != other.size()) return false;
        try {
            for (Object element : other) if (!has(set, element, depth, run)) return false;
            return true;
        } catch (ClassCastException | NullPointerException _) {
            // A sorted set cannot hold what it cannot compare.
            return false;
        }
    }

    private static boolean sameMaps(Map<?, ?> map, Map<?, ?> other, int depth, Run run) {
        if (map.size() != other.size()) return false;
        try {
            for (Map.Entry<?, ?> entry : map.entrySet()) {
                Object key = probe(entry.getKey(), depth, run);
                long before = run.steps();
                if (!same(entry.getValue(), other.get(key), depth, run)) return false;
                if (entry.getValue() != null) continue;
                // The JDK would now look the key up a second time.
                run.step(run.steps() - before);
                if (!(key instanceof Probe probe ? probe.found : other.containsKey(key))) return false;
            }
            return true;
        } catch (ClassCastException | NullPointerException _) {
            return false;
        }
    }

    public static boolean has(Set<?> set, @Nullable Object element, Run run) {
        return has(set, element, 0, run);
    }

    private static boolean has(Set<?> set, @Nullable Object element, int depth, Run run) {
        run.step();
        if (!(element instanceof Map.Entry<?, ?> entry) || set instanceof HashSet)
            return set.contains(probe(element, depth, run));
        // A map's entries take no probe, and each does the comparing itself.
        walk(entry, depth, run);
        if (!isContainer(entry.getKey()) && !isContainer(entry.getValue())) return set.contains(entry);
        for (Object stored : set) {
            run.step();
            if (!(stored instanceof Map.Entry<?, ?> candidate)) continue;
            // A sorted map takes two builders of one text for the same key.
            if (entry.getKey() instanceof StringBuilder || same(entry.getKey(), candidate.getKey(), depth, run)) {
                // Sets differ in which of the two they ask, and so does the work.
                var _ = same(candidate.getKey(), entry.getKey(), depth + 1, run);
                var _ = same(candidate.getValue(), entry.getValue(), depth + 1, run);
                var _ = same(entry.getValue(), candidate.getValue(), depth + 1, run);
            }
        }
        return set.contains(entry);
    }

    private static @Nullable Object probe(@Nullable Object key, int depth, Run run) {
        if (key instanceof String text) run.read(text);
        return key != null && isContainer(key) ? new Probe(key, depth, run) : key;
    }

    /** Returns the key, once it is paid for that the map hashes it and compares it with its own. */
    public static @Nullable Object keyFor(Map<?, ?> map, @Nullable Object key, Run run) {
        if (key instanceof String text) run.read(text);
        else rehearse(map, key, run);
        return key;
    }

    private static void rehearse(Map<?, ?> map, @Nullable Object key, Run run) {
        // An empty map would not hash the probe.
        walk(key, 0, run);
        if (isContainer(key)) {
            var _ = map.containsKey(probe(key, 0, run));
        }
    }

    /** Pays for a look-up, and tells of each other collection that the table holds under the same hash. */
    static void rehearse(Set<?> keys, Object key, Consumer<Object> onRival, Run run) {
        walk(key, 0, run);
        Probe probe = new Probe(key, 0, run);
        probe.onRival = onRival;
        var _ = keys.contains(probe);
    }

    /** As {@link #keyFor}, for a set. */
    public static @Nullable Object elementFor(Set<?> set, @Nullable Object element, Run run) {
        walk(element, 0, run);
        if (isContainer(element)) {
            var _ = has(set, element, run);
        }
        return element;
    }

    public static int hash(@Nullable Object value, Run run) {
        walk(value, 0, run);
        return Objects.hashCode(value);
    }

    /** Whether it holds other values. */
    public static boolean isContainer(@Nullable Object value) {
        return !(value instanceof Number)
                && (value instanceof Collection
                        || value instanceof Map
                        || value instanceof Map.Entry
                        || value instanceof Wrapper);
    }

    /** Pays for a hash. */
    private static void walk(@Nullable Object value, int depth, Run run) {
        requireShallow(depth);
        run.step();
        switch (value) {
            case null -> {}
            case Number _ -> {}
            case String text -> run.read(text);
            case Collection<?> elements -> {
                for (Object element : elements) walk(element, depth + 1, run);
            }
            case Map<?, ?> map -> {
                for (Map.Entry<?, ?> entry : map.entrySet()) walk(entry, depth, run);
            }
            case Map.Entry<?, ?> entry -> {
                walk(entry.getKey(), depth + 1, run);
                walk(entry.getValue(), depth + 1, run);
            }
            case Wrapper wrapper -> walk(wrapper.held(), depth + 1, run);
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
        if (a instanceof CharSequence text) run.read(text);
        return ((Comparable<Object>) Objects.requireNonNull(a, "cannot compare null"))
                .compareTo(Objects.requireNonNull(b, "cannot compare null"));
    }
}
