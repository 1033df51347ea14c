package io.sluice.mapping.analysis;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionLengthAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;
import org.jspecify.annotations.Nullable;

/**
 * A token that outlasts its stream.
 *
 * @param increment how many positions it is after the last
 * @param span how many positions it covers
 */
public record AnalyzedWord(String text, int start, int end, int increment, int span, String type) {
    private static final int BYTES_EACH = 160;

    /** All those of a text, which the meter counts. Without an analyzer the text is one word. */
    public static List<AnalyzedWord> of(@Nullable Analyzer given, String text, AnalysisMeter meter) {
        Analyzer analyzer = Objects.requireNonNullElse(given, Analyzers.KEYWORD);
        meter.addText(analyzer, text.length());
        try {
            return meter.run(() -> read(analyzer, text, meter));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<AnalyzedWord> read(Analyzer analyzer, String text, AnalysisMeter meter) throws IOException {
        List<AnalyzedWord> words = new ArrayList<>();
        try (TokenStream tokens = analyzer.tokenStream("", text)) {
            var term = tokens.addAttribute(CharTermAttribute.class);
            var offsets = tokens.addAttribute(OffsetAttribute.class);
            var increment = tokens.addAttribute(PositionIncrementAttribute.class);
            var span = tokens.addAttribute(PositionLengthAttribute.class);
            var type = tokens.addAttribute(TypeAttribute.class);
            tokens.reset();
            while (tokens.incrementToken()) {
                meter.addBytes(BYTES_EACH + 2L * term.length());
                words.add(new AnalyzedWord(
                        term.toString(),
                        offsets.startOffset(),
                        offsets.endOffset(),
                        increment.getPositionIncrement(),
                        span.getPositionLength(),
                        type.type()));
            }
            tokens.end();
        }
        return words;
    }
}
