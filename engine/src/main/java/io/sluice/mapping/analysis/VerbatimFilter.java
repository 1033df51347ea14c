package io.sluice.mapping.analysis;

import java.io.IOException;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;

/** Undoes what earlier steps have done to some words of a text. A stemmer turns {@code agreed} into {@code agre}, and that into {@code agr}. */
final class VerbatimFilter extends TokenFilter {
    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final OffsetAttribute offsets = addAttribute(OffsetAttribute.class);
    private final Supplier<String> text;
    private final Set<String> words;

    /** @param text the one that is being analyzed */
    VerbatimFilter(TokenStream input, Supplier<String> text, Set<String> words) {
        super(input);
        this.text = text;
        this.words = words;
    }

    @Override
    public boolean incrementToken() throws IOException {
        if (!input.incrementToken()) return false;
        String whole = text.get();
        int end = Math.min(offsets.endOffset(), whole.length());
        String written = whole.substring(Math.min(offsets.startOffset(), end), end);
        if (words.contains(written)) term.setEmpty().append(written);
        return true;
    }
}
