package io.sluice.query.clause;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/**
 * What a fuzzy word stands for in one shard: the sum of some {@link BlendedTerm}s with their boosts, which all have the same
 * statistics. As a list of clauses, Lucene would hash and copy those in each pass of rewriting, at each level of the query.
 */
public final class Spellings extends Query {
    private final List<Query> terms;
    private final int hash;

    private Spellings(List<Query> terms) {
        this.terms = terms;
        // The ends of a sorted list nearly always tell it from another.
        this.hash = 31 * (31 * terms.getFirst().hashCode() + terms.getLast().hashCode()) + terms.size();
    }

    /** They are in the terms' order. */
    public static Query of(List<Query> terms) {
        return terms.size() < 2 ? Queries.any(terms) : new Spellings(terms);
    }

    public List<Query> terms() {
        return terms;
    }

    @Override
    public Weight createWeight(IndexSearcher searcher, ScoreMode mode, float boost) throws IOException {
        return searcher.createWeight(Queries.any(terms), mode, boost);
    }

    @Override
    public void visit(QueryVisitor visitor) {
        QueryVisitor each = visitor.getSubVisitor(Occur.SHOULD, this);
        for (Query term : terms) term.visit(each);
    }

    @Override
    public String toString(String field) {
        return "(" + Queries.any(terms).toString(field) + ")";
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other == this || (other instanceof Spellings that && hash == that.hash && terms.equals(that.terms));
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
