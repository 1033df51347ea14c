package io.sluice.script.runtime;

import org.jspecify.annotations.Nullable;

/**
 * A few values by name. The JDK's maps call {@code hashCode} and {@code equals} through a table, since they hold all kinds of keys.
 * Here both are inlined, which a script that looks up a dozen names for each document needs.
 */
public final class NameTable<V> {
    /** Names can be chosen to collide, so it stays small. */
    public static final int MAX_SIZE = 32;

    private static final int SLOTS = 8 * MAX_SIZE;

    private final @Nullable String[] names;
    private final @Nullable Object[] values;
    private int size;

    /** The capacity is at most {@link #MAX_SIZE}. */
    public NameTable(int capacity) {
        int slots = Math.min(SLOTS, 16 * Integer.highestOneBit(capacity + 1));
        this.names = new String[slots];
        this.values = new Object[slots];
    }

    public int size() {
        return size;
    }

    /** Most names are a script's constants or its parameters, and so are the very strings that it holds. */
    @SuppressWarnings({"unchecked", "ReferenceEquality", "StringEquality"})
    public @Nullable V get(String name) {
        int slot = name.hashCode() & (names.length - 1);
        return (V) values[names[slot] == name ? slot : slotOf(name)];
    }

    /** The name must be new, and there must be room. */
    public void add(String name, @Nullable V value) {
        int slot = slotOf(name);
        names[slot] = name;
        values[slot] = value;
        size++;
    }

    private int slotOf(String name) {
        int mask = names.length - 1;
        for (int slot = name.hashCode() & mask; ; slot = (slot + 1) & mask) {
            String found = names[slot];
            if (found == null || name.equals(found)) return slot;
        }
    }
}
