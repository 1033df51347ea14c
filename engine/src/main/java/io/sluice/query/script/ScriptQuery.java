package io.sluice.query.script;

import io.sluice.mapping.Descent;
import io.sluice.query.limit.RequestWork;
import java.io.IOException;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.ConstantScoreScorer;
import org.apache.lucene.search.ConstantScoreWeight;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/** The documents for which a script is true. Its matches are never kept, since nothing says which fields it reads. */
public final class ScriptQuery extends Query {
    /** More than any other clause's, so that Lucene asks it last. */
    private static final float MATCH_COST = 1_000_000;

    private final SearchScript script;
    private final String level;

    /** The level is the path of the nested objects that it is about, or empty for whole documents. */
    public ScriptQuery(SearchScript script, String level) {
        this.script = script;
        this.level = level;
    }

    public String level() {
        return level;
    }

    public List<String> namedFields() {
        return script.namedFields();
    }

    /**
     * Whether any part of a query is one. A script may fail on documents that the other clauses rule out, such as those without a
     * value, so such a query must not be taken apart.
     */
    public static boolean isIn(Query query) {
        var finder = new QueryVisitor() {
            boolean found;

            @Override
            public void visitLeaf(Query leaf) {
                found |= leaf instanceof ScriptQuery;
            }

            @Override
            public QueryVisitor getSubVisitor(BooleanClause.Occur occur, Query parent) {
                return this;
            }

            @Override
            public boolean acceptField(String field) {
                return false;
            }
        };
        query.visit(finder);
        return finder.found;
    }

    @Override
    public Weight createWeight(IndexSearcher searcher, ScoreMode mode, float boost) {
        LongConsumer listener = RequestWork.listener();
        return new ConstantScoreWeight(this, boost) {
            @Override
            public ScorerSupplier scorerSupplier(LeafReaderContext segment) throws IOException {
                SegmentScript test = script.open(segment.reader(), listener);
                // A deleted document, or one of another level, must not make the search fail.
                IntPredicate asked = Descent.livingAt(segment.reader(), level);
                var matches = new TwoPhaseIterator(
                        DocIdSetIterator.all(segment.reader().maxDoc())) {
                    @Override
                    public boolean matches() {
                        int doc = approximation.docID();
                        return asked.test(doc) && test.test(doc);
                    }

                    @Override
                    public float matchCost() {
                        return MATCH_COST;
                    }
                };
                return new DefaultScorerSupplier(new ConstantScoreScorer(score(), mode, matches));
            }

            @Override
            public boolean isCacheable(LeafReaderContext segment) {
                return false;
            }
        };
    }

    @Override
    public void visit(QueryVisitor visitor) {
        visitor.visitLeaf(this);
    }

    @Override
    public String toString(String field) {
        return "script(" + script + ")";
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ScriptQuery that && script.equals(that.script) && level.equals(that.level);
    }

    @Override
    public int hashCode() {
        return 31 * script.hashCode() + level.hashCode();
    }
}
