package io.sluice.query.clause;

import java.io.IOException;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/**
 * A filter that equals no clause beside it. Lucene would make an optional clause that is also a filter required, and then add the
 * scores in another order. As it is, a document scores the same to the last bit whether its filters are checked with it or apart.
 */
public final class FilterClause extends Query {
    private final Query query;

    private FilterClause(Query query) {
        this.query = query;
    }

    public static BooleanClause of(Query filter) {
        return new BooleanClause(new FilterClause(filter), BooleanClause.Occur.FILTER);
    }

    public Query query() {
        return query;
    }

    /** As Lucene rewrites any filter, which drops what only scores. */
    @Override
    @SuppressWarnings("ReferenceEquality")
    public Query rewrite(IndexSearcher searcher) throws IOException {
        Query rewritten = new ConstantScoreQuery(query).rewrite(searcher);
        if (rewritten instanceof ConstantScoreQuery constant) rewritten = constant.getQuery();
        if (rewritten instanceof MatchNoDocsQuery) return rewritten;
        return rewritten == query ? this : new FilterClause(rewritten);
    }

    @Override
    public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost) throws IOException {
        return searcher.createWeight(query, scoreMode, boost);
    }

    @Override
    public void visit(QueryVisitor visitor) {
        query.visit(visitor);
    }

    @Override
    public String toString(String field) {
        return query instanceof BooleanQuery ? "(" + query.toString(field) + ")" : query.toString(field);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof FilterClause that && query.equals(that.query);
    }

    @Override
    public int hashCode() {
        return 31 * classHash() + query.hashCode();
    }
}
