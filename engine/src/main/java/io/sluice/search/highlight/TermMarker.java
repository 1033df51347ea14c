package io.sluice.search.highlight;

import io.sluice.mapping.analysis.AnalysisMeter;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArrayMap;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.search.uhighlight.Passage;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.Automata;
import org.jspecify.annotations.Nullable;

/**
 * Finds plain terms in a text as its analyzer yields them, and gives the passages that Lucene's highlighter would. That one builds an
 * automaton, an analyzer and an index for each text, which takes three times as long. Immutable.
 */
final class TermMarker {
    /** A longer text is left to Lucene and its limits. */
    private static final int MOST_TOKENS = 20_000;

    private static final int TOKENS_BETWEEN_CHECKS = 1_024;

    /** The terms are numbered in their order. */
    private record Match(int start, int end, int term, int valueStart, int valueEnd) {}

    private static final Comparator<Match> IN_ORDER =
            Comparator.comparingInt(Match::start).thenComparingInt(Match::end).thenComparingInt(Match::term);

    private final String field;
    private final Analyzer analyzer;
    private final List<BytesRef> terms;
    private final CharArrayMap<Integer> numbers;

    /** A bit for each term's length and first character, which spares most tokens the map. */
    private final long shapes;

    private TermMarker(String field, Analyzer analyzer, List<BytesRef> terms) {
        this.field = field;
        this.analyzer = analyzer;
        this.terms = terms;
        this.numbers = new CharArrayMap<>(terms.size(), false);
        long all = 0;
        for (int i = 0; i < terms.size(); i++) {
            char[] text = terms.get(i).utf8ToString().toCharArray();
            numbers.put(text, i);
            all |= shapeOf(text, text.length);
        }
        this.shapes = all;
    }

    /** The terms are in order. Null if Lucene would overlook one for its length. */
    static @Nullable TermMarker of(String field, Analyzer analyzer, List<BytesRef> terms) {
        boolean plain = terms.stream().allMatch(term -> term.length < Automata.MAX_STRING_UNION_TERM_LENGTH);
        return plain ? new TermMarker(field, analyzer, terms) : null;
    }

    private static long shapeOf(char[] text, int length) {
        return 1L << (length == 0 ? 0 : 7 * length + text[0]);
    }

    /** One for each value that has a match. Null if Lucene must find them, as it must where offsets are empty or go back. */
    Passage @Nullable [] find(String text, Runnable check) throws IOException {
        List<Match> matches = new ArrayList<>();
        int tokens = 0;
        for (int from = 0, to; from <= text.length() && !text.isEmpty() && !terms.isEmpty(); from = to + 1) {
            to = text.indexOf(Fragments.BETWEEN_VALUES, from);
            if (to < 0) to = text.length();
            var value = AnalysisMeter.current().timed(new StringReader(text.substring(from, to)));
            try (TokenStream stream = analyzer.tokenStream(field, value)) {
                CharTermAttribute token = stream.addAttribute(CharTermAttribute.class);
                OffsetAttribute offsets = stream.addAttribute(OffsetAttribute.class);
                stream.reset();
                while (stream.incrementToken()) {
                    if (++tokens > MOST_TOKENS) return null;
                    if (tokens % TOKENS_BETWEEN_CHECKS == 0) check.run();
                    if ((shapes & shapeOf(token.buffer(), token.length())) == 0) continue;
                    Integer term = numbers.get(token.buffer(), 0, token.length());
                    if (term == null) continue;
                    var match = new Match(from + offsets.startOffset(), from + offsets.endOffset(), term, from, to);
                    if (match.start >= match.end || match.end > to) return null;
                    if (!matches.isEmpty() && match.start < matches.getLast().start) return null;
                    matches.add(match);
                }
                stream.end();
            }
        }
        return passagesOf(matches);
    }

    private Passage[] passagesOf(List<Match> matches) {
        matches.sort(IN_ORDER);
        int[] frequencies = new int[terms.size()];
        for (Match match : matches) frequencies[match.term]++;
        List<Passage> passages = new ArrayList<>(1);
        for (Match match : matches) {
            if (passages.isEmpty() || passages.getLast().getStartOffset() != match.valueStart)
                passages.add(Fragments.span(match.valueStart, match.valueEnd));
            passages.getLast().addMatch(match.start, match.end, terms.get(match.term), frequencies[match.term]);
        }
        return passages.toArray(Passage[]::new);
    }
}
