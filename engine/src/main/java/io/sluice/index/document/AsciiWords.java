package io.sluice.index.document;

/**
 * The words that the {@code standard} analyzer makes of a text in ASCII. There, Unicode's rules for word boundaries come down to
 * runs of letters, digits and underscores, which a few marks can join.
 */
final class AsciiWords {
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

    static boolean maySplit(String text) {
        if (text.length() > LONGEST_TEXT) return false;
        int all = 0;
        for (int at = 0; at < text.length(); at++) all |= text.charAt(at);
        return all < ASCII;
    }

    /** For a text that it {@link #maySplit}. Returns false if that needs the analyzer after all. */
    static boolean split(String text, TokenList into) {
        int length = text.length();
        into.clear();
        byte[] bytes = into.extendedBy(length + 2);
        for (int at = 0; at < length; at++) bytes[at] = LOWERCASE[text.charAt(at) & (ASCII - 1)];
        bytes[length] = 0;
        bytes[length + 1] = 0;
        for (int at = 0; at < length; at++) {
            int start = at;
            int kinds = 0;
            for (int kind, last = 0; ; last = kind, at++) {
                kind = kindOf(bytes[at]);
                if ((kind & IN_A_WORD) == 0 && (kind >> JOINS & last & kindOf(bytes[at + 1])) == 0) break;
                kinds |= kind;
            }
            if (at - start > LONGEST_WORD) return false;
            if ((kinds & (LETTER | DIGIT)) != 0) into.add(start, at, 1);
        }
        return true;
    }

    private static int kindOf(byte character) {
        return KINDS[character & (ASCII - 1)];
    }
}
