package io.sluice.mapping.analysis;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.Analyzer;
import org.jspecify.annotations.Nullable;

/** Changes the text of one of Lucene's regular expressions as an analyzer changes a value. The analyzer never sees the syntax. */
public final class RegexpNormalizer {
    private static final String OPERATORS = ".?+*|{}[]()\"\\#@&<>~";
    private static final String QUANTIFIERS = "?+*{";

    /** A part that is no plain character. Group 1 has brackets, and group 2 is a quoted text. */
    private static final Pattern SYNTAX = Pattern.compile(
            "(\\[\\^?+.(?:\\\\.|[^\\]\\\\])*+\\]|\\{[^}]*+\\}|<[^>]*+>)|\"([^\"]*+)\"|\\\\[a-zA-Z]|\\\\$|[.?+*|{}\\[\\]()\"#@&<>~]",
            Pattern.DOTALL);

    private final String pattern;
    private final PatternText text;
    private final StringBuilder normalized = new StringBuilder();

    private RegexpNormalizer(String pattern, PatternText text) {
        this.pattern = pattern;
        this.text = text;
    }

    /** A malformed expression stays malformed. */
    public static String normalize(Analyzer analyzer, String field, String pattern) {
        int[] wildcard = asWildcard(pattern);
        List<int[]> alternatives =
                wildcard == null ? List.of() : WildcardNormalizer.alternatives(analyzer, field, wildcard, false);
        if (alternatives.size() > 1)
            return alternatives.stream().map(RegexpNormalizer::asGroup).collect(Collectors.joining("|"));
        try (var text = new PatternText(analyzer, field)) {
            return new RegexpNormalizer(pattern, text).normalize();
        }
    }

    /** Returns null if the expression has other syntax than {@code .} and {@code .*}. */
    private static int @Nullable [] asWildcard(String pattern) {
        Matcher syntax = SYNTAX.matcher(pattern);
        IntStream.Builder parts = IntStream.builder();
        for (int at = 0; at < pattern.length(); ) {
            if (pattern.charAt(at) == '.') {
                boolean repeats = pattern.startsWith(".*", at);
                parts.add(repeats ? WildcardNormalizer.ANY_TEXT : WildcardNormalizer.ANY_CHARACTER);
                at += repeats ? 2 : 1;
                continue;
            }
            if (syntax.region(at, pattern.length()).lookingAt()) return null;
            if (pattern.charAt(at) == '\\') at++;
            parts.add(pattern.codePointAt(at));
            at = pattern.offsetByCodePoints(at, 1);
        }
        return parts.build().toArray();
    }

    private static String asGroup(int[] wildcard) {
        return IntStream.of(wildcard)
                .mapToObj(part -> switch (part) {
                    case WildcardNormalizer.ANY_TEXT -> ".*";
                    case WildcardNormalizer.ANY_CHARACTER -> ".";
                    default -> escaped(part);
                })
                .collect(Collectors.joining("", "(", ")"));
    }

    private static String escaped(int character) {
        return (OPERATORS.indexOf(character) >= 0 ? "\\" : "") + Character.toString(character);
    }

    private String normalize() {
        Matcher syntax = SYNTAX.matcher(pattern);
        var run = new StringBuilder();
        int runStart = 0;
        for (int at = 0; at < pattern.length(); ) {
            if (!syntax.region(at, pattern.length()).lookingAt()) {
                if (pattern.charAt(at) == '\\') at++;
                run.append(pattern.charAt(at++));
                continue;
            }
            addRun(run.toString(), runStart, at);
            run.setLength(0);
            if (syntax.group(1) != null) addBracketed(syntax.group());
            else if (syntax.group(2) != null) addAsOneAtom(normalize(syntax.group(2), at, syntax.end()));
            else normalized.append(syntax.group());
            at = syntax.end();
            runStart = at;
        }
        addRun(run.toString(), runStart, pattern.length());
        return normalized.toString();
    }

    private String normalize(String run, int start, int end) {
        return text.normalize(run, start > 0, end < pattern.length());
    }

    /** A quantifier repeats only the last character of a run, whatever that becomes. */
    private void addRun(String run, int start, int end) {
        if (run.isEmpty()) return;
        if (end == pattern.length() || QUANTIFIERS.indexOf(pattern.charAt(end)) < 0) {
            String changed = normalize(run, start, end);
            if (changed.isEmpty()) addAsOneAtom(changed);
            else addEscaped(changed);
            return;
        }
        int last = run.offsetByCodePoints(run.length(), -1);
        addEscaped(normalize(run.substring(0, last), start, end));
        addAsOneAtom(normalize(run.substring(last), start + last, end));
    }

    private void addAsOneAtom(String plain) {
        boolean isOneCharacter = plain.codePointCount(0, plain.length()) == 1;
        if (!isOneCharacter) normalized.append('(');
        addEscaped(plain);
        if (!isOneCharacter) normalized.append(')');
    }

    private void addEscaped(String plain) {
        plain.codePoints().forEach(character -> normalized.append(escaped(character)));
    }

    /** Only a letter that becomes one other letter changes. An escaped one names a class, which in the other case means its opposite. */
    private void addBracketed(String part) {
        boolean escaped = false;
        for (int character : part.codePoints().toArray()) {
            String written = Character.toString(character);
            String changed = !escaped && Character.isLetter(character) ? text.normalize(written, true, true) : written;
            boolean isOneLetter =
                    changed.codePointCount(0, changed.length()) == 1 && Character.isLetter(changed.codePointAt(0));
            normalized.append(isOneLetter ? changed : written);
            escaped = !escaped && character == '\\';
        }
    }
}
