package io.sluice.mapping.analysis;

import io.sluice.json.JsonOptions;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.jspecify.annotations.Nullable;

/** {@code pattern_capture}: what the groups of some patterns catch in a token, all at its position and with its offsets. */
final class CaptureFilter extends TokenFilter {
    private static final int MAX_PATTERNS = 32;
    private static final int[] NO_SPANS = {};

    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final PositionIncrementAttribute increment = addAttribute(PositionIncrementAttribute.class);
    private final List<MeteredPattern> patterns;
    private final boolean keepsOriginal;
    /** For each pattern. */
    private final int[][] spans;

    private final int[] next;
    private String word = "";
    private @Nullable State original;

    private CaptureFilter(TokenStream input, List<MeteredPattern> patterns, boolean keepsOriginal) {
        super(input);
        this.patterns = patterns;
        this.keepsOriginal = keepsOriginal;
        spans = new int[patterns.size()][0];
        next = new int[patterns.size()];
    }

    static UnaryOperator<TokenStream> read(JsonOptions options) {
        List<String> sources = options.texts("patterns");
        if (sources.isEmpty() || sources.size() > MAX_PATTERNS)
            throw options.error("needs from 1 to " + MAX_PATTERNS + " [patterns]");
        List<MeteredPattern> patterns = sources.stream()
                .map(source -> PatternOptions.compile(options, "patterns", source, 0, true))
                .toList();
        boolean keepsOriginal = options.flag("preserve_original", true);
        return in -> new CaptureFilter(in, patterns, keepsOriginal);
    }

    @Override
    public boolean incrementToken() throws IOException {
        int pattern = earliest();
        if (pattern >= 0) {
            restoreState(original);
            increment.setPositionIncrement(0);
            take(pattern);
            return true;
        }
        if (!input.incrementToken()) return false;
        word = term.toString();
        for (int each = 0; each < spans.length; each++)
            spans[each] = patterns.get(each).spans(word, 1, patterns.get(each).groupCount());
        Arrays.fill(next, 0);
        pattern = earliest();
        if (pattern < 0) return true;
        original = captureState();
        if (!keepsOriginal) take(pattern);
        return true;
    }

    /** The pattern whose next capture starts first, or -1 if none has any left. */
    private int earliest() {
        int best = -1;
        for (int each = 0; each < spans.length; each++) {
            int[] own = spans[each];
            while (keepsOriginal && next[each] < own.length && own[next[each] + 1] - own[next[each]] == word.length())
                next[each] += 2;
            if (next[each] < own.length && (best < 0 || own[next[each]] < spans[best][next[best]])) best = each;
        }
        return best;
    }

    private void take(int pattern) {
        term.setEmpty().append(word, spans[pattern][next[pattern]], spans[pattern][next[pattern] + 1]);
        next[pattern] += 2;
    }

    @Override
    public void close() throws IOException {
        super.close();
        Arrays.fill(spans, NO_SPANS);
        word = "";
        original = null;
    }
}
