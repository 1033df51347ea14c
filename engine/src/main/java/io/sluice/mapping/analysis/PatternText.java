package io.sluice.mapping.analysis;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.analysis.Analyzer;

/**
 * Normalizes a run of plain text in a wildcard pattern or a regular expression. Such a run is only a part of a value, but
 * {@code trim}, {@code elision} and an anchored {@code pattern_replace} act on the ends of whatever they are given. So a guard
 * character stands in for the rest of the value while the run is normalized. Nothing is truncated.
 */
final class PatternText implements AutoCloseable {
    /**
     * A sign, a letter and a digit. Few filters know the first, but one that keeps only letters or digits drops it. Title case and
     * patterns can change a run differently beside each.
     */
    private static final List<String> GUARDS = List.of("\uE000", "x", "7");

    private final Analyzer analyzer;
    private final String field;
    private final boolean truncates;
    private final boolean readsNeighbours;

    PatternText(Analyzer analyzer, String field) {
        this.truncates = Trait.TRUNCATES.isOf(analyzer);
        this.analyzer =
                truncates ? ((Chain.Built) analyzer).chain().withoutTruncation().toAnalyzer() : analyzer;
        this.field = field;
        this.readsNeighbours = Trait.METERED.isOf(analyzer) || Trait.TRANSLITERATES.isOf(analyzer);
    }

    /** What the run becomes among any neighbours. The flags say whether more of the value may come before it, and after it. */
    List<String> formsOf(String run, boolean moreBefore, boolean moreAfter) {
        return formsOf(run, moreBefore, moreAfter, readsNeighbours);
    }

    /** What it becomes beside the plainest neighbours that the filters leave. */
    String firstFormOf(String run, boolean moreBefore, boolean moreAfter) {
        return formsOf(run, moreBefore, moreAfter, false).getFirst();
    }

    private List<String> formsOf(String run, boolean moreBefore, boolean moreAfter, boolean all) {
        if (run.isEmpty()) return List.of(run);
        Set<String> forms = new LinkedHashSet<>();
        for (String before : moreBefore ? GUARDS : List.of("")) {
            for (String after : moreAfter ? GUARDS : List.of("")) {
                String guarded = analyzer.normalize(field, before + run + after).utf8ToString();
                int end = guarded.length() - after.length();
                if (end < before.length()
                        || !guarded.regionMatches(true, 0, before, 0, before.length())
                        || !guarded.regionMatches(true, end, after, 0, after.length())) continue;
                forms.add(guarded.substring(before.length(), end));
                if (!all) return List.copyOf(forms);
            }
        }
        return forms.isEmpty() ? List.of(analyzer.normalize(field, run).utf8ToString()) : List.copyOf(forms);
    }

    static IllegalArgumentException tooManyForms() {
        return new IllegalArgumentException("the pattern has too many forms, since the normalizer changes its text"
                + " differently for each kind of character that a wildcard may stand for. Use fewer wildcards");
    }

    @Override
    public void close() {
        if (truncates) analyzer.close();
    }
}
