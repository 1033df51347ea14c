package io.sluice.mapping.analysis;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.Analyzer;

/**
 * Changes the text of a wildcard pattern as an analyzer changes a value, so that the pattern can be matched against terms. Here a
 * pattern is an array of code points, in which the two wildcards are negative.
 */
public final class WildcardNormalizer {
    private static final int ANY_CHARACTER = -1;
    private static final int ANY_TEXT = -2;
    private static final int MOST_FORMS = 64;

    private WildcardNormalizer() {}

    /**
     * Returns patterns of which a term must match one. There are several if the text beside an outer {@code *} would be changed
     * otherwise at the end of a value, since the star may stand for nothing: with {@code elision}, {@code *l'avion*} must find both
     * {@code l'avion} and {@code de l'avion}. White space that the pattern spells out is always required. There are also
     * several if a filter goes by the character that a wildcard stands for, as title case does.
     */
    public static List<String> normalize(Analyzer analyzer, String field, String pattern) {
        return alternatives(analyzer, field, parse(pattern), Trait.TRUNCATES.isOf(analyzer)).stream()
                .map(WildcardNormalizer::format)
                .toList();
    }

    private static List<int[]> alternatives(Analyzer analyzer, String field, int[] whole, boolean truncates) {
        int start = 0;
        int end = whole.length;
        while (start < end && whole[start] == ANY_TEXT) start++;
        while (end > start && whole[end - 1] == ANY_TEXT) end--;
        Map<String, int[]> byText = new LinkedHashMap<>();
        Set<String> spaceless = new HashSet<>();
        try (var text = new PatternText(analyzer, field)) {
            for (int from : IntStream.of(0, start).distinct().toArray()) {
                for (int to : IntStream.of(whole.length, end).distinct().toArray()) {
                    int[] written = Arrays.copyOfRange(whole, from, to);
                    boolean isBesideSpace = written.length > 0
                            && ((from > 0 && Character.isWhitespace(written[0]))
                                    || (to < whole.length && Character.isWhitespace(written[written.length - 1])));
                    for (int[] form : formsOf(written, text)) {
                        int[] normalized = truncates ? cut(form, written, text, analyzer, field) : form;
                        boolean differsBeyondSpaces = spaceless.add(withoutStarsAndSpaces(normalized));
                        // A space that a filter made of punctuation is not required, or "Inc.*" would miss "Inc.".
                        if (differsBeyondSpaces || !isBesideSpace)
                            byText.putIfAbsent(withoutStars(normalized), normalized);
                    }
                }
            }
        }
        return List.copyOf(byText.values());
    }

    private static List<int[]> formsOf(int[] pattern, PatternText text) {
        List<int[]> forms = List.of(new int[0]);
        for (int from = 0, to = 0; from <= pattern.length; from = ++to) {
            while (to < pattern.length && pattern[to] >= 0) to++;
            List<String> runs = text.formsOf(new String(pattern, from, to - from), from > 0, to < pattern.length);
            if (forms.size() * runs.size() > MOST_FORMS) throw PatternText.tooManyForms();
            List<int[]> longer = new ArrayList<>();
            for (int[] start : forms) {
                for (String run : runs) {
                    int[] rest = IntStream.concat(
                                    run.codePoints(), Arrays.stream(pattern, to, Math.min(to + 1, pattern.length)))
                            .toArray();
                    int[] form = Arrays.copyOf(start, start.length + rest.length);
                    System.arraycopy(rest, 0, form, start.length, rest.length);
                    longer.add(form);
                }
            }
            forms = longer;
        }
        return forms;
    }

    /** Only up to its first star does a pattern tell where a value would be truncated. */
    private static int[] cut(int[] normalized, int[] written, PatternText text, Analyzer analyzer, String field) {
        int[] head = Arrays.stream(written)
                .takeWhile(part -> part != ANY_TEXT)
                .map(part -> part == ANY_CHARACTER ? 'x' : part)
                .toArray();
        String sample = new String(head, 0, head.length);
        String kept = analyzer.normalize(field, sample).utf8ToString();
        if (kept.equals(text.formsOf(sample, false, false).getFirst())) return normalized;
        IntStream start = Arrays.stream(normalized).limit(kept.codePointCount(0, kept.length()));
        return (head.length < written.length ? IntStream.concat(start, IntStream.of(ANY_TEXT)) : start).toArray();
    }

    private static String withoutStars(int[] pattern) {
        return format(Arrays.stream(pattern).filter(part -> part != ANY_TEXT).toArray());
    }

    private static String withoutStarsAndSpaces(int[] pattern) {
        return withoutStars(Arrays.stream(pattern)
                .filter(part -> !Character.isWhitespace(part))
                .toArray());
    }

    /** A backslash with nothing left to escape stands for itself. */
    private static int[] parse(String pattern) {
        int[] characters = pattern.codePoints().toArray();
        List<Integer> parts = new ArrayList<>(characters.length);
        for (int i = 0; i < characters.length; i++) {
            parts.add(
                    switch (characters[i]) {
                        case '?' -> ANY_CHARACTER;
                        case '*' -> ANY_TEXT;
                        case '\\' -> i + 1 < characters.length ? characters[++i] : '\\';
                        default -> characters[i];
                    });
        }
        return parts.stream().mapToInt(Integer::intValue).toArray();
    }

    private static String format(int[] pattern) {
        var text = new StringBuilder(pattern.length);
        for (int part : pattern) {
            if (part == '?' || part == '*' || part == '\\') text.append('\\');
            text.appendCodePoint(part == ANY_CHARACTER ? '?' : part == ANY_TEXT ? '*' : part);
        }
        return text.toString();
    }
}
