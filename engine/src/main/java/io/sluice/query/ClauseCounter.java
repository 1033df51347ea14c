package io.sluice.query;

import java.util.function.Supplier;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.IndexOrDocValuesQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.util.automaton.ByteRunAutomaton;

/** Refuses a rewritten query with too many clauses, as Lucene does. But a clause that runs by either points or doc values counts once. */
final class ClauseCounter extends QueryVisitor {
    private int clauses;

    @Override
    public QueryVisitor getSubVisitor(BooleanClause.Occur occur, Query parent) {
        if (!(parent instanceof IndexOrDocValuesQuery)) return this;
        count();
        return EMPTY_VISITOR;
    }

    @Override
    public void visitLeaf(Query query) {
        count();
    }

    @Override
    public void consumeTerms(Query query, Term... terms) {
        count();
    }

    @Override
    public void consumeTermsMatching(Query query, String field, Supplier<ByteRunAutomaton> automaton) {
        count();
    }

    private void count() {
        if (clauses++ > IndexSearcher.getMaxClauseCount()) throw new IndexSearcher.TooManyNestedClauses();
    }
}
