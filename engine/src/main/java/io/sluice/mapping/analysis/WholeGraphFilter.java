package io.sluice.mapping.analysis;

import io.sluice.mapping.analysis.SynonymPaths.Token;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.synonym.SynonymGraphFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionLengthAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;
import org.jspecify.annotations.Nullable;

/** Stands in for a filter of Lucene's that cannot read a token graph. For a {@link WholeGraph} it reads all of the graph, and rewrites it. */
abstract class WholeGraphFilter extends TokenFilter {
    final PositionIncrementAttribute increment = addAttribute(PositionIncrementAttribute.class);
    final PositionLengthAttribute length = addAttribute(PositionLengthAttribute.class);
    final TypeAttribute type = addAttribute(TypeAttribute.class);
    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final OffsetAttribute offsets = addAttribute(OffsetAttribute.class);
    private final TokenStream source;
    private @Nullable Iterator<Token> output;
    private int node;
    private int furthestStart;
    private int furthestEnd;

    /** @param usual what it yields unless a whole graph is wanted. It must read from {@code source} */
    WholeGraphFilter(TokenStream source, TokenStream usual) {
        super(usual);
        this.source = source;
    }

    /** Both lists are in the order of the nodes that their tokens leave. A token without a state is a synonym. */
    abstract List<Token> rewrite(List<Token> tokens) throws IOException;

    @Override
    public final boolean incrementToken() throws IOException {
        if (!WholeGraph.isWanted()) return input.incrementToken();
        if (output == null) {
            output = rewrite(read(source)).iterator();
            node = -1;
            furthestStart = 0;
            furthestEnd = 0;
        }
        if (!output.hasNext()) return false;
        Token token = output.next();
        clearAttributes();
        if (token.state() != null) {
            restoreState(token.state());
            furthestStart = Math.max(furthestStart, offsets.startOffset());
            furthestEnd = Math.max(furthestEnd, offsets.endOffset());
        } else {
            term.append(token.word());
            type.setType(SynonymGraphFilter.TYPE_SYNONYM);
            // A later step may join it to the words before it, and must not find it to end before they begin.
            offsets.setOffset(furthestStart, furthestEnd);
        }
        increment.setPositionIncrement(token.from() - node);
        length.setPositionLength(token.to() - token.from());
        node = token.from();
        return true;
    }

    /** All the tokens of a stream that shares this one's attributes. */
    final List<Token> read(TokenStream stream) throws IOException {
        List<Token> tokens = new ArrayList<>();
        AnalysisMeter meter = AnalysisMeter.current();
        for (int from = -1; stream.incrementToken(); ) {
            from = Math.max(0, from + increment.getPositionIncrement());
            meter.addBytes(AnalysisMeter.bytesOfKeptToken(term.length()));
            String word = WholeGraph.isDropped(type) ? null : term.toString();
            tokens.add(new Token(from, from + length.getPositionLength(), word, captureState()));
        }
        return tokens;
    }

    /** A thread keeps its streams, and must not keep a text with them. */
    @Override
    public void close() throws IOException {
        super.close();
        output = null;
    }
}
