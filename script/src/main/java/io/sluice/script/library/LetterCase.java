package io.sluice.script.library;

import io.sluice.script.runtime.Run;
import io.sluice.script.runtime.Texts;
import java.util.Locale;
import java.util.Objects;
import java.util.function.UnaryOperator;

/**
 * Changes of case. The JDK's take quadratic time on letters that become two, and on capital sigmas, so it is given only short pieces.
 * No locale that a script can name has rules of its own.
 */
public final class LetterCase {
    private static final int PIECE_LENGTH = 64;
    private static final char SIGMA = 'Σ';

    /** How far from a sigma the next letter of its word may be, past accents, digits and the like. */
    private static final int SIGMA_REACH = 32;

    /** The JDK makes a word breaker for each. */
    private static final int SIGMA_STEPS = 64;

    private LetterCase() {}

    public static String toUpperCase(String text, Run run) {
        return inPieces(text, piece -> piece.toUpperCase(Locale.ROOT), run);
    }

    public static String toUpperCase(String text, Locale locale, Run run) {
        Objects.requireNonNull(locale);
        return toUpperCase(text, run);
    }

    public static String toLowerCase(String text, Run run) {
        return inPieces(withSmallSigmas(text, run), piece -> piece.toLowerCase(Locale.ROOT), run);
    }

    public static String toLowerCase(String text, Locale locale, Run run) {
        Objects.requireNonNull(locale);
        return toLowerCase(text, run);
    }

    private static String inPieces(String text, UnaryOperator<String> change, Run run) {
        if (text.length() <= PIECE_LENGTH) return Texts.made(change.apply(text), run);
        StringBuilder changed = new StringBuilder();
        for (int from = 0, to; from < text.length(); from = to) {
            to = Math.min(text.length(), from + PIECE_LENGTH);
            if (to < text.length() && Character.isLowSurrogate(text.charAt(to))) to++;
            String piece = change.apply(text.substring(from, to));
            run.allocate((long) Character.BYTES * piece.length());
            run.step(piece.length() - (to - from));
            changed.append(piece);
        }
        return changed.toString();
    }

    private static String withSmallSigmas(String text, Run run) {
        int at = text.indexOf(SIGMA);
        if (at < 0) return text;
        char[] letters = Strings.toCharArray(text, run);
        for (; at >= 0; at = text.indexOf(SIGMA, at + 1)) {
            run.step(SIGMA_STEPS);
            String around =
                    withoutSigmas(text, at - SIGMA_REACH, at) + SIGMA + withoutSigmas(text, at + 1, at + SIGMA_REACH);
            letters[at] = around.toLowerCase(Locale.ROOT).indexOf('ς') >= 0 ? 'ς' : 'σ';
        }
        return new String(letters);
    }

    private static String withoutSigmas(String text, int from, int to) {
        return text.substring(Math.max(0, from), Math.min(text.length(), to))
                .replace(SIGMA, 'σ')
                .replace('ς', 'σ');
    }
}
