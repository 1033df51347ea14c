package io.sluice.source;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Filters a source by plain top-level names, as most searches do for every hit. A stored source was parsed when it was
 * written, so this only finds where each member ends, which is several times quicker than parsing it again.
 */
final class TopLevelMembers {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long EACH_BYTE = 0x0101010101010101L;

    private final byte[] source;
    private int at;

    private TopLevelMembers(byte[] source) {
        this.source = source;
    }

    /** Null if a pattern is not a plain name, or if a name in the source has an escape. */
    static byte @Nullable [] filter(byte[] source, List<String> includes, List<String> excludes) {
        if (source.length == 0 || source[0] != '{' || !arePlain(includes) || !arePlain(excludes)) return null;
        return new TopLevelMembers(source).keep(includes, excludes);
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

    private byte @Nullable [] keep(List<String> includes, List<String> excludes) {
        byte[] kept = new byte[Math.min(source.length, 384)];
        kept[0] = '{';
        int size = 1;
        for (at = 1; skipSeparators() != '}'; ) {
            int name = at++;
            int firstDot = -1;
            for (; source[at] != '"'; at++) {
                if (source[at] == '\\') return null;
                if (source[at] == '.' && firstDot < 0) firstDot = at;
            }
            // As a pattern covers all that is under it, "a" covers the name "a.b".
            int headEnd = firstDot < 0 ? at : firstDot;
            int nameLength = ++at - name;
            skipSeparators();
            int value = at;
            skipValue();
            if ((!includes.isEmpty() && !lists(includes, name + 1, headEnd)) || lists(excludes, name + 1, headEnd))
                continue;
            int needed = size + nameLength + (at - value) + 3;
            if (needed > kept.length)
                kept = Arrays.copyOf(kept, Math.max(needed, Math.min(source.length, 2 * kept.length)));
            if (size > 1) kept[size++] = ',';
            System.arraycopy(source, name, kept, size, nameLength);
            size += nameLength;
            kept[size++] = ':';
            System.arraycopy(source, value, kept, size, at - value);
            size += at - value;
        }
        kept[size++] = '}';
        return Arrays.copyOf(kept, size);
    }

    private boolean lists(List<String> names, int from, int to) {
        for (int i = 0; i < names.size(); i++) {
            String name = names.get(i);
            if (name.length() != to - from) continue;
            int same = 0;
            while (same < name.length() && name.charAt(same) == source[from + same]) same++;
            if (same == name.length()) return true;
        }
        return false;
    }

    private byte skipSeparators() {
        while (isSeparator(source[at])) at++;
        return source[at];
    }

    private static boolean isSeparator(byte b) {
        return b == ',' || b == ':' || (b >= 0 && b <= ' ');
    }

    private void skipValue() {
        int depth = 0;
        do {
            byte b = source[at++];
            if (b == '"') skipRestOfString();
            else if (b == '{' || b == '[') depth++;
            else if (b == '}' || b == ']') depth--;
        } while (depth > 0 || !(isSeparator(source[at]) || source[at] == '}'));
    }

    private void skipRestOfString() {
        while (true) {
            while (at + Long.BYTES <= source.length && !mayEndString((long) LONGS.get(source, at))) at += Long.BYTES;
            while (source[at] != '"' && source[at] != '\\') at++;
            if (source[at++] == '"') return;
            at++;
        }
    }

    private static boolean mayEndString(long eightBytes) {
        return hasZeroByte(eightBytes ^ (EACH_BYTE * '"')) || hasZeroByte(eightBytes ^ (EACH_BYTE * '\\'));
    }

    private static boolean hasZeroByte(long bytes) {
        return ((bytes - EACH_BYTE) & ~bytes & (EACH_BYTE << 7)) != 0;
    }
}
