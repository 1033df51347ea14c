package io.sluice.script.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Pays for putting one key into a map or set of the JDK, and notes its {@link Collisions}. Every key of a script goes in this way. */
public final class Insertion {
    /** For a key that holds nothing, and so cannot grow. */
    private static final Insertion PLAIN = new Insertion(Set.of(), null, null);

    private final Set<?> keys;
    private final @Nullable Object key;
    private final @Nullable Run run;
    private final List<Object> rivals = new ArrayList<>();
    private int sizeBefore;

    private Insertion(Set<?> keys, @Nullable Object key, @Nullable Run run) {
        this.keys = keys;
        this.key = key;
        this.run = run;
        pay();
    }

    public static Insertion into(Map<?, ?> map, @Nullable Object key, Run run) {
        if (!(key instanceof String) && ScriptValues.isContainer(key)) return new Insertion(map.keySet(), key, run);
        var _ = ScriptValues.keyFor(map, key, run);
        return PLAIN;
    }

    public static Insertion into(Set<?> set, @Nullable Object element, Run run) {
        if (ScriptValues.isContainer(element)) return new Insertion(set, element, run);
        var _ = ScriptValues.elementFor(set, element, run);
        return PLAIN;
    }

    /** Takes and returns the result of a lambda that ran in the middle. It may have changed any key, so all is paid for again. */
    public @Nullable Object resumed(@Nullable Object result) {
        pay();
        return result;
    }

    /** Takes and returns the table's answer. */
    public <T extends @Nullable Object> T ended(T answer) {
        if (run != null && key != null && !rivals.isEmpty() && keys.size() > sizeBefore)
            Collisions.note(key, rivals, run);
        return answer;
    }

    private void pay() {
        if (run == null || key == null) return;
        // After a lambda some tables go on with the hash that the key had, and others hash it again.
        Collisions.compare(key, rivals, run);
        ScriptValues.rehearse(keys, key, rivals::add, run);
        sizeBefore = keys.size();
    }
}
