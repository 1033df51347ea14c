package io.sluice.script.runtime;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Which collections were stored in one table under one hash. To remove one, the JDK's iterator compares it with the others, whatever
 * they have grown to. Their hashes may have changed by then, so no look-up could find them.
 */
public final class Collisions {
    private static final int PAIR_BYTES = 16;

    private final IdentityHashMap<Object, List<Object>> rivals = new IdentityHashMap<>();

    private Collisions() {}

    static void note(Object key, List<Object> stored, Run run) {
        run.allocateElements(2);
        run.allocate((long) PAIR_BYTES * stored.size());
        if (run.collisions == null) run.collisions = new Collisions();
        run.collisions.rivalsOf(key).addAll(stored);
        for (Object rival : stored) run.collisions.rivalsOf(rival).add(key);
    }

    private List<Object> rivalsOf(Object key) {
        return rivals.computeIfAbsent(key, _ -> new ArrayList<>(1));
    }

    /** Call it just before an iterator removes this element of a set, or entry of a map. */
    public static void payForRemoval(@Nullable Object element, Run run) {
        Collisions known = run.collisions;
        if (known == null) return;
        known.payFor(element, run);
        if (element instanceof Map.Entry<?, ?> entry) known.payFor(entry.getKey(), run);
    }

    private void payFor(@Nullable Object key, Run run) {
        if (key != null) compare(key, rivals.getOrDefault(key, List.of()), run);
    }

    static void compare(Object key, List<Object> others, Run run) {
        for (Object other : others) {
            var _ = ScriptValues.same(key, other, run);
        }
    }
}
