package io.sluice.script.runtime;

import java.util.AbstractMap;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A map of a search's parameters. Threads share it, so it cannot be changed. */
public final class SharedMap extends AbstractMap<String, Object> implements StandIn {
    private final Map<String, Object> members;
    private final @Nullable NameTable<Object> table;

    public SharedMap(Map<String, Object> members) {
        this.members = Collections.unmodifiableMap(members);
        this.table = members.size() <= NameTable.MAX_SIZE ? new NameTable<>(members.size()) : null;
        if (table != null) members.forEach(table::add);
    }

    @Override
    public @Nullable Object get(@Nullable Object key) {
        return key instanceof String name ? get(name) : null;
    }

    @Nullable
    Object get(String name) {
        return table != null ? table.get(name) : members.get(name);
    }

    @Override
    public boolean containsKey(@Nullable Object key) {
        return key instanceof String && members.containsKey(key);
    }

    @Override
    public int size() {
        return members.size();
    }

    @Override
    public Set<Entry<String, Object>> entrySet() {
        return members.entrySet();
    }

    @Override
    public Class<?> standsFor() {
        return HashMap.class;
    }
}
