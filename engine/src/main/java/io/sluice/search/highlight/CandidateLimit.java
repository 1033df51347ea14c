package io.sluice.search.highlight;

import io.sluice.error.SluiceException;
import io.sluice.mapping.analysis.AnalysisMeter;
import io.sluice.query.WantedText;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.AnalyzerWrapper;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.ByteRunAutomaton;

/**
 * Refuses a text with too many tokens that a query looks for. Lucene's highlighter keeps them all before any can be counted, and
 * n-grams make millions of one text. For one text.
 */
final class CandidateLimit extends AnalyzerWrapper {
    /** So many cannot take much memory, and are not looked at. */
    private static final int FREE_TOKENS = 200_000;

    private static final int MAX_CANDIDATES = 300_000;
    private static final int TOKENS_BETWEEN_CHECKS = 1_024;

    private final Analyzer analyzer;
    private final Query wanted;
    private final Runnable check;
    private final Set<BytesRef> terms = new HashSet<>();
    private final List<ByteRunAutomaton> patterns = new ArrayList<>();
    private long tokens;
    private int candidates;

    /** @param check is run now and then, and throws to stop the work */
    CandidateLimit(Analyzer analyzer, Query wanted, Runnable check) {
        super(PER_FIELD_REUSE_STRATEGY);
        this.analyzer = analyzer;
        this.wanted = wanted;
        this.check = check;
    }

    static SluiceException tooManyMatches(String field) {
        return SluiceException.illegalArgument("a hit has too many matches to highlight, in [" + field + "]");
    }

    @Override
    protected Analyzer getWrappedAnalyzer(String field) {
        return analyzer;
    }

    @Override
    protected Reader wrapReader(String field, Reader text) {
        return AnalysisMeter.current().timed(text);
    }

    @Override
    protected TokenStreamComponents wrapComponents(String field, TokenStreamComponents components) {
        TokenStream counted = new TokenFilter(components.getTokenStream()) {
            private final TermToBytesRefAttribute term = getAttribute(TermToBytesRefAttribute.class);

            @Override
            public boolean incrementToken() throws IOException {
                if (!input.incrementToken()) return false;
                if (++tokens == FREE_TOKENS) learnWanted();
                if (tokens % TOKENS_BETWEEN_CHECKS == 0) check.run();
                if (tokens > FREE_TOKENS && isWanted(term.getBytesRef()) && ++candidates > MAX_CANDIDATES)
                    throw tooManyMatches(field);
                return true;
            }
        };
        return new TokenStreamComponents(components.getSource(), counted);
    }

    private void learnWanted() {
        Set<Query> seen = new HashSet<>();
        wanted.visit(new QueryVisitor() {
            @Override
            public void consumeTerms(Query query, Term... found) {
                for (Term term : found) terms.add(term.bytes());
            }

            @Override
            public void consumeTermsMatching(Query query, String field, Supplier<ByteRunAutomaton> pattern) {
                if (seen.add(WantedText.regardlessOfField(query))) patterns.add(pattern.get());
            }
        });
    }

    private boolean isWanted(BytesRef term) {
        return terms.contains(term)
                || patterns.stream().anyMatch(pattern -> pattern.run(term.bytes, term.offset, term.length));
    }
}
