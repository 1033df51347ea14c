package io.sluice.script.library;

import io.sluice.script.runtime.Doc;
import io.sluice.script.runtime.Insertion;
import io.sluice.script.runtime.Lambda;
import io.sluice.script.runtime.Run;
import io.sluice.script.runtime.ScriptValues;
import java.util.AbstractMap;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The methods of maps. */
@SuppressWarnings("NonApiType")
public final class Maps {
    private Maps() {}

    @Static(value = HashMap.class, name = Member.NEW)
    public static Map<Object, Object> hashMap(Run run) {
        run.allocateElements(2);
        return new HashMap<>();
    }

    @Static(value = HashMap.class, name = Member.NEW)
    public static Map<Object, Object> hashMap(Map<Object, Object> from, Run run) {
        Map<Object, Object> copy = hashMap(run);
        putAll(copy, from, run);
        return copy;
    }

    @Static(value = LinkedHashMap.class, name = Member.NEW)
    public static Map<Object, Object> linkedHashMap(Run run) {
        run.allocateElements(2);
        return new LinkedHashMap<>();
    }

    @Static(value = LinkedHashMap.class, name = Member.NEW)
    public static Map<Object, Object> linkedHashMap(Map<Object, Object> from, Run run) {
        Map<Object, Object> copy = linkedHashMap(run);
        putAll(copy, from, run);
        return copy;
    }

    @Static(value = TreeMap.class, name = Member.NEW)
    public static TreeMap<Object, Object> treeMap(Run run) {
        run.allocateElements(2);
        return new TreeMap<>((a, b) -> ScriptValues.compare(a, b, run));
    }

    @Static(value = TreeMap.class, name = Member.NEW)
    public static TreeMap<Object, Object> treeMap(Map<Object, Object> from, Run run) {
        TreeMap<Object, Object> copy = treeMap(run);
        putAll(copy, from, run);
        return copy;
    }

    @Static(Collections.class)
    public static Map<Object, Object> emptyMap() {
        return Collections.emptyMap();
    }

    public static int size(Map<?, ?> map) {
        return map.size();
    }

    public static boolean isEmpty(Map<?, ?> map) {
        return map.isEmpty();
    }

    public static @Nullable Object get(Map<?, ?> map, @Nullable Object key, Run run) {
        return map.get(ScriptValues.keyFor(map, key, run));
    }

    public static @Nullable Object getOrDefault(
            Map<Object, Object> map, @Nullable Object key, @Nullable Object otherwise, Run run) {
        return map.getOrDefault(ScriptValues.keyFor(map, key, run), otherwise);
    }

    public static boolean containsKey(Doc doc, @Nullable Object name) {
        return doc.containsKey(name);
    }

    public static boolean containsKey(Map<?, ?> map, @Nullable Object key, Run run) {
        return map.containsKey(ScriptValues.keyFor(map, key, run));
    }

    public static boolean containsValue(Map<?, ?> map, @Nullable Object value, Run run) {
        return Lists.contains(map.values(), value, run);
    }

    public static @Nullable Object put(Map<Object, Object> map, @Nullable Object key, @Nullable Object value, Run run) {
        return insertion(map, key, run).ended(map.put(key, value));
    }

    public static @Nullable Object putIfAbsent(
            Map<Object, Object> map, @Nullable Object key, @Nullable Object value, Run run) {
        return insertion(map, key, run).ended(map.putIfAbsent(key, value));
    }

    public static void putAll(Map<Object, Object> map, Map<Object, Object> more, Run run) {
        if (map instanceof HashMap) makeRoom(map, more.size(), run);
        more.forEach((key, value) -> put(map, key, value, run));
    }

    /** Sizes the table as the JDK's {@code putAll} does, since that decides the order of the keys. */
    private static void makeRoom(Map<Object, Object> map, int entries, Run run) {
        run.step(entries);
        map.putAll(new AbstractMap<>() {
            @Override
            public int size() {
                return entries;
            }

            @Override
            public Set<Entry<Object, Object>> entrySet() {
                return Set.of();
            }
        });
    }

    public static @Nullable Object replace(
            Map<Object, Object> map, @Nullable Object key, @Nullable Object value, Run run) {
        return map.replace(ScriptValues.keyFor(map, key, run), value);
    }

    public static @Nullable Object computeIfAbsent(
            Map<Object, Object> map, @Nullable Object key, Lambda.OfOne value, Run run) {
        Insertion insertion = insertion(map, key, run);
        return insertion.ended(map.computeIfAbsent(key, absent -> insertion.resumed(value.call(absent, run))));
    }

    public static @Nullable Object compute(Map<Object, Object> map, @Nullable Object key, Lambda.OfTwo value, Run run) {
        Insertion insertion = insertion(map, key, run);
        return insertion.ended(map.compute(key, (same, old) -> insertion.resumed(value.call(same, old, run))));
    }

    public static @Nullable Object merge(
            Map<Object, Object> map, @Nullable Object key, Object value, Lambda.OfTwo both, Run run) {
        Insertion insertion = insertion(map, key, run);
        return insertion.ended(map.merge(key, value, (old, more) -> insertion.resumed(both.call(old, more, run))));
    }

    private static Insertion insertion(Map<?, ?> map, @Nullable Object key, Run run) {
        run.allocateElements(1);
        return Insertion.into(map, key, run);
    }

    public static @Nullable Object remove(Map<?, ?> map, @Nullable Object key, Run run) {
        return map.remove(ScriptValues.keyFor(map, key, run));
    }

    public static void clear(Map<?, ?> map, Run run) {
        run.step(map.size());
        map.clear();
    }

    public static Set<?> keySet(Map<?, ?> map) {
        return map.keySet();
    }

    public static Collection<?> values(Map<?, ?> map, Run run) {
        return new MapValues(map, run);
    }

    public static Set<?> entrySet(Map<?, ?> map) {
        return map.entrySet();
    }

    public static void forEach(Map<?, ?> map, Lambda.OfTwo action, Run run) {
        map.forEach((key, value) -> action.call(key, value, run));
    }
}
