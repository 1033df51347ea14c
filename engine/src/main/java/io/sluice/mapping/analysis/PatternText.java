package io.sluice.mapping.analysis;

import java.util.List;
import org.apache.lucene.analysis.Analyzer;

/**
 * Normalizes a run of plain text in a wildcard pattern or a regular expression. Such a run is only a part of a value, but
 * {@code trim}, {@code elision} and an anchored {@code pattern_replace} act on the ends of whatever they are given. So a guard
 * character stands in for the rest of the value while the run is normalized. Nothing is truncated.
 */
final class PatternText implements AutoCloseable {
    /** The first that the analyzer keeps is used. Few filters know the first, but one that keeps only letters or digits drops it. */
    private static final List<String> GUARDS = List.of("\uE000", "x", "7");

    private final Analyzer analyzer;
    private final String field;
    private final boolean truncates;

    PatternText(Analyzer analyzer, String field) {
        this.truncates = Trait.TRUNCATES.isOf(analyzer);
        this.analyzer =
                truncates ? ((Chain.Built) analyzer).chain().withoutTruncation().toAnalyzer() : analyzer;
        this.field = field;
    }

    /** The flags say whether more of the value may come before the run, and after it. */
    String normalize(String run, boolean moreBefore, boolean moreAfter) {
        if (run.isEmpty()) return run;
        for (String guard : moreBefore || moreAfter ? GUARDS : List.<String>of()) {
            String before = moreBefore ? guard : "";
            String after = moreAfter ? guard : "";
            String guarded = analyzer.normalize(field, before + run + after).utf8ToString();
            int end = guarded.length() - after.length();
            if (end >= before.length()
                    && guarded.regionMatches(true, 0, before, 0, before.length())
                    && guarded.regionMatches(true, end, after, 0, after.length()))
                return guarded.substring(before.length(), end);
        }
        return analyzer.normalize(field, run).utf8ToString();
    }

    @Override
    public void close() {
        if (truncates) analyzer.close();
    }
}
