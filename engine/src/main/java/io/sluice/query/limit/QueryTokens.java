package io.sluice.query.limit;

import io.sluice.mapping.analysis.AnalysisMeter;
import java.io.IOException;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.PositionLengthAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;

/** Counts the tokens of one text that a query keeps, whatever its analyzer. A phrase is one clause, however many it has. */
public final class QueryTokens extends TokenFilter {
    private final TermToBytesRefAttribute term = getAttribute(TermToBytesRefAttribute.class);
    private final PositionLengthAttribute length = addAttribute(PositionLengthAttribute.class);
    private final QueryScope scope;
    private final int fields;
    private final boolean phrase;
    private int tokens;

    public QueryTokens(TokenStream input, QueryScope scope, int fields, boolean phrase) {
        super(input);
        this.scope = scope;
        this.fields = fields;
        this.phrase = phrase;
    }

    @Override
    public boolean incrementToken() throws IOException {
        if (!input.incrementToken()) return false;
        scope.meter().addBytes(fields * AnalysisMeter.bytesOfKeptToken(term.getBytesRef().length));
        if (phrase) scope.phrases().onToken(++tokens, fields, length.getPositionLength());
        return true;
    }
}
