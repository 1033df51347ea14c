package io.sluice.mapping.analysis;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.Analyzer.TokenStreamComponents;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.jspecify.annotations.Nullable;

/** A chain's tokenizer and filters, with a {@link AnalysisMeter} after each: a later filter can drop all that the earlier ones made. */
final class MeteredTokens {
    private static final int CHARACTERS_FOR_A_STEP = 16;
    /** A filter that splits a token copies the whole of it, or walks it from its start, for each piece. */
    private static final int COPIED_CHARACTERS_FOR_A_STEP = 32;
    /** Of the square of a token's length; see {@link Trait#SHIFTS}. */
    private static final int SHIFTED_CHARACTERS_FOR_A_STEP = 4096;
    /** See {@link Trait#TRANSLITERATES}. */
    private static final int STEPS_FOR_A_TRANSLITERATED_CHARACTER = 200;
    /** No shorter token is worth counting as memory, and no longer one can be indexed. */
    private static final int LONG_TOKEN = 64 << 10;
    /** Folding to ASCII can make four characters of one. */
    private static final int MAX_LONG_TOKEN_GROWTH = 4;

    private static final int BYTES_FOR_A_REMEMBERED_TOKEN = 80;
    private static final int BYTES_FOR_AN_EMPTY_POSITION = 160;
    /** {@code word_delimiter_graph} lists all the parts of a token before it yields the first. */
    private static final int BYTES_FOR_A_SPLIT_CHARACTER = 16;

    private final AnalysisMeter idle = AnalysisMeter.forTexts();
    private AnalysisMeter meter = idle;
    private int longestWord;
    private boolean isLoneTerm;

    private MeteredTokens() {}

    /** Its texts must come as {@link MeteredText}. */
    static TokenStreamComponents of(Chain chain) {
        MeteredTokens metered = new MeteredTokens();
        Tokenizer source = chain.tokenizer().get();
        return new TokenStreamComponents(
                text -> {
                    metered.meter = ((MeteredText) text).meter;
                    metered.longestWord = 0;
                    source.setReader(text);
                },
                metered.through(chain.filters(), Chain.Filter::wrap, source));
    }

    /** For one lone term. */
    static TokenStream normalizing(List<Chain.Filter> filters, TokenStream source) {
        MeteredTokens metered = new MeteredTokens();
        metered.meter = AnalysisMeter.current();
        metered.isLoneTerm = true;
        return metered.through(
                filters.stream()
                        .filter(filter -> filter.kind() == Chain.Kind.NORMALIZING)
                        .toList(),
                Chain.Filter::normalize,
                source);
    }

    /** For a filter that works long on one token of that input: it throws once the time is up, if the input is metered. */
    static Runnable timeCheckOf(TokenStream input) {
        return input instanceof Stage stage ? stage::checkTime : () -> {};
    }

    private TokenStream through(
            List<Chain.Filter> filters, Function<Chain.Filter, UnaryOperator<TokenStream>> use, TokenStream source) {
        Stage last = new Stage(source, null, Set.of());
        for (Chain.Filter filter : filters) {
            last.feeds(filter.traits());
            last = new Stage(use.apply(filter).apply(last), last, filter.traits());
        }
        return last;
    }

    /** What comes out of one step. It is counted before the next step works on it. */
    private final class Stage extends TokenFilter {
        private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
        private final PositionIncrementAttribute increment = addAttribute(PositionIncrementAttribute.class);
        private final @Nullable Stage before;
        private final boolean remembered;
        private boolean keptByPosition;
        private boolean keptInGraph;
        private boolean shifted;
        private boolean transliterated;
        private boolean split;
        private int length;
        /** What the next step holds of this one's tokens. */
        private long keptBytes;

        private long mostKeptBytes;

        Stage(TokenStream input, @Nullable Stage before, Set<Trait> traits) {
            super(input);
            this.before = before;
            this.remembered = traits.contains(Trait.KEEPS_TOKENS);
        }

        void checkTime() {
            meter.checkTime();
        }

        void feeds(Set<Trait> next) {
            keptByPosition = next.contains(Trait.KEEPS_POSITION);
            keptInGraph = next.contains(Trait.KEEPS_GRAPH);
            shifted = next.contains(Trait.SHIFTS);
            transliterated = next.contains(Trait.TRANSLITERATES);
            split = next.contains(Trait.MULTIPLIES);
        }

        @Override
        public void reset() throws IOException {
            super.reset();
            length = 0;
            keptBytes = 0;
            mostKeptBytes = 0;
        }

        @Override
        public boolean incrementToken() throws IOException {
            if (!input.incrementToken()) return false;
            length = term.length();
            if (isLoneTerm && before == null) meter.addCharacters(length);
            meter.addSteps(1
                    + length / CHARACTERS_FOR_A_STEP
                    + (before == null ? 0 : before.length / COPIED_CHARACTERS_FOR_A_STEP)
                    + (transliterated ? (long) length * STEPS_FOR_A_TRANSLITERATED_CHARACTER : 0)
                    + (shifted ? (long) length * length / SHIFTED_CHARACTERS_FOR_A_STEP : 0));
            if (before == null) longestWord = Math.max(longestWord, length);
            if (length > LONG_TOKEN) countLongToken();
            if (remembered) meter.addBytes(BYTES_FOR_A_REMEMBERED_TOKEN + 2L * length);
            if (keptByPosition || keptInGraph) countKept();
            if (before != null && before.keptInGraph) before.keptBytes -= AnalysisMeter.bytesOfKeptToken(length);
            return true;
        }

        /** A thread keeps its streams, and must not keep a document with them, through its meter. */
        @Override
        public void close() throws IOException {
            super.close();
            meter = idle;
        }

        private void countLongToken() {
            if (length / MAX_LONG_TOKEN_GROWTH > longestWord) meter.onOvergrownToken(length);
            meter.addBytes((2L * Character.BYTES + (split ? BYTES_FOR_A_SPLIT_CHARACTER : 0)) * length);
        }

        private void countKept() {
            int moved = increment.getPositionIncrement();
            if (keptByPosition && moved > 0) keptBytes = 0;
            keptBytes += AnalysisMeter.bytesOfKeptToken(length);
            long held = keptBytes + (keptInGraph ? (long) BYTES_FOR_AN_EMPTY_POSITION * moved : 0);
            if (held <= mostKeptBytes) return;
            meter.addBytes(held - mostKeptBytes);
            mostKeptBytes = held;
        }
    }
}
