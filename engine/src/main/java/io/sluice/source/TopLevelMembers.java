package io.sluice.source;

import io.sluice.json.JsonMembers;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Filters a stored source by plain top-level names, as most searches do for every hit, without parsing it. */
final class TopLevelMembers {
    private TopLevelMembers() {}

    /** Null if a pattern is not a plain name, or if a name in the source has an escape. */
    static byte @Nullable [] filter(byte[] source, List<String> includes, List<String> excludes) {
        if (source.length == 0 || source[0] != '{' || !arePlain(includes) || !arePlain(excludes)) return null;
        byte[] kept = new byte[Math.min(source.length, 384)];
        kept[0] = '{';
        int size = 1;
        for (JsonMembers member = new JsonMembers(source, 0); member.next(); ) {
            if (member.nameHasEscapes()) return null;
            int name = member.nameStart();
            // As a pattern covers all that is under it, "a" covers the name "a.b".
            int headEnd = name;
            while (headEnd < member.nameEnd() && source[headEnd] != '.') headEnd++;
            if ((!includes.isEmpty() && !lists(includes, source, name, headEnd))
                    || lists(excludes, source, name, headEnd)) continue;
            int quotedLength = member.nameEnd() - name + 2;
            int valueLength = member.valueEnd() - member.valueStart();
            int needed = size + quotedLength + valueLength + 3;
            if (needed > kept.length)
                kept = Arrays.copyOf(kept, Math.max(needed, Math.min(source.length, 2 * kept.length)));
            if (size > 1) kept[size++] = ',';
            System.arraycopy(source, name - 1, kept, size, quotedLength);
            size += quotedLength;
            kept[size++] = ':';
            System.arraycopy(source, member.valueStart(), kept, size, valueLength);
            size += valueLength;
        }
        kept[size++] = '}';
        return Arrays.copyOf(kept, size);
    }

    private static boolean arePlain(List<String> patterns) {
        for (int i = 0; i < patterns.size(); i++) {
            String pattern = patterns.get(i);
            for (int place = 0; place < pattern.length(); place++) {
                char c = pattern.charAt(place);
                if (c == '*' || c == '.' || c > 0x7F) return false;
            }
        }
        return true;
    }

    private static boolean lists(List<String> names, byte[] source, int from, int to) {
        for (int i = 0; i < names.size(); i++) {
            String name = names.get(i);
            if (name.length() != to - from) continue;
            int same = 0;
            while (same < name.length() && name.charAt(same) == source[from + same]) same++;
            if (same == name.length()) return true;
        }
        return false;
    }
}
