package io.sluice.mapping.analysis;

import java.io.IOException;
import org.apache.lucene.analysis.Analyzer.TokenStreamComponents;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;

/** A chain's tokenizer and filters, with a {@link Meter} after each: a later filter can drop all that the earlier ones made. */
final class MeteredTokens {
    private static final int CHARACTERS_FOR_A_STEP = 16;
    /** No shorter token is worth counting as memory, and no longer one can be indexed. */
    private static final int LONG_TOKEN = 64 << 10;
    /** Folding to ASCII can make four characters of one. */
    private static final int MAX_LONG_TOKEN_GROWTH = 4;

    private static final int BYTES_FOR_A_REMEMBERED_TOKEN = 80;

    private final Meter idle = Meter.forTexts();
    private Meter meter = idle;
    private int longestWord;

    private MeteredTokens() {}

    /** Its texts must come as {@link MeteredText}. */
    static TokenStreamComponents of(Chain chain) {
        return new MeteredTokens().build(chain);
    }

    private TokenStreamComponents build(Chain chain) {
        Tokenizer source = chain.tokenizer().get();
        Stage last = new Stage(source);
        for (Chain.Filter filter : chain.filters()) {
            last.keptByPosition = filter.traits().contains(Trait.KEEPS_POSITION);
            last = new Stage(filter.wrap().apply(last));
            last.remembered = filter.traits().contains(Trait.KEEPS_TOKENS);
        }
        last.isResult = true;
        return new TokenStreamComponents(
                text -> {
                    meter = ((MeteredText) text).meter;
                    longestWord = 0;
                    source.setReader(text);
                },
                last);
    }

    private final class Stage extends TokenFilter {
        private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
        private final PositionIncrementAttribute increment = addAttribute(PositionIncrementAttribute.class);
        private final boolean isWords;
        boolean keptByPosition;
        boolean remembered;
        boolean isResult;
        private long positionBytes;
        private long mostPositionBytes;

        Stage(TokenStream input) {
            super(input);
            isWords = input instanceof Tokenizer;
        }

        @Override
        public void reset() throws IOException {
            super.reset();
            positionBytes = 0;
            mostPositionBytes = 0;
        }

        @Override
        public boolean incrementToken() throws IOException {
            if (!input.incrementToken()) return false;
            int length = term.length();
            meter.addSteps(1 + length / CHARACTERS_FOR_A_STEP);
            if (isWords) longestWord = Math.max(longestWord, length);
            if (length > LONG_TOKEN) {
                if (length / MAX_LONG_TOKEN_GROWTH > longestWord) meter.onOvergrownToken(length);
                meter.addBytes(2L * Character.BYTES * length);
            }
            if (remembered) meter.addBytes(BYTES_FOR_A_REMEMBERED_TOKEN + 2L * length);
            if (keptByPosition) countAtPosition(length);
            if (isResult) meter.addResult(length);
            return true;
        }

        /** A thread keeps its streams, and must not keep a document with them, through its meter. */
        @Override
        public void close() throws IOException {
            super.close();
            meter = idle;
        }

        private void countAtPosition(int length) {
            if (increment.getPositionIncrement() > 0) positionBytes = 0;
            positionBytes += Meter.BYTES_FOR_A_KEPT_TOKEN + 2L * length;
            if (positionBytes <= mostPositionBytes) return;
            meter.addBytes(positionBytes - mostPositionBytes);
            mostPositionBytes = positionBytes;
        }
    }
}
