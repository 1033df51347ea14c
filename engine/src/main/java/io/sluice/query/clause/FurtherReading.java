package io.sluice.query.clause;

import io.sluice.query.limit.RequestWork;
import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.index.Term;
import org.apache.lucene.queries.spans.SpanTermQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/**
 * A way to search a text that runs beside the usual one. Nobody asked for it, so it must not use up a query's clauses. Lucene counts
 * those by visiting the rewritten query, and is then shown only which fields this one reads. {@code QueryScope#further} bounds it instead.
 */
public final class FurtherReading extends Query {
    private static final int BYTES_FOR_A_SPAN_TERM = 3 << 10;

    /** The term and its state, here and in the usual reading, which has the same endings. */
    private static final int BYTES_FOR_AN_ENDING = 1 << 10;

    /** The default of {@code max_expansions}, for which the limit on clauses leaves room. */
    private static final int FREE_ENDINGS = 50;

    private final Query query;
    private final boolean rewritten;

    public FurtherReading(Query query) {
        this(query, false);
    }

    private FurtherReading(Query query, boolean rewritten) {
        this.query = query;
        this.rewritten = rewritten;
    }

    public Query query() {
        return query;
    }

    @Override
    public Query rewrite(IndexSearcher searcher) throws IOException {
        if (rewritten) return this;
        Query plain = searcher.rewrite(query);
        claimEndings(plain);
        return plain instanceof MatchNoDocsQuery ? plain : new FurtherReading(plain, true);
    }

    /** An unfinished word has only now become its endings, whose weights are made before any clause is opened. */
    private static void claimEndings(Query plain) {
        plain.visit(new QueryVisitor() {
            @Override
            public void consumeTerms(Query leaf, Term... terms) {
                if (leaf instanceof SpanTermQuery) RequestWork.claim(BYTES_FOR_A_SPAN_TERM);
                else if (terms.length > FREE_ENDINGS && leaf instanceof MultiPhraseQuery)
                    RequestWork.claim((long) terms.length * BYTES_FOR_AN_ENDING);
            }
        });
    }

    @Override
    public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost) throws IOException {
        return searcher.createWeight(query, scoreMode, boost);
    }

    @Override
    public void visit(QueryVisitor visitor) {
        query.visit(rewritten ? onlyFields(visitor) : visitor);
    }

    private static QueryVisitor onlyFields(QueryVisitor visitor) {
        return new QueryVisitor() {
            @Override
            public boolean acceptField(String field) {
                visitor.acceptField(field);
                return false;
            }
        };
    }

    @Override
    public String toString(String field) {
        return query.toString(field);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof FurtherReading that && rewritten == that.rewritten && query.equals(that.query);
    }

    @Override
    public int hashCode() {
        return Objects.hash(classHash(), query, rewritten);
    }
}
