package io.sluice.mapping.analysis;

import java.io.IOException;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.miscellaneous.RemoveDuplicatesTokenFilter;

/** Drops a word that its position has had already. In a token graph that word may begin another path, so a query may ask to see it. */
final class DuplicatesFilter extends TokenFilter {
    private final TokenStream withDuplicates;

    DuplicatesFilter(TokenStream input) {
        super(new RemoveDuplicatesTokenFilter(input));
        withDuplicates = input;
    }

    @Override
    public boolean incrementToken() throws IOException {
        return (WholeGraph.isWanted() ? withDuplicates : input).incrementToken();
    }
}
