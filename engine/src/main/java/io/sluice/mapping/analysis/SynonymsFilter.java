package io.sluice.mapping.analysis;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.synonym.SynonymGraphFilter;
import org.apache.lucene.analysis.synonym.SynonymMap;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionLengthAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;
import org.jspecify.annotations.Nullable;

/**
 * The {@code synonym_graph} filter. Lucene's cannot read a graph, and loses the gaps before and inside a match, so for a
 * {@link WholeGraph} the synonyms are added by {@link SynonymPaths}.
 */
final class SynonymsFilter extends TokenFilter {
    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final PositionIncrementAttribute increment = addAttribute(PositionIncrementAttribute.class);
    private final PositionLengthAttribute length = addAttribute(PositionLengthAttribute.class);
    private final TypeAttribute type = addAttribute(TypeAttribute.class);
    private final TokenStream source;
    private final SynonymMap rules;
    private @Nullable Iterator<SynonymPaths.Token> output;
    private int node;

    SynonymsFilter(TokenStream source, SynonymMap rules) {
        super(new SynonymGraphFilter(source, rules, false));
        this.source = source;
        this.rules = rules;
    }

    @Override
    public boolean incrementToken() throws IOException {
        if (!WholeGraph.isWanted()) return input.incrementToken();
        if (output == null) {
            output = SynonymPaths.addTo(readSource(), rules).iterator();
            node = -1;
        }
        if (!output.hasNext()) return false;
        SynonymPaths.Token token = output.next();
        clearAttributes();
        if (token.state() != null) {
            restoreState(token.state());
        } else {
            term.append(token.word());
            type.setType(SynonymGraphFilter.TYPE_SYNONYM);
        }
        increment.setPositionIncrement(token.from() - node);
        length.setPositionLength(token.to() - token.from());
        node = token.from();
        return true;
    }

    private List<SynonymPaths.Token> readSource() throws IOException {
        List<SynonymPaths.Token> tokens = new ArrayList<>();
        AnalysisMeter meter = AnalysisMeter.current();
        for (int from = -1; source.incrementToken(); ) {
            from = Math.max(0, from + increment.getPositionIncrement());
            meter.addBytes(AnalysisMeter.bytesOfKeptToken(term.length()));
            String word = WholeGraph.isDropped(type) ? null : term.toString();
            tokens.add(new SynonymPaths.Token(from, from + length.getPositionLength(), word, captureState()));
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
