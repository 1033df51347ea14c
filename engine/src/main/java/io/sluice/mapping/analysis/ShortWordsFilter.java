package io.sluice.mapping.analysis;

import java.io.IOException;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;

/**
 * Comes ahead of an n-gram filter, which drops a word that is shorter than its grams. For a {@link WholeGraph} it marks such a word, and
 * makes it just long enough to pass.
 */
final class ShortWordsFilter extends TokenFilter {
    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final TypeAttribute type = addAttribute(TypeAttribute.class);
    private final int shortestGram;

    ShortWordsFilter(TokenStream input, int shortestGram) {
        super(input);
        this.shortestGram = shortestGram;
    }

    @Override
    public boolean incrementToken() throws IOException {
        if (!input.incrementToken()) return false;
        if (Character.codePointCount(term, 0, term.length()) < shortestGram && WholeGraph.isWanted()) {
            WholeGraph.markDropped(type);
            term.setEmpty().append("x".repeat(shortestGram));
        }
        return true;
    }
}
