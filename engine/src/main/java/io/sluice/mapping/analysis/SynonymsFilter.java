package io.sluice.mapping.analysis;

import io.sluice.mapping.analysis.SynonymPaths.Token;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.synonym.SynonymGraphFilter;
import org.apache.lucene.analysis.synonym.SynonymMap;

/**
 * The {@code synonym_graph} filter. Lucene's cannot read a graph, and loses the gaps before and inside a match, so for a
 * {@link WholeGraph} the synonyms are added by {@link SynonymPaths}.
 */
final class SynonymsFilter extends WholeGraphFilter {
    private final SynonymMap rules;
    private final SynonymWidths widths;

    SynonymsFilter(TokenStream source, SynonymMap rules, SynonymWidths widths) {
        super(source, new SynonymGraphFilter(source, rules, false));
        this.rules = rules;
        this.widths = widths;
    }

    @Override
    List<Token> rewrite(List<Token> tokens) throws IOException {
        List<Token> withSynonyms = SynonymPaths.addTo(tokens, rules);
        WholeGraph.onSynonyms(widths, withSynonyms);
        return withSynonyms;
    }
}
