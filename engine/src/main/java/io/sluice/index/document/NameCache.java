package io.sluice.index.document;

import org.jspecify.annotations.Nullable;

/**
 * Stands in front of a map by the names of fields, which indexing asks for each value. The JDK's maps have keys of so many kinds
 * that they are compiled with no knowledge of strings. Any thread may call it, and at worst misses what another has put.
 */
public final class NameCache<V> {
    private static final int SLOTS = 128;

    private record Entry<V>(String name, V value) {}

    @SuppressWarnings("unchecked")
    private final @Nullable Entry<V>[] entries = (Entry<V>[]) new Entry<?>[SLOTS];

    public @Nullable V find(String name) {
        Entry<V> entry = entries[slotOf(name)];
        return entry != null && entry.name.equals(name) ? entry.value : null;
    }

    /** It keeps the value unless another name has its slot. A name's value must never change. */
    public V offer(String name, V value) {
        if (entries[slotOf(name)] == null) entries[slotOf(name)] = new Entry<>(name, value);
        return value;
    }

    private static int slotOf(String name) {
        int hash = name.hashCode();
        return (hash ^ hash >>> 7) & (SLOTS - 1);
    }
}
