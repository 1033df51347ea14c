package io.sluice.mapping.analysis;

import java.util.function.Predicate;
import org.apache.lucene.analysis.FilteringTokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;

/** Drops some words and leaves their positions empty. That can cut a path of a token graph, so a query may ask to see them. */
final class DroppingFilter extends FilteringTokenFilter {
    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final TypeAttribute type = addAttribute(TypeAttribute.class);
    private final Predicate<CharTermAttribute> unwanted;

    DroppingFilter(TokenStream input, Predicate<CharTermAttribute> unwanted) {
        super(input);
        this.unwanted = unwanted;
    }

    @Override
    protected boolean accept() {
        if (!unwanted.test(term)) return true;
        WholeGraph.markDropped(type);
        return WholeGraph.isWanted();
    }
}
