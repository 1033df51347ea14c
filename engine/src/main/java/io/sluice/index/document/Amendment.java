package io.sluice.index.document;

import io.sluice.json.RawJson;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What turns an indexed document into a later revision of itself: new values for some fields that have one number, date
 * or boolean each. Applying it twice is the same as once, so it is still right after a merge has folded in a part of it.
 */
public record Amendment(long version, long seqNo, long primaryTerm, List<Edit> edits) {
    /**
     * One field's new value.
     *
     * @param field the Lucene field, which is also the path to the value in the source
     * @param value as the field's doc values hold it
     * @param json as the client wrote it
     * @param compacts whether the objects around it lose their white space, as they do in a partial update
     * @param child for a field of a nested object, that object's place in its list, and else {@link #OF_THE_ROOT}
     */
    public record Edit(String field, long value, String json, boolean compacts, int child) {
        public static final int OF_THE_ROOT = -1;

        public Edit(String field, long value, String json, boolean compacts) {
            this(field, value, json, compacts, OF_THE_ROOT);
        }

        public boolean isNested() {
            return child != OF_THE_ROOT;
        }

        private boolean hasTargetOf(Edit other) {
            return child == other.child && field.equals(other.field);
        }

        private Edit compacting(boolean now) {
            return new Edit(field, value, json, now, child);
        }
    }

    public Amendment with(List<Edit> others) {
        return new Amendment(version, seqNo, primaryTerm, others);
    }

    /** One amendment that does what this one and then the later one do. */
    public Amendment then(Amendment later) {
        List<Edit> all = new ArrayList<>(edits);
        for (Edit edit : later.edits) {
            int at = 0;
            while (at < all.size() && !all.get(at).hasTargetOf(edit)) at++;
            if (at == all.size()) all.add(edit);
            else all.set(at, edit.compacting(edit.compacts || all.get(at).compacts));
        }
        return new Amendment(later.version, later.seqNo, later.primaryTerm, all);
    }

    public long valueOf(String field, long unedited) {
        for (Edit edit : edits) {
            if (edit.field.equals(field)) return edit.value;
        }
        return unedited;
    }

    public StoredDocument applyTo(StoredDocument document) {
        return new StoredDocument(
                document.id(),
                document.routing(),
                version,
                seqNo,
                primaryTerm,
                document.indexedBy(),
                applyTo(document.source()));
    }

    /** An empty source, which was not asked for, stays empty. */
    public byte[] applyTo(byte[] source) {
        return source.length == 0 ? source : edited(source, edits);
    }

    public static byte[] edited(byte[] source, List<Edit> edits) {
        return edits.isEmpty() ? source : edited(RawJson.of(source), "", edits).toBytes();
    }

    /** Every edit is of a field within the object, whose own path is the prefix. */
    private static RawJson edited(RawJson object, String prefix, List<Edit> edits) {
        boolean compacts = false;
        for (Edit edit : edits) compacts |= edit.compacts;
        return object.withValues((name, old) -> edited(prefix, name, old, edits), compacts);
    }

    private static @Nullable RawJson edited(String prefix, String name, RawJson old, List<Edit> edits) {
        int end = prefix.length() + name.length();
        List<Edit> within = null;
        for (Edit edit : edits) {
            if (!edit.field.startsWith(name, prefix.length())) continue;
            if (edit.field.length() == end) return RawJson.of(edit.json);
            if (edit.field.charAt(end) != '.') continue;
            if (within == null) within = new ArrayList<>();
            within.add(edit);
        }
        if (within == null) return null;
        if (old.isArray()) return editedList(old, prefix + name + '.', within);
        return old.isObject() ? edited(old, prefix + name + '.', within) : null;
    }

    /** An update replaces a list whole, so nothing in it loses its white space. */
    private static RawJson editedList(RawJson list, String prefix, List<Edit> edits) {
        Map<Integer, List<Edit>> byPlace = HashMap.newHashMap(edits.size());
        for (Edit edit : edits)
            byPlace.computeIfAbsent(edit.child, _ -> new ArrayList<>(2)).add(edit.compacting(false));
        return list.withElements((old, place) -> {
            List<Edit> own = byPlace.get(place);
            return own == null ? null : edited(old, prefix, own);
        });
    }
}
