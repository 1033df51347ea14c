package io.sluice.common;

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

    /** Takes each literal part at its first place, so no pattern can make it backtrack. */
    public static boolean matches(String pattern, String text) {
        if (!isPattern(pattern)) return pattern.equals(text);
        String[] parts = pattern.split("\\*", -1);
        if (!text.startsWith(parts[0])) return false;
        int position = parts[0].length();
        for (int i = 1; i < parts.length - 1; i++) {
            position = text.indexOf(parts[i], position);
            if (position < 0) return false;
            position += parts[i].length();
        }
        String last = parts[parts.length - 1];
        return text.length() - position >= last.length() && text.endsWith(last);
    }
}
