package io.sluice.script.library;

import io.sluice.script.runtime.Run;
import java.util.AbstractCollection;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A view of a map's values. The JDK's does not tell whose key a removal will compare. */
final class MapValues extends AbstractCollection<Object> {
    private final Map<?, ?> map;
    private final Run run;

    MapValues(Map<?, ?> map, Run run) {
        this.map = map;
        this.run = run;
    }

    @Override
    public Iterator<Object> iterator() {
        return new Cursor<>(map.entrySet(), Map.Entry::getValue, run);
    }

    @Override
    public int size() {
        return map.size();
    }

    @Override
    public void clear() {
        map.clear();
    }

    /** In the JDK a map has one such view, which equals only itself. */
    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean equals(@Nullable Object other) {
        return other instanceof MapValues that && map == that.map;
    }

    @Override
    public int hashCode() {
        return System.identityHashCode(map);
    }
}
