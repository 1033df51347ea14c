package io.sluice.index.document;

import io.sluice.json.RawJson;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What turns an indexed document into a later revision of itself: new values for some fields that have one number, date
 * or boolean each. Applying it twice is the same as once, so it is still right after a merge has folded in a part of it.
 */
public record Amendment(long version, long seqNo, long primaryTerm, List<Edit> edits) {
    /** An edit, its place in a list, and its two strings without their characters. */
    private static final int EDIT_BYTES = 128;
    /** So many are quicker to scan than to hash. */
    private static final int FEW_EDITS = 8;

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

        private Target target() {
            return new Target(field, child);
        }

        private Edit then(Edit later) {
            return compacts && !later.compacts ? later.compacting(true) : later;
        }

        private Edit compacting(boolean now) {
            return new Edit(field, value, json, now, child);
        }
    }

    private record Target(String field, int child) {
        /** The usual factor of 31 would give a thousand objects with fields such as {@code size1} and {@code size2} few hashes. */
        @Override
        public int hashCode() {
            return field.hashCode() * 0x9E3779B9 + child;
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Target that && child == that.child && field.equals(that.field);
        }
    }

    public static long heapBytesOf(List<Edit> edits) {
        long bytes = 0;
        for (Edit edit : edits) bytes += EDIT_BYTES + edit.field.length() + edit.json.length();
        return bytes;
    }

    public Amendment with(List<Edit> others) {
        return new Amendment(version, seqNo, primaryTerm, others);
    }

    /** One amendment that does what this one and then the later one do. */
    public Amendment then(Amendment later) {
        return later.with(joined(edits, later.edits));
    }

    /** One edit for each value that either list changes. The result may be one of the two. */
    public static List<Edit> joined(List<Edit> earlier, List<Edit> later) {
        if (earlier.isEmpty() || later.isEmpty()) return earlier.isEmpty() ? later : earlier;
        Map<Target, Edit> all = LinkedHashMap.newLinkedHashMap(Math.max(earlier.size(), later.size()));
        for (Edit edit : earlier) all.put(edit.target(), edit);
        for (Edit edit : later) all.merge(edit.target(), edit, Edit::then);
        return new ArrayList<>(all.values());
    }

    public List<Edit> nestedEdits() {
        return editsWhere(true);
    }

    public Amendment ofTheRoot() {
        List<Edit> own = editsWhere(false);
        return own.size() == edits.size() ? this : with(own);
    }

    private List<Edit> editsWhere(boolean nested) {
        List<Edit> chosen = new ArrayList<>(0);
        for (Edit edit : edits) {
            if (edit.isNested() == nested) chosen.add(edit);
        }
        return chosen;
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
        if (edits.size() <= FEW_EDITS)
            return object.withValues((name, old) -> edited(prefix, name, old, edits), compacts);
        Map<String, List<Edit>> byName =
                edits.stream().collect(Collectors.groupingBy(edit -> nameAt(prefix.length(), edit.field)));
        return object.withValues(
                (name, old) -> edited(prefix, name, old, byName.getOrDefault(nameAt(0, name), List.of())), compacts);
    }

    /** The part of a path from there to the next dot. */
    private static String nameAt(int start, String path) {
        int dot = path.indexOf('.', start);
        return path.substring(start, dot < 0 ? path.length() : dot);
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
