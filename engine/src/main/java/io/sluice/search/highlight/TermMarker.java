package io.sluice.search.highlight;

import io.sluice.index.document.ListedTokens;
import io.sluice.index.document.TokenList;
import io.sluice.mapping.analysis.AnalysisMeter;
import io.sluice.search.highlight.StoppableHighlighter.Marks;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.Collections;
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
    private final Marks marks;
    private final List<BytesRef> terms;
    private final CharArrayMap<Integer> numbers;

    /** A bit for each term's length and first character, which spares most tokens the map. */
    private final long shapes;

    private TermMarker(String field, Analyzer analyzer, Marks marks) {
        this.field = field;
        this.analyzer = analyzer;
        this.marks = marks;
        this.terms = marks.terms();
        this.numbers = new CharArrayMap<>(terms.size(), false);
        long all = 0;
        for (int i = 0; i < terms.size(); i++) {
            char[] text = terms.get(i).utf8ToString().toCharArray();
            numbers.put(text, i);
            all |= shapeOf(text.length, text.length == 0 ? 0 : text[0]);
        }
        this.shapes = all;
    }

    /** Null if Lucene would overlook a term for its length. */
    static @Nullable TermMarker of(String field, Analyzer analyzer, Marks marks) {
        boolean plain = marks.terms().stream().allMatch(term -> term.length < Automata.MAX_STRING_UNION_TERM_LENGTH);
        return plain ? new TermMarker(field, analyzer, marks) : null;
    }

    private static long shapeOf(int length, int first) {
        return 1L << (7 * length + first);
    }

    /** One for each value that has a match. Null if Lucene must find them, as it must where offsets are empty or go back. */
    Passage @Nullable [] find(String text, Runnable check) throws IOException {
        Search search = new Search(check);
        for (int from = 0, to; from <= text.length() && !text.isEmpty() && !terms.isEmpty(); from = to + 1) {
            to = text.indexOf(Fragments.BETWEEN_VALUES, from);
            if (to < 0) to = text.length();
            if (!search.in(text.substring(from, to), from)) return null;
        }
        if (mayHaveAPhrase(search.matches)) return null;
        search.matches.removeIf(match -> ((marks.onlyInPhrases() >>> match.term) & 1) != 0);
        return passagesOf(search.matches);
    }

    /** Few texts have all the words of a synonym, and only Lucene tells whether those are in a row. */
    private boolean mayHaveAPhrase(List<Match> matches) {
        long present = 0;
        for (Match match : matches) present |= 1L << match.term;
        for (long phrase : marks.phrases()) {
            if ((phrase & ~present) == 0) return true;
        }
        return false;
    }

    private final class Search {
        private final List<Match> matches = new ArrayList<>();
        private final Runnable check;
        private int tokens;

        Search(Runnable check) {
            this.check = check;
        }

        /** Returns false to give up. */
        boolean in(String value, int from) throws IOException {
            ListedTokens listed = ListedTokens.isStandard(analyzer) ? ListedTokens.ofStandard(value, 0, null) : null;
            return listed != null ? inAscii(listed.list(), from, from + value.length()) : inAnalyzed(value, from);
        }

        private boolean inAscii(TokenList words, int from, int to) {
            check.run();
            BytesRef word = new BytesRef();
            for (int i = 0; i < words.size(); i++) {
                words.term(i, word);
                if ((shapes & shapeOf(word.length, word.bytes[word.offset])) == 0) continue;
                int term = Collections.binarySearch(terms, word);
                if (term >= 0)
                    matches.add(new Match(from + word.offset, from + word.offset + word.length, term, from, to));
            }
            tokens += words.size();
            return tokens <= MOST_TOKENS;
        }

        private boolean inAnalyzed(String value, int from) throws IOException {
            int to = from + value.length();
            try (TokenStream stream =
                    analyzer.tokenStream(field, AnalysisMeter.current().timed(new StringReader(value)))) {
                CharTermAttribute token = stream.addAttribute(CharTermAttribute.class);
                OffsetAttribute offsets = stream.addAttribute(OffsetAttribute.class);
                stream.reset();
                while (stream.incrementToken()) {
                    if (++tokens > MOST_TOKENS) return false;
                    if (tokens % TOKENS_BETWEEN_CHECKS == 0) check.run();
                    if ((shapes & shapeOf(token.length(), token.isEmpty() ? 0 : token.charAt(0))) == 0) continue;
                    Integer term = numbers.get(token.buffer(), 0, token.length());
                    if (term == null) continue;
                    var match = new Match(from + offsets.startOffset(), from + offsets.endOffset(), term, from, to);
                    if (match.start >= match.end || match.end > to) return false;
                    if (!matches.isEmpty() && match.start < matches.getLast().start) return false;
                    matches.add(match);
                }
                stream.end();
            }
            return true;
        }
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
