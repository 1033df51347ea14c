package io.sluice.query;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.index.Term;
import org.apache.lucene.queries.spans.SpanMultiTermQueryWrapper;
import org.apache.lucene.queries.spans.SpanNearQuery;
import org.apache.lucene.queries.spans.SpanOrQuery;
import org.apache.lucene.queries.spans.SpanQuery;
import org.apache.lucene.queries.spans.SpanTermQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.util.graph.GraphTokenStreamFiniteStrings;

/**
 * An exact phrase with synonyms of several words. As spans it grows with the sum of the alternatives, where a phrase
 * for each path grows with their product, and it scores as in OpenSearch.
 *
 * @param expansions how many terms the last word may be a prefix of, or 0 if it is a whole word
 */
record GraphPhrase(QueryScope scope, String field, int expansions) {
    SpanQuery build(TokenStream tokens) throws IOException {
        tokens.reset();
        var graph = new GraphTokenStreamFiniteStrings(tokens);
        int[] joints = graph.articulationPoints();
        SpanNearQuery.Builder stretches = SpanNearQuery.newOrderedNearQuery(field);
        for (int i = 0; i <= joints.length; i++) {
            int start = i == 0 ? 0 : joints[i - 1];
            boolean last = i == joints.length;
            List<SpanQuery> alternatives = new ArrayList<>();
            if (graph.hasSidePath(start)) {
                Iterator<TokenStream> paths = graph.getFiniteStrings(start, last ? -1 : joints[i]);
                while (paths.hasNext()) alternatives.add(path(paths.next(), last));
            } else {
                for (Term term : graph.getTerms(field, start)) alternatives.add(word(term, last));
            }
            int gap = i == 0
                    ? 0
                    : gapBefore(
                            graph.getFiniteStrings(start, last ? -1 : joints[i]).next());
            if (gap > 0) stretches.addGap(gap);
            stretches.addClause(
                    alternatives.size() == 1
                            ? alternatives.getFirst()
                            : new SpanOrQuery(alternatives.toArray(SpanQuery[]::new)));
        }
        return simplest(stretches.build());
    }

    /** How many stop words were taken out just before the path. */
    private static int gapBefore(TokenStream path) throws IOException {
        return path.incrementToken()
                ? path.getAttribute(PositionIncrementAttribute.class).getPositionIncrement() - 1
                : 0;
    }

    private static SpanQuery simplest(SpanNearQuery near) {
        return near.getClauses().length == 1 ? near.getClauses()[0] : near;
    }

    private SpanQuery path(TokenStream tokens, boolean endsPhrase) throws IOException {
        TermToBytesRefAttribute bytes = tokens.getAttribute(TermToBytesRefAttribute.class);
        PositionIncrementAttribute increment = tokens.getAttribute(PositionIncrementAttribute.class);
        SpanNearQuery.Builder words = SpanNearQuery.newOrderedNearQuery(field);
        Term pending = null;
        while (tokens.incrementToken()) {
            if (pending != null) {
                words.addClause(word(pending, false));
                if (increment.getPositionIncrement() > 1) words.addGap(increment.getPositionIncrement() - 1);
            }
            pending = new Term(field, bytes.getBytesRef());
        }
        return simplest(words.addClause(word(Objects.requireNonNull(pending), endsPhrase))
                .build());
    }

    private SpanQuery word(Term term, boolean endsPhrase) {
        scope.countClause();
        if (!endsPhrase || expansions == 0) return new SpanTermQuery(term);
        var prefix = new SpanMultiTermQueryWrapper<>(new PrefixQuery(term));
        prefix.setRewriteMethod(new SpanMultiTermQueryWrapper.TopTermsSpanBooleanQueryRewrite(expansions));
        return prefix;
    }
}
