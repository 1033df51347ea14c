package io.sluice.source;

import java.util.Collection;

/** Patterns in which {@code *} stands for any text. */
public final class Wildcards {
    private Wildcards() {}

    public static boolean isPattern(String text) {
        return text.indexOf('*') >= 0;
    }

    public static boolean matchesAny(Collection<String> patterns, String text) {
        return patterns.stream().anyMatch(pattern -> matches(pattern, text));
    }

    public static boolean matches(String pattern, String text) {
        return matches(pattern, text, text.length());
    }

    /** Matches the text before {@code end}. It only ever goes back to the latest star, so no pattern can make it slow. */
    static boolean matches(String pattern, String text, int end) {
        int inPattern = 0;
        int star = -1;
        int starEnd = 0;
        for (int inText = 0; inText < end; ) {
            if (inPattern < pattern.length() && pattern.charAt(inPattern) == '*') {
                star = inPattern++;
                starEnd = inText;
            } else if (inPattern < pattern.length() && pattern.charAt(inPattern) == text.charAt(inText)) {
                inPattern++;
                inText++;
            } else if (star >= 0) {
                inPattern = star + 1;
                inText = ++starEnd;
            } else {
                return false;
            }
        }
        while (inPattern < pattern.length() && pattern.charAt(inPattern) == '*') inPattern++;
        return inPattern == pattern.length();
    }
}
