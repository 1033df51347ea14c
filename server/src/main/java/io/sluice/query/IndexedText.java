package io.sluice.query;

import io.sluice.mapping.analysis.Meter;
import io.sluice.mapping.analysis.Trait;
import io.sluice.mapping.analysis.WholeGraph;
import io.sluice.mapping.field.MappedText;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionLengthAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;
import org.jspecify.annotations.Nullable;

/**
 * What an index would store for a text. It keeps one position for a token, and not where its path goes on, so a graph's phrases can
 * miss the very text that they were made of.
 *
 * @param terms those of each position, the text's own last
 * @param branches whether its tokens are more than a row of its own words, each with its other forms
 */
record IndexedText(List<List<String>> terms, Set<String> synonyms, boolean branches) {
    private static final int BYTES_FOR_A_TERM = 64;

    /** Null unless the field's documents could have the text otherwise than the paths that the query's analyzer makes of it. */
    static @Nullable IndexedText ifUnlike(Analyzer searching, MappedText field, String text, Meter meter) {
        boolean tangled = Trait.TANGLES_PATHS.isOf(searching) && of(searching, field, text, meter).branches;
        if (!tangled && !Trait.BRANCHES.isOf(field.analyzer()) && !Trait.ADDS_SYNONYMS.isOf(field.analyzer()))
            return null;
        IndexedText indexed = of(field.analyzer(), field, text, meter);
        boolean stacksRepeats = !indexed.synonyms.isEmpty() && indexed.row().repeatsAWord();
        return tangled || indexed.branches || stacksRepeats ? indexed : null;
    }

    /** One term of each position, the text's own if it has one. */
    Wording row() {
        return new Wording(terms.stream()
                .map(forms -> forms.isEmpty() ? forms : List.of(forms.getLast()))
                .toList());
    }

    /** Whether a phrase of these words would find it. */
    boolean has(Wording phrase, Meter meter) {
        List<List<String>> words = phrase.part(phrase.start(), phrase.end()).positions();
        for (int start = 0; start + words.size() <= terms.size(); start++) {
            int at = 0;
            while (at < words.size()
                    && (words.get(at).isEmpty() || !Collections.disjoint(words.get(at), terms.get(start + at)))) at++;
            if (at == words.size()) return true;
            meter.addSteps(at);
        }
        return false;
    }

    private static IndexedText of(Analyzer analyzer, MappedText field, String text, Meter meter) {
        meter.addText(analyzer, text.length());
        try (TokenStream tokens = analyzer.tokenStream(field.name(), text)) {
            var term = tokens.addAttribute(CharTermAttribute.class);
            var increment = tokens.addAttribute(PositionIncrementAttribute.class);
            var length = tokens.addAttribute(PositionLengthAttribute.class);
            var type = tokens.addAttribute(TypeAttribute.class);
            List<List<String>> terms = new ArrayList<>();
            Set<String> synonyms = new HashSet<>();
            boolean branches = false;
            boolean hasOwn = true;
            tokens.reset();
            while (tokens.incrementToken()) {
                branches |= length.getPositionLength() > 1 || (!hasOwn && increment.getPositionIncrement() > 0);
                for (int moved = increment.getPositionIncrement(); moved > 0 || terms.isEmpty(); moved--) {
                    meter.addBytes(BYTES_FOR_A_TERM);
                    terms.add(new ArrayList<>(1));
                    hasOwn = false;
                }
                meter.addBytes(BYTES_FOR_A_TERM + 2L * term.length());
                String word = term.toString();
                boolean own = !WholeGraph.isSynonym(type);
                List<String> forms = terms.getLast();
                forms.add(own || !hasOwn ? forms.size() : forms.size() - 1, word);
                if (!own) synonyms.add(word);
                hasOwn |= own;
            }
            tokens.end();
            return new IndexedText(terms, synonyms, branches || !hasOwn);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
