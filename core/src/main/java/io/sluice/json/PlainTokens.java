package io.sluice.json;

import com.fasterxml.jackson.core.JsonToken;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Where the tokens of a plain JSON object are: one that is valid, short and shallow, with no escapes and with names in ASCII. It says
 * nothing of why any other text is not, which is left to Jackson.
 */
final class PlainTokens {
    /** So that a place fits in a {@code char}. */
    private static final int LONGEST_TEXT = Character.MAX_VALUE;

    /** A text with more is probably a vector, and little has been spent on it by then. */
    private static final int MOST_TOKENS = 256;

    private static final int DEEPEST = 16;
    private static final int LONGEST_NAME = 64;
    private static final int LONGEST_NUMBER = 64;
    private static final JsonToken[] KINDS = JsonToken.values();
    private static final int KIND_BITS = 4;
    private static final int NAME_BITS = 10;

    /** Recent names, by their hashes. Threads may overwrite each other's. */
    private static final @Nullable Name[] NAMES = new Name[1 << NAME_BITS];

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Name(byte[] bytes, String text) {}

    private final byte[] text;

    /** From the highest bits: a name's hash, the kind, and the start and the end of the token's text. */
    private final long[] tokens;

    private int size;
    private int at;

    private PlainTokens(byte[] text) {
        this.text = text;
        this.tokens = new long[Math.min(MOST_TOKENS, text.length / 6 + 12)];
    }

    /** Null unless the text is plain. */
    static @Nullable PlainTokens of(byte[] text) {
        if (text.length > LONGEST_TEXT) return null;
        PlainTokens found = new PlainTokens(text);
        if (found.peek() != '{' || !found.object(0)) return null;
        return found.peek() == 0 && found.at == text.length ? found : null;
    }

    int size() {
        return size;
    }

    JsonToken kind(int token) {
        return KINDS[(int) (tokens[token] >>> Integer.SIZE) & ((1 << KIND_BITS) - 1)];
    }

    String text(int token) {
        long found = tokens[token];
        int start = (int) found >>> Character.SIZE;
        int end = (char) found;
        if (kind(token) != JsonToken.FIELD_NAME) return decoded(start, end);
        int place = (int) (found >>> (Long.SIZE - NAME_BITS));
        Name name = NAMES[place];
        if (name == null || !Arrays.equals(name.bytes, 0, name.bytes.length, text, start, end)) {
            name = new Name(Arrays.copyOfRange(text, start, end), decoded(start, end));
            NAMES[place] = name;
        }
        return name.text;
    }

    private String decoded(int start, int end) {
        return new String(text, start, end - start, StandardCharsets.UTF_8);
    }

    /** The next byte that is not white space, or 0 at the end. */
    private byte peek() {
        for (; at < text.length; at++) {
            byte next = text[at];
            if (next > ' ' || (next != ' ' && next != '\n' && next != '\r' && next != '\t')) return next;
        }
        return 0;
    }

    private boolean take(char wanted) {
        if (peek() != wanted) return false;
        at++;
        return true;
    }

    /** For a token whose text ends here. */
    private boolean add(JsonToken kind, int start) {
        if (size == tokens.length) return false;
        tokens[size++] = (long) kind.ordinal() << Integer.SIZE | (long) start << Character.SIZE | at;
        return true;
    }

    private boolean object(int depth) {
        int first = size;
        if (!add(JsonToken.START_OBJECT, at++)) return false;
        if (peek() != '}') {
            long seen = 0;
            do {
                if (!name(first)) return false;
                long bit = 1L << (tokens[size - 1] >>> (Long.SIZE - 6));
                if (((seen & bit) != 0 && mayRepeatName(first)) || !take(':') || !value(depth)) return false;
                seen |= bit;
            } while (take(','));
        }
        return take('}') && add(JsonToken.END_OBJECT, at - 1);
    }

    /** Its hash differs from object to object. */
    private boolean name(int object) {
        if (!take('"')) return false;
        int start = at;
        at = JsonMembers.unusualByteIn(text, start);
        if (at == text.length || text[at] != '"' || at - start > LONGEST_NAME || !add(JsonToken.FIELD_NAME, start))
            return false;
        long hash = JsonMembers.hashOf(text, start, at++) ^ (long) object << (Integer.SIZE + KIND_BITS);
        tokens[size - 1] |= hash & (-1L << (Integer.SIZE + KIND_BITS));
        return true;
    }

    private boolean mayRepeatName(int object) {
        long last = tokens[size - 1] >>> Integer.SIZE;
        for (int i = object; i < size - 1; i++) {
            if (tokens[i] >>> Integer.SIZE == last) return true;
        }
        return false;
    }

    private boolean array(int depth) {
        if (!add(JsonToken.START_ARRAY, at++)) return false;
        if (peek() != ']') {
            do {
                if (!value(depth)) return false;
            } while (take(','));
        }
        return take(']') && add(JsonToken.END_ARRAY, at - 1);
    }

    private boolean value(int depth) {
        return switch (peek()) {
            case '"' -> string();
            case '{' -> depth < DEEPEST && object(depth + 1);
            case '[' -> depth < DEEPEST && array(depth + 1);
            case 't' -> word(JsonToken.VALUE_TRUE);
            case 'f' -> word(JsonToken.VALUE_FALSE);
            case 'n' -> word(JsonToken.VALUE_NULL);
            default -> number();
        };
    }

    private boolean string() {
        int start = ++at;
        at = JsonMembers.unusualByteIn(text, start);
        boolean ascii = at == text.length || text[at] >= 0;
        while (at < text.length && text[at] < 0) at = JsonMembers.unusualByteIn(text, at + 1);
        // What is not UTF-8 decodes to that character.
        if (at == text.length
                || text[at] != '"'
                || (!ascii && decoded(start, at).indexOf(0xFFFD) >= 0)) return false;
        boolean added = add(JsonToken.VALUE_STRING, start);
        at++;
        return added;
    }

    private boolean word(JsonToken kind) {
        int start = at;
        for (byte letter : kind.asByteArray()) {
            if (!skip((char) letter)) return false;
        }
        return add(kind, start);
    }

    private boolean number() {
        int start = at;
        skip('-');
        if (!skip('0') && !skipDigits()) return false;
        int wholeEnd = at;
        if (skip('.') && !skipDigits()) return false;
        if (skip('e') || skip('E')) {
            if (!skip('+')) skip('-');
            if (!skipDigits()) return false;
        }
        return at - start <= LONGEST_NUMBER
                && add(at == wholeEnd ? JsonToken.VALUE_NUMBER_INT : JsonToken.VALUE_NUMBER_FLOAT, start);
    }

    private boolean skip(char wanted) {
        if (at == text.length || text[at] != wanted) return false;
        at++;
        return true;
    }

    private boolean skipDigits() {
        int start = at;
        while (at < text.length && text[at] >= '0' && text[at] <= '9') at++;
        return at > start;
    }
}
