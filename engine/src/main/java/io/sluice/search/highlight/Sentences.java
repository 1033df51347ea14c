package io.sluice.search.highlight;

import java.text.BreakIterator;
import java.text.StringCharacterIterator;
import java.util.Locale;

/** The ends of a text's sentences, as the JDK finds them. Its rules take 10 ns a character, so they are shown only what may end one. */
final class Sentences {
    private static final char FIRST_BEYOND_ASCII = 128;

    private final BreakIterator rules = BreakIterator.getSentenceInstance(Locale.ROOT);
    private final String text;
    private int current;
    private int end;

    Sentences(String text) {
        this.text = text;
    }

    /** Turns to one value of the text. */
    void within(int from, int to) {
        current = from;
        end = to;
    }

    int current() {
        return current;
    }

    /** The value must go on. */
    int next() {
        int start = current;
        while (start < end && endsNothing(text.charAt(start))) start++;
        while (start > current
                && (start == end
                        || !Character.isLetter(text.charAt(start))
                        || text.charAt(start) >= FIRST_BEYOND_ASCII)) start--;
        rules.setText(new StringCharacterIterator(text, start, end, start));
        current = rules.next();
        return current;
    }

    private static boolean endsNothing(char character) {
        return character < FIRST_BEYOND_ASCII && character != '.' && character != '!' && character != '?';
    }
}
