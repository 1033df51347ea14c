package io.sluice.mapping.analysis;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.Analyzer;

/** Changes the case and accents of a regular expression as an analyzer would, and spares its syntax. */
public final class RegexpNormalizer {
    private static final Pattern ESCAPE = Pattern.compile("\\\\.", Pattern.DOTALL);
    private static final Pattern CHARACTER_CLASS = Pattern.compile("\\\\[dDsSwW]");

    private RegexpNormalizer() {}

    public static String normalize(Analyzer analyzer, String field, String pattern) {
        String normalized = normalizeWhole(analyzer, field, pattern);
        List<MatchResult> written = classesOf(pattern);
        List<MatchResult> changed = classesOf(normalized);
        // A character filter has rewritten them.
        if (written.size() != changed.size()) return normalized;
        // In the other case, a class means its opposite.
        StringBuilder restored = new StringBuilder(normalized);
        for (int i = 0; i < written.size(); i++)
            restored.replace(
                    changed.get(i).start(), changed.get(i).end(), written.get(i).group());
        return restored.toString();
    }

    /** The start of an expression is another expression, so it is never cut short. */
    private static String normalizeWhole(Analyzer analyzer, String field, String pattern) {
        if (!Trait.TRUNCATES.isOf(analyzer))
            return analyzer.normalize(field, pattern).utf8ToString();
        try (Analyzer whole =
                ((Chain.Built) analyzer).chain().withoutTruncation().toAnalyzer()) {
            return whole.normalize(field, pattern).utf8ToString();
        }
    }

    private static List<MatchResult> classesOf(String pattern) {
        return ESCAPE.matcher(pattern)
                .results()
                .filter(escape -> CHARACTER_CLASS.matcher(escape.group()).matches())
                .toList();
    }
}
