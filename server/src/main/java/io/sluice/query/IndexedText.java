package io.sluice.query;

import io.sluice.mapping.analysis.Meter;
import io.sluice.mapping.analysis.WholeGraph;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionLengthAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;

/**
 * What an index would store for a text. It keeps one position for a token, and not where its path goes on, so a graph's phrases can
 * miss the very text that they were made of.
 *
 * @param row one term of each position, the text's own if it has one
 * @param branches whether its tokens are more than a row of its own words, each with its other forms
 */
record IndexedText(Wording row, Set<String> synonyms, boolean branches) {
    static IndexedText of(Analyzer analyzer, String field, String text, Meter meter) {
        meter.addText(analyzer, text.length());
        try (TokenStream tokens = analyzer.tokenStream(field, text)) {
            var term = tokens.addAttribute(CharTermAttribute.class);
            var increment = tokens.addAttribute(PositionIncrementAttribute.class);
            var length = tokens.addAttribute(PositionLengthAttribute.class);
            var type = tokens.addAttribute(TypeAttribute.class);
            List<List<String>> row = new ArrayList<>();
            Set<String> synonyms = new HashSet<>();
            boolean branches = false;
            tokens.reset();
            boolean hasOwn = true;
            while (tokens.incrementToken()) {
                branches |= length.getPositionLength() > 1 || (!hasOwn && increment.getPositionIncrement() > 0);
                for (int moved = increment.getPositionIncrement(); moved > 0 || row.isEmpty(); moved--) {
                    meter.addBytes(WordGraph.BYTES_FOR_A_POSITION);
                    row.add(List.of());
                    hasOwn = false;
                }
                boolean own = !WholeGraph.isSynonym(type);
                if (own || !hasOwn) row.set(row.size() - 1, List.of(term.toString()));
                if (!own && synonyms.add(term.toString())) meter.addBytes(Meter.bytesOfKeptToken(term.length()));
                hasOwn |= own;
            }
            tokens.end();
            return new IndexedText(new Wording(row), synonyms, branches || !hasOwn);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
