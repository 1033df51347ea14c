package io.sluice.index.document;

import java.io.IOException;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.analysis.tokenattributes.BytesTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The tokens of a text that needs no analyzer to be indexed. Lucene reads them as a stream, and a draft takes the whole list. */
public final class ListedTokens extends TokenStream {
    private final BytesTermAttribute term = addAttribute(BytesTermAttribute.class);
    private final PositionIncrementAttribute increment = addAttribute(PositionIncrementAttribute.class);
    private final BytesRef current = new BytesRef();
    private final TokenList own = new TokenList();
    private TokenList list = own;
    private int gap;
    private int next;

    private ListedTokens() {}

    /** The gap is how many positions are left empty after the last token. */
    public static ListedTokens of(TokenList list, int gap, @Nullable TokenStream reuse) {
        ListedTokens tokens = reuse instanceof ListedTokens used ? used : new ListedTokens();
        tokens.list = list;
        tokens.gap = gap;
        return tokens;
    }

    public static boolean isStandard(Analyzer analyzer) {
        return analyzer instanceof StandardAnalyzer standard
                && standard.getStopwordSet().isEmpty()
                && standard.getMaxTokenLength() == StandardAnalyzer.DEFAULT_MAX_TOKEN_LENGTH;
    }

    /** What the {@code standard} analyzer makes of the text, or null if only that can tell. Each term's bytes lie where it does in the text. */
    public static @Nullable ListedTokens ofStandard(String text, int gap, @Nullable TokenStream reuse) {
        ListedTokens tokens = reuse instanceof ListedTokens used ? used : new ListedTokens();
        return AsciiWords.split(text, tokens.own) ? of(tokens.own, gap, tokens) : null;
    }

    public TokenList list() {
        return list;
    }

    public int gap() {
        return gap;
    }

    @Override
    public void reset() {
        next = 0;
    }

    @Override
    public boolean incrementToken() {
        if (next == list.size()) return false;
        term.setBytesRef(list.term(next, current));
        increment.setPositionIncrement(list.increment(next++));
        return true;
    }

    @Override
    public void end() throws IOException {
        super.end();
        increment.setPositionIncrement(gap);
    }
}
