package io.sluice.index.document;

import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * The words that the {@code standard} analyzer makes of a text in ASCII. There, Unicode's rules for word boundaries come down to
 * runs of letters, digits and underscores, which a few marks can join.
 */
public final class AsciiWords {
    /** A longer one would leave large buffers behind. */
    private static final int LONGEST_TEXT = 16 << 10;

    /** Well short of where the analyzer cuts a word in two. */
    private static final int LONGEST_WORD = 200;

    private static final int LETTER = 1;
    private static final int DIGIT = 2;
    private static final int UNDERSCORE = 4;
    private static final int IN_A_WORD = LETTER | DIGIT | UNDERSCORE;

    /** A mark has, so far to the left, the kinds of which it joins two. */
    private static final int JOINS = 3;

    private static final int ASCII = 128;
    private static final byte[] KINDS = new byte[ASCII];
    private static final byte[] LOWERCASE = new byte[ASCII];

    static {
        for (char c = 0; c < ASCII; c++) {
            LOWERCASE[c] = (byte) Character.toLowerCase(c);
            KINDS[c] = (byte)
                    switch (c) {
                        case '_' -> UNDERSCORE;
                        case ':' -> LETTER << JOINS;
                        case ',', ';' -> DIGIT << JOINS;
                        case '.', '\'' -> (LETTER | DIGIT) << JOINS;
                        default -> Character.isLetter(c) ? LETTER : Character.isDigit(c) ? DIGIT : 0;
                    };
        }
    }

    private AsciiWords() {}

    /** Null if the text needs the analyzer. */
    public static @Nullable TokenList of(String text) {
        TokenList words = new TokenList();
        return split(text, words) ? words : null;
    }

    /** Returns false if the text needs the analyzer. */
    static boolean split(String text, TokenList into) {
        int length = text.length();
        if (length > LONGEST_TEXT) return false;
        // The JDK does both many bytes at a time.
        byte[] ascii = text.getBytes(StandardCharsets.ISO_8859_1);
        if (!text.equals(new String(ascii, StandardCharsets.US_ASCII))) return false;
        into.clear();
        byte[] bytes = into.extendedBy(length + 2);
        for (int at = 0; at < length; at++) bytes[at] = LOWERCASE[ascii[at] & (ASCII - 1)];
        bytes[length] = 0;
        bytes[length + 1] = 0;
        int start = -1;
        for (int from = 0, wasInside = 0; from <= length; from += Long.SIZE) {
            long inside = insideWords(bytes, from, Math.min(Long.SIZE, length + 1 - from));
            for (long edges = inside ^ (inside << 1 | wasInside); edges != 0; edges &= edges - 1) {
                int at = from + Long.numberOfTrailingZeros(edges);
                if (start >= 0 && !addWord(bytes, start, at, into)) return false;
                start = start < 0 ? at : -1;
            }
            wasInside = (int) (inside >>> (Long.SIZE - 1));
        }
        return true;
    }

    /** A bit for each of so many characters. It has no branch, since the length of a word cannot be guessed. */
    private static long insideWords(byte[] bytes, int from, int count) {
        long inside = 0;
        int last = from == 0 ? 0 : kindOf(bytes[from - 1]);
        int kind = kindOf(bytes[from]);
        for (int i = 0; i < count; i++) {
            int next = kindOf(bytes[from + i + 1]);
            inside |= (long) (-((kind & IN_A_WORD) | (kind >> JOINS & last & next)) >>> (Integer.SIZE - 1)) << i;
            last = kind;
            kind = next;
        }
        return inside;
    }

    private static boolean addWord(byte[] bytes, int start, int end, TokenList into) {
        int at = start;
        while (at < end && bytes[at] == '_') at++;
        if (at < end) into.add(start, end, 1);
        return end - start <= LONGEST_WORD;
    }

    private static int kindOf(byte character) {
        return KINDS[character & (ASCII - 1)];
    }
}
