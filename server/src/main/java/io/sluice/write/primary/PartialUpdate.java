package io.sluice.write.primary;

import io.sluice.json.RawJson;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Merges a partial document into a source. Objects merge key by key, and any other value replaces the old one. */
final class PartialUpdate {
    private PartialUpdate() {}

    /** Changes a source's members, and returns whether they now say anything else. */
    static boolean mergeInto(Map<String, RawJson> members, RawJson changes) {
        boolean changed = false;
        for (Map.Entry<String, RawJson> change : changes.members().entrySet()) {
            RawJson next = changed(members.get(change.getKey()), change.getValue());
            if (next != null) {
                members.put(change.getKey(), next);
                changed = true;
            }
        }
        return changed;
    }

    private static @Nullable RawJson changed(@Nullable RawJson old, RawJson value) {
        if (old == null) return value;
        if (old.sameBytes(value)) return null;
        if (old.isObject() && value.isObject()) {
            Map<String, RawJson> members = old.members();
            return mergeInto(members, value) ? RawJson.object(members) : null;
        }
        return old.tree().equals(value.tree()) ? null : value;
    }
}
