package io.sluice.json;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Steps through the members of an object that is known to be valid, such as a stored source. It only finds where each ends,
 * which is several times quicker than parsing it again.
 */
public final class JsonMembers {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long EACH_BYTE = 0x0101010101010101L;

    private final byte[] text;
    private int at;
    private int nameStart;
    private int nameEnd;
    private int valueStart;
    private boolean escapes;

    /** @param brace where the object opens */
    public JsonMembers(byte[] text, int brace) {
        this.text = text;
        this.at = brace + 1;
    }

    /** Moves to the next member, if there is one. */
    public boolean next() {
        if (skipSeparators() == '}') return false;
        nameStart = ++at;
        escapes = false;
        skipRestOfString();
        nameEnd = at - 1;
        boolean inName = escapes;
        skipSeparators();
        valueStart = at;
        skipValue();
        escapes = inName;
        return true;
    }

    /** The same in an array, for which this was made at its opening bracket. */
    public boolean nextElement() {
        if (skipSeparators() == ']') return false;
        valueStart = at;
        skipValue();
        return true;
    }

    /** Just after the name's opening quote. */
    public int nameStart() {
        return nameStart;
    }

    /** At its closing quote. */
    public int nameEnd() {
        return nameEnd;
    }

    public boolean nameHasEscapes() {
        return escapes;
    }

    public String name() {
        return escapes
                ? Json.parse(Arrays.copyOfRange(text, nameStart - 1, nameEnd + 1))
                        .asText()
                : new String(text, nameStart, nameEnd - nameStart, StandardCharsets.UTF_8);
    }

    public int valueStart() {
        return valueStart;
    }

    public int valueEnd() {
        return at;
    }

    private byte skipSeparators() {
        while (isSeparator(text[at])) at++;
        return text[at];
    }

    private static boolean isSeparator(byte b) {
        return b == ',' || b == ':' || (b >= 0 && b <= ' ');
    }

    private void skipValue() {
        int depth = 0;
        do {
            byte b = text[at++];
            if (b == '"') skipRestOfString();
            else if (b == '{' || b == '[') depth++;
            else if (b == '}' || b == ']') depth--;
        } while (depth > 0 || !(isSeparator(text[at]) || text[at] == '}' || text[at] == ']'));
    }

    private void skipRestOfString() {
        while (true) {
            at = quoteOrBackslashIn(text, at);
            if (text[at++] == '"') return;
            escapes = true;
            at++;
        }
    }

    /** The first from that place on. If there is none, a place past the end. */
    static int quoteOrBackslashIn(byte[] text, int from) {
        int place = from;
        for (; place + Long.BYTES <= text.length; place += Long.BYTES) {
            long bytes = (long) LONGS.get(text, place);
            long marks = zeroBytes(bytes ^ (EACH_BYTE * '"')) | zeroBytes(bytes ^ (EACH_BYTE * '\\'));
            if (marks != 0) return place + Long.numberOfTrailingZeros(marks) / Byte.SIZE;
        }
        while (place < text.length && text[place] != '"' && text[place] != '\\') place++;
        return place;
    }

    /** Its lowest bit is in the first byte that is zero. Higher ones may be wrong. */
    private static long zeroBytes(long bytes) {
        return (bytes - EACH_BYTE) & ~bytes & (EACH_BYTE << 7);
    }
}
