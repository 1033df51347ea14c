package io.sluice.write.primary;

import io.sluice.json.RawJson;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Merges a partial document into a source. Objects merge key by key, and any other value replaces the old one. */
final class PartialUpdate {
    private PartialUpdate() {}

    /** The merged source, or null if it would say the same as the old one. */
    static @Nullable RawJson merge(RawJson source, RawJson changes) {
        Map<String, RawJson> members = source.members();
        boolean changed = false;
        for (Map.Entry<String, RawJson> change : changes.members().entrySet()) {
            RawJson next = changed(members.get(change.getKey()), change.getValue());
            if (next != null) {
                members.put(change.getKey(), next);
                changed = true;
            }
        }
        return changed ? RawJson.object(members) : null;
    }

    private static @Nullable RawJson changed(@Nullable RawJson old, RawJson value) {
        if (old == null) return value;
        if (old.sameBytes(value)) return null;
        if (old.isObject() && value.isObject()) return merge(old, value);
        return old.tree().equals(value.tree()) ? null : value;
    }
}
