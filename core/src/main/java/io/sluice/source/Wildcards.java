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

    /** Matches the text before {@code end}. Each part between two stars takes its first place, so nothing is tried twice. */
    static boolean matches(String pattern, String text, int end) {
        int star = pattern.indexOf('*');
        if (star < 0) return pattern.length() == end && text.startsWith(pattern);
        int lastStar = pattern.lastIndexOf('*');
        int tail = pattern.length() - lastStar - 1;
        if (star + tail > end
                || !text.regionMatches(0, pattern, 0, star)
                || !text.regionMatches(end - tail, pattern, lastStar + 1, tail)) return false;
        for (int from = star; star < lastStar; ) {
            String part = pattern.substring(star + 1, pattern.indexOf('*', star + 1));
            int found = text.indexOf(part, from, end - tail);
            if (found < 0) return false;
            from = found + part.length();
            star += part.length() + 1;
        }
        return true;
    }
}
