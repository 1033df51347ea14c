package io.sluice.script;

import io.sluice.json.RawJson;
import io.sluice.script.runtime.Run;
import io.sluice.script.runtime.StandIn;
import java.util.AbstractMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An object of a source. A member is decoded when a script first reads it, and keeps its spelling unless its value changes. */
final class SourceMap extends AbstractMap<Object, Object> implements StandIn {
    private final RawJson text;
    private final Map<String, RawJson> original;

    /** A member that has not been read is still a {@link RawJson}. */
    private final Map<Object, Object> members;

    private final Run run;

    SourceMap(RawJson text, Run run) {
        run.allocate(text.length());
        this.text = text;
        this.original = text.members();
        run.allocateElements(2L * original.size());
        // As in OpenSearch, only a source that will be written keeps its order. Adding them singly gives the same
        // table.
        this.members = run.writesSource() ? LinkedHashMap.newLinkedHashMap(original.size()) : new HashMap<>();
        original.forEach(members::put);
        this.run = run;
    }

    @Override
    public @Nullable Object get(@Nullable Object name) {
        Object value = members.get(name);
        if (!(value instanceof RawJson raw)) return value;
        Object decoded = JsonValues.ofSource(raw, run);
        members.put(name, decoded);
        return decoded;
    }

    @Override
    public boolean containsKey(@Nullable Object name) {
        return members.containsKey(name);
    }

    @Override
    public @Nullable Object put(Object name, Object value) {
        Object old = get(name);
        members.put(name, value);
        return old;
    }

    @Override
    public @Nullable Object remove(@Nullable Object name) {
        Object old = get(name);
        members.remove(name);
        return old;
    }

    @Override
    public int size() {
        return members.size();
    }

    @Override
    public Set<Object> keySet() {
        return members.keySet();
    }

    @Override
    public Set<Entry<Object, Object>> entrySet() {
        run.step(members.size());
        members.replaceAll((_, value) -> value instanceof RawJson raw ? JsonValues.ofSource(raw, run) : value);
        return members.entrySet();
    }

    Map<String, RawJson> original() {
        return original;
    }

    /** Each member's text. */
    Map<String, RawJson> encoded(int depth) {
        return JsonValues.encode(members, original, depth, run);
    }

    RawJson toJson(int depth) {
        Map<String, RawJson> encoded = encoded(depth);
        return JsonValues.areSame(encoded, original) ? text : JsonValues.object(encoded, run);
    }

    @Override
    public Class<?> standsFor() {
        return members.getClass();
    }
}
