package io.sluice.query.pattern;

import io.sluice.query.clause.BlendedTerm;
import io.sluice.query.clause.KnownTerms;
import io.sluice.query.clause.Queries;
import io.sluice.query.clause.Spellings;
import io.sluice.query.limit.RequestWork;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.TermStates;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.jspecify.annotations.Nullable;

/** Lucene's usual expansion of a fuzzy word, into {@link BlendedTerm}s. Only {@link LiveTerms} use it up. */
final class FuzzyRewrite extends MultiTermQuery.RewriteMethod {
    /** For a term, and again for its place in each segment. */
    private static final long TERM_BYTES = 128;

    private final int maxExpansions;

    FuzzyRewrite(int maxExpansions) {
        this.maxExpansions = maxExpansions;
    }

    @Override
    public Query rewrite(IndexSearcher searcher, MultiTermQuery word) throws IOException {
        Map<Query, Query> known = searcher instanceof Expansions own ? own.expansions() : new HashMap<>();
        Query expanded = known.get(word);
        if (expanded != null) return expanded;
        RequestWork.checkIn();
        List<KnownTerms.Neighbour> near = searcher instanceof KnownTerms terms && word instanceof FuzzyQuery fuzzy
                ? terms.neighboursOf(fuzzy, Math.min(maxExpansions, IndexSearcher.getMaxClauseCount()))
                : null;
        expanded = near != null
                ? blended(near)
                : distinct(
                        LiveTerms.expand(word, FuzzyQuery.defaultRewriteMethod(maxExpansions), maxExpansions, searcher)
                                .rewrite(searcher));
        // Only a text with very many fuzzy words gets this far.
        if (known.size() >= IndexSearcher.getMaxClauseCount()) {
            int found = expanded instanceof Spellings any ? any.terms().size() : 1;
            RequestWork.claim(
                    TERM_BYTES * found * (1 + searcher.getLeafContexts().size()));
        }
        known.put(word, expanded);
        return expanded;
    }

    /** Each is scored as if it were as common as the commonest. */
    private static Query blended(List<KnownTerms.Neighbour> near) {
        int docFreq = 0;
        long totalFreq = 0;
        for (KnownTerms.Neighbour one : near) {
            docFreq = Math.max(docFreq, one.states().docFreq());
            totalFreq += one.states().totalTermFreq();
        }
        List<Query> terms = new ArrayList<>(near.size());
        for (KnownTerms.Neighbour one : near) {
            TermStates states = one.states();
            states.accumulateStatistics(docFreq - states.docFreq(), totalFreq - states.totalTermFreq());
            terms.add(Queries.boost(new BlendedTerm(one.term(), states), one.boost()));
        }
        return Spellings.of(terms);
    }

    private static Query distinct(Query query) {
        return switch (query) {
            case BooleanQuery any ->
                Spellings.of(any.clauses().stream()
                        .map(BooleanClause::query)
                        .map(FuzzyRewrite::distinct)
                        .toList());
            case BoostQuery boosted -> new BoostQuery(distinct(boosted.getQuery()), boosted.getBoost());
            case TermQuery term -> new BlendedTerm(term.getTerm(), term.getTermStates());
            default -> query;
        };
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof FuzzyRewrite rewrite && maxExpansions == rewrite.maxExpansions;
    }

    @Override
    public int hashCode() {
        return maxExpansions;
    }
}
