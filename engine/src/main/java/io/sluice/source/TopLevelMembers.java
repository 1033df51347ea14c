package io.sluice.source;

import io.sluice.json.JsonMembers;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Filters stored sources by plain top-level names, as most searches do for every hit, without parsing them. Immutable. */
final class TopLevelMembers implements MemberChoice {
    private final PlainNames includes;
    private final PlainNames excludes;

    private TopLevelMembers(PlainNames includes, PlainNames excludes) {
        this.includes = includes;
        this.excludes = excludes;
    }

    /** Null if a pattern is not a plain name. */
    static @Nullable TopLevelMembers of(List<String> includes, List<String> excludes) {
        return arePlain(includes) && arePlain(excludes)
                ? new TopLevelMembers(new PlainNames(includes), new PlainNames(excludes))
                : null;
    }

    @Override
    public boolean wants(byte[] source, int nameStart, int nameEnd) {
        return (includes.all.length == 0 || includes.cover(source, nameStart, nameEnd))
                && (excludes.all.length == 0 || !excludes.cover(source, nameStart, nameEnd));
    }

    /** Null if a name in the source has an escape. */
    byte @Nullable [] filter(byte[] source) {
        if (source.length == 0 || source[0] != '{') return null;
        byte[] kept = new byte[Math.min(source.length, 384)];
        kept[0] = '{';
        int size = 1;
        for (JsonMembers member = new JsonMembers(source, 0); member.next(); ) {
            if (member.nameHasEscapes()) return null;
            int name = member.nameStart();
            if (!wants(source, name, member.nameEnd())) continue;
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
        for (String pattern : patterns) {
            if (pattern.isEmpty()) return false;
            for (int place = 0; place < pattern.length(); place++) {
                char c = pattern.charAt(place);
                if (c == '*' || c == '.' || c > 0x7F) return false;
            }
        }
        return true;
    }

    private static final class PlainNames {
        private final byte[][] all;

        /** For each ASCII character, the first name that begins with it. Places count from 1. */
        private final char[] firstByInitial = new char[128];

        private final char[] nextWithSameInitial;

        PlainNames(List<String> names) {
            all = new byte[names.size()][];
            nextWithSameInitial = new char[all.length];
            for (int i = 0; i < all.length; i++) {
                all[i] = names.get(i).getBytes(StandardCharsets.US_ASCII);
                nextWithSameInitial[i] = firstByInitial[all[i][0]];
                firstByInitial[all[i][0]] = (char) (i + 1);
            }
        }

        /** As a pattern covers all that is under it, "a" covers the name "a.b". */
        boolean cover(byte[] source, int from, int to) {
            if (source[from] < 0) return false;
            for (int i = firstByInitial[source[from]] - 1; i >= 0; i = nextWithSameInitial[i] - 1) {
                int end = from + all[i].length;
                if ((end == to || (end < to && source[end] == '.'))
                        && Arrays.equals(source, from, end, all[i], 0, all[i].length)) return true;
            }
            return false;
        }
    }
}
