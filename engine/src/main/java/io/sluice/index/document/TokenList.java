package io.sluice.index.document;

import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/** The terms of a text and the steps between their positions, in two flat arrays. */
public final class TokenList {
    /** After the last term, so that its bytes can be read as longs. */
    private static final int SLACK_BYTES = 2 * Long.BYTES;

    /** Its start, its end and its position's increment. */
    private static final int INTS_FOR_A_TOKEN = 3;

    private byte[] bytes;
    private int[] tokens;
    private int used;
    private int size;

    public TokenList() {
        this(0, 0);
    }

    public TokenList(int expectedTokens, int expectedBytes) {
        bytes = new byte[expectedBytes + SLACK_BYTES];
        tokens = new int[INTS_FOR_A_TOKEN * expectedTokens];
    }

    /** An empty list for {@link #addStartOf parts} of this one's terms. Neither may be given other terms afterwards. */
    public TokenList withSameBytes() {
        TokenList parts = new TokenList(used, 0);
        parts.bytes = bytes;
        parts.used = used;
        return parts;
    }

    public void addStartOf(TokenList whole, int token, int length, int increment) {
        int start = whole.tokens[INTS_FOR_A_TOKEN * token];
        add(start, start + length, increment);
    }

    public int length(int token) {
        return tokens[INTS_FOR_A_TOKEN * token + 1] - tokens[INTS_FOR_A_TOKEN * token];
    }

    public int size() {
        return size;
    }

    public long heapBytes() {
        return bytes.length + (long) Integer.BYTES * tokens.length;
    }

    public void clear() {
        used = 0;
        size = 0;
    }

    public void add(BytesRef term, int increment) {
        int start = used;
        System.arraycopy(term.bytes, term.offset, extendedBy(term.length), start, term.length);
        add(start, used, increment);
    }

    /** Returns the array of the terms' bytes, in which so many more are now in use. */
    byte[] extendedBy(int count) {
        used += count;
        if (used + SLACK_BYTES > bytes.length) bytes = ArrayUtil.grow(bytes, used + used / 2 + 8 * SLACK_BYTES);
        return bytes;
    }

    /** For a term whose bytes are in the array already. */
    void add(int start, int end, int increment) {
        int at = INTS_FOR_A_TOKEN * size++;
        if (at == tokens.length) tokens = ArrayUtil.growExact(tokens, 2 * at + 16 * INTS_FOR_A_TOKEN);
        tokens[at] = start;
        tokens[at + 1] = end;
        tokens[at + 2] = increment;
    }

    /** Points {@code into} at the token's term. */
    public BytesRef term(int token, BytesRef into) {
        into.bytes = bytes;
        into.offset = tokens[INTS_FOR_A_TOKEN * token];
        into.length = tokens[INTS_FOR_A_TOKEN * token + 1] - into.offset;
        return into;
    }

    public int increment(int token) {
        return tokens[INTS_FOR_A_TOKEN * token + 2];
    }
}
