package io.sluice.mapping.analysis;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What takes the place of a match: text, and groups written as {@code $1} or <code>${name}</code>. */
record Replacement(List<Part> parts) {
    private static final int MAX_LENGTH = 256;
    private static final int NO_GROUP = -1;
    private static final Pattern PART = Pattern.compile("\\\\(.)|\\$\\{(\\w+)}|\\$(\\d)|([^\\\\$]+)", Pattern.DOTALL);

    record Part(String text, int group) {}

    static Replacement parse(String text, int groups, Map<String, Integer> names) {
        if (text.length() > MAX_LENGTH)
            throw new IllegalArgumentException("it has more than " + MAX_LENGTH + " characters");
        List<Part> parts = new ArrayList<>();
        Matcher part = PART.matcher(text);
        for (int at = 0; at < text.length(); ) {
            if (!part.region(at, text.length()).lookingAt())
                throw new IllegalArgumentException("a $ or a backslash must be escaped");
            at = part.end();
            if (part.group(2) == null && part.group(3) == null) {
                parts.add(new Part(Objects.requireNonNullElse(part.group(1), part.group()), NO_GROUP));
                continue;
            }
            int group = part.group(2) != null
                    ? names.getOrDefault(part.group(2), groups + 1)
                    : Integer.parseInt(part.group(3));
            if (group > groups) throw new IllegalArgumentException("the pattern has no group " + part.group());
            // Further digits belong to the number for as long as there is such a group.
            while (part.group(3) != null
                    && at < text.length()
                    && Character.isDigit(text.charAt(at))
                    && group * 10 + Character.digit(text.charAt(at), 10) <= groups)
                group = group * 10 + Character.digit(text.charAt(at++), 10);
            parts.add(new Part("", group));
        }
        return new Replacement(parts);
    }

    /** Returns false as soon as the result is too long. */
    boolean appendTo(StringBuilder out, String text, MatchResult match, int maxLength) {
        for (Part part : parts) {
            if (part.group() == NO_GROUP) out.append(part.text());
            else if (match.start(part.group()) >= 0)
                out.append(text, match.start(part.group()), match.end(part.group()));
            if (out.length() > maxLength) return false;
        }
        return true;
    }
}
