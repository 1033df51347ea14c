package io.sluice.query;

import io.sluice.mapping.analysis.Meter;
import java.io.IOException;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;

/** Counts the tokens of one text that a query keeps, whatever its analyzer. A phrase is one clause, however many it has. */
final class QueryTokens extends TokenFilter {
    /** Lucene's buffers for the documents and positions of one term, which a phrase has for each of its terms at once. */
    private static final int BYTES_FOR_A_PHRASE_TERM = 6 << 10;
    /** The limit on clauses bounds these, and most fields of a wide index never open them. */
    private static final int FREE_PHRASE_TERMS = 6;

    private final TermToBytesRefAttribute term = getAttribute(TermToBytesRefAttribute.class);
    private final QueryScope scope;
    private final int fields;
    private final boolean phrase;
    private int tokens;

    QueryTokens(TokenStream input, QueryScope scope, int fields, boolean phrase) {
        super(input);
        this.scope = scope;
        this.fields = fields;
        this.phrase = phrase;
    }

    @Override
    public boolean incrementToken() throws IOException {
        if (!input.incrementToken()) return false;
        scope.meter().addBytes(fields * Meter.bytesOfKeptToken(term.getBytesRef().length));
        if (phrase && ++tokens > FREE_PHRASE_TERMS) scope.addPhraseBytes((long) fields * BYTES_FOR_A_PHRASE_TERM);
        return true;
    }
}
