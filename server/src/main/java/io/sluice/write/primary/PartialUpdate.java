package io.sluice.write.primary;

import io.sluice.json.ExactTree;
import io.sluice.json.RawJson;
import java.util.Map;

/** Merges a partial document into a source. Objects merge key by key, and any other value replaces the old one as it is written. */
final class PartialUpdate {
    /** From the least to the most. */
    enum Change {
        NONE,
        /** Such as 1.1 to 1.10, which is a no-op, though a keyword tells the two apart. */
        SPELLING,
        MEANING
    }

    private PartialUpdate() {}

    /** Changes a source's members, and returns how much. */
    static Change mergeInto(Map<String, RawJson> members, RawJson changes) {
        Change most = Change.NONE;
        for (Map.Entry<String, RawJson> member : changes.members().entrySet()) {
            Change change = set(members, member.getKey(), member.getValue());
            if (change.compareTo(most) > 0) most = change;
        }
        return most;
    }

    private static Change set(Map<String, RawJson> members, String name, RawJson value) {
        RawJson old = members.get(name);
        if (old != null && old.sameBytes(value)) return Change.NONE;
        if (old != null && old.isObject() && value.isObject()) {
            Map<String, RawJson> inner = old.members();
            Change change = mergeInto(inner, value);
            if (change != Change.NONE) members.put(name, RawJson.object(inner));
            return change;
        }
        members.put(name, value);
        return old != null && ExactTree.saySame(old, value) ? Change.SPELLING : Change.MEANING;
    }
}
