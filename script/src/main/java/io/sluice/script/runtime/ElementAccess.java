package io.sluice.script.runtime;

import java.lang.reflect.Array;
import java.util.AbstractList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** {@code a[b]}, {@code a.b} and {@code for (b in a)}, for maps, lists and arrays. A negative index counts from the end. */
@SuppressWarnings("unchecked")
public final class ElementAccess {
    private ElementAccess() {}

    public static @Nullable Object element(@Nullable Object owner, @Nullable Object key, Run run) {
        if (owner instanceof Doc doc) return doc.get(key);
        if (owner instanceof SharedMap map) return map.get(key);
        return otherElement(owner, key, run);
    }

    private static @Nullable Object otherElement(@Nullable Object owner, @Nullable Object key, Run run) {
        if (owner instanceof Map<?, ?> map) return map.get(ScriptValues.keyFor(map, key, run));
        List<Object> list = listOf(owner);
        return list.get(index(Casts.asInt(key), list.size()));
    }

    public static void setElement(@Nullable Object owner, @Nullable Object key, @Nullable Object value, Run run) {
        if (owner instanceof Map<?, ?> map) {
            run.allocateElements(1);
            Insertion.into(map, key, run).ended(((Map<Object, Object>) map).put(key, value));
        } else {
            List<Object> list = listOf(owner);
            list.set(index(Casts.asInt(key), list.size()), value);
        }
    }

    public static int index(int index, int length) {
        return Objects.checkIndex(index < 0 && index >= -length ? index + length : index, length);
    }

    /** What {@code owner.name} means if the owner has no such getter. */
    public static @Nullable Object field(@Nullable Object owner, String name) {
        return owner instanceof SharedMap map ? map.get(name) : otherField(owner, name);
    }

    private static @Nullable Object otherField(@Nullable Object owner, String name) {
        if (owner instanceof Map<?, ?> map) return map.get(name);
        if (owner != null && owner.getClass().isArray() && name.equals("length")) return Array.getLength(owner);
        throw unknown(owner, "field [" + name + "]");
    }

    public static void setField(@Nullable Object owner, String name, @Nullable Object value, Run run) {
        if (!(owner instanceof Map)) throw unknown(owner, "field [" + name + "]");
        setElement(owner, name, value, run);
    }

    public static RuntimeException unknown(@Nullable Object owner, String member) {
        return owner == null
                ? new NullPointerException("cannot reach the " + member + " of null")
                : new IllegalArgumentException("[" + Casts.nameOf(owner) + "] has no " + member);
    }

    public static Iterator<?> iterator(@Nullable Object owner) {
        if (owner instanceof SharedList list) return list.iterator();
        return owner instanceof Iterable<?> elements
                ? elements.iterator()
                : listOf(owner).iterator();
    }

    /** A list, or a view of an array. */
    public static List<Object> listOf(@Nullable Object owner) {
        if (owner instanceof List) return (List<Object>) owner;
        if (owner == null || !owner.getClass().isArray()) throw unknown(owner, "elements");
        return new AbstractList<>() {
            @Override
            public Object get(int index) {
                return Array.get(owner, index);
            }

            @Override
            public Object set(int index, Object value) {
                Object old = get(index);
                Array.set(owner, index, value);
                return old;
            }

            @Override
            public int size() {
                return Array.getLength(owner);
            }
        };
    }

    /** Pays for an array of arrays, or of one dimension, before it is made. */
    public static void allocateArray(int[] lengths, boolean primitive, Run run) {
        long count = 1;
        for (int length : lengths) {
            if (length < 0) throw new NegativeArraySizeException(String.valueOf(length));
            run.allocateElements(count);
            count *= length;
            // Keeps the next product from overflowing.
            if (count > Run.MAX_BYTES) run.allocate(count);
        }
        run.allocate(count * (primitive ? Long.BYTES : 32));
    }
}
