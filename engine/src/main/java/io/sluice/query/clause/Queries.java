package io.sluice.query.clause;

import io.sluice.error.SluiceException;
import io.sluice.json.JsonOptions;
import io.sluice.query.score.FunctionScoreQuery;
import io.sluice.query.score.Scoring;
import java.util.List;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;

/** Ways to wrap and join Lucene queries that several query types share. */
public final class Queries {
    /** Boosts multiply down a tree, and a score must stay a finite float. */
    private static final double MAX_FACTOR = 1e12;

    private static final double MAX_BOOST_PRODUCT = 1e30;

    private Queries() {}

    public static float factor(JsonOptions options, String name, float fallback) {
        double value = options.number(name, fallback);
        if (value < 0 || value > MAX_FACTOR)
            throw SluiceException.illegalArgument(
                    "[" + name + "] must be from 0 to " + MAX_FACTOR + ", but was " + value);
        return (float) value;
    }

    public static Query boost(Query query, float boost) {
        return boost == 1 || query instanceof MatchNoDocsQuery ? query : new BoostQuery(query, boost);
    }

    /** Past a float's range a score would not even be infinite, but no number at all, and hits would come in any order. */
    public static Query requireFiniteBoosts(Query query) {
        query.visit(new Boosts(1));
        return query;
    }

    private static final class Boosts extends QueryVisitor {
        private final double product;

        Boosts(double product) {
            if (product > MAX_BOOST_PRODUCT)
                throw SluiceException.illegalArgument("a score's boost must be at most " + MAX_BOOST_PRODUCT
                        + ", with those around it multiplied in");
            this.product = product;
        }

        @Override
        public QueryVisitor getSubVisitor(BooleanClause.Occur occur, Query parent) {
            return parent instanceof BoostQuery boosted ? new Boosts(product * boosted.getBoost()) : this;
        }

        @Override
        public boolean acceptField(String field) {
            return false;
        }
    }

    public static Query best(List<Query> queries, float tieBreaker) {
        if (queries.isEmpty()) return MatchNoDocsQuery.INSTANCE;
        return queries.size() == 1 ? queries.getFirst() : new DisjunctionMaxQuery(queries, tieBreaker);
    }

    /** Lucene can skip the best match of a phrase with several terms at one position, so such a phrase must not skip. */
    public static Query scoringEveryMatch(Query query) {
        return new FunctionScoreQuery(
                query, new Scoring(List.of(), Scoring.Fold.FIRST, Scoring.Blend.MULTIPLY, Float.MAX_VALUE), 0);
    }

    public static Query any(List<Query> queries) {
        var any = new BooleanQuery.Builder();
        for (Query query : queries) any.add(query, BooleanClause.Occur.SHOULD);
        return any.build();
    }

    /** So does one with no clauses. */
    public static boolean onlyExcludes(BooleanQuery bool) {
        for (BooleanClause clause : bool) {
            if (!clause.isProhibited()) return false;
        }
        return true;
    }

    /** In Lucene, a query that only excludes matches nothing. Users mean everything else. */
    public static Query allowingOnlyNegatives(Query query) {
        if (!(query instanceof BooleanQuery bool) || bool.clauses().isEmpty() || !onlyExcludes(bool)) {
            return query;
        }
        return new BooleanQuery.Builder()
                .add(bool.clauses())
                .add(MatchAllDocsQuery.INSTANCE, BooleanClause.Occur.FILTER)
                .build();
    }
}
