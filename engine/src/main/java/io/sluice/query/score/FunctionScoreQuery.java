package io.sluice.query.score;

import io.sluice.script.batch.BatchProgram;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.DoubleValuesSource;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/** A query rescored by functions. As in OpenSearch, a boost applies to the inner query's score, before the functions, except in a {@code script_score}. */
public final class FunctionScoreQuery extends Query {
    private final Query query;
    private final Scoring scoring;
    private final float minScore;
    private final boolean boostsLast;

    /** Made when a shard first needs it, and shared with the same functions on other queries. */
    private final AtomicReference<@Nullable Optional<BatchProgram>> program;

    public FunctionScoreQuery(Query query, Scoring scoring, float minScore) {
        this(query, scoring, minScore, false);
    }

    /** @param boostsLast whether a boost around it multiplies its final score */
    public FunctionScoreQuery(Query query, Scoring scoring, float minScore, boolean boostsLast) {
        this(query, scoring, minScore, boostsLast, new AtomicReference<>());
    }

    private FunctionScoreQuery(
            Query query,
            Scoring scoring,
            float minScore,
            boolean boostsLast,
            AtomicReference<@Nullable Optional<BatchProgram>> program) {
        this.program = program;
        this.boostsLast = boostsLast;
        this.query = query;
        this.scoring = scoring;
        this.minScore = minScore;
    }

    public Query query() {
        return query;
    }

    public Scoring scoring() {
        return scoring;
    }

    public boolean boostsLast() {
        return boostsLast;
    }

    /** Whether a document's own values decide its score, and no query does. */
    public boolean isOfValuesAlone() {
        return query instanceof MatchAllDocsQuery && filters().isEmpty();
    }

    /** Whether it matches just what its query does. */
    public boolean keepsEveryMatch() {
        return minScore <= 0;
    }

    /**
     * Whether any part of a query has a {@code min_score}. Boosts then decide what matches, and which of them apply follows from
     * how Lucene rewrites the whole, so such a query must not be taken apart.
     */
    public static boolean hasMinimum(Query query) {
        return hasPart(query, part -> !part.keepsEveryMatch());
    }

    static boolean hasFunctions(Query query) {
        return hasPart(query, _ -> true);
    }

    /** The query, such that a boost around it multiplies its final score. */
    public static Query boostedLast(Query query) {
        return hasPart(query, part -> !part.keepsEveryMatch() || part.scoring.blend() != Scoring.Blend.MULTIPLY)
                ? new org.apache.lucene.queries.function.FunctionScoreQuery(query, DoubleValuesSource.SCORES)
                : query;
    }

    private static boolean hasPart(Query query, Predicate<FunctionScoreQuery> wanted) {
        var finder = new QueryVisitor() {
            boolean found;

            @Override
            public QueryVisitor getSubVisitor(BooleanClause.Occur occur, Query parent) {
                found |= parent instanceof FunctionScoreQuery rescored && wanted.test(rescored);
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

    /** The same functions on another query. */
    public FunctionScoreQuery on(Query other) {
        return new FunctionScoreQuery(other, scoring, minScore, boostsLast, program);
    }

    /** Those that say where a function applies. */
    public List<Query> filters() {
        return scoring.parts().stream()
                .map(Scoring.Part::filter)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Those that its functions read. */
    public List<String> namedFields() {
        return scoring.parts().stream()
                .flatMap(part -> part.function().namedFields().stream())
                .toList();
    }

    public Rescoring functions(IndexSearcher searcher) throws IOException {
        return new Rescoring(scoring, searcher);
    }

    /** Its final score from that of its query. Null if it must be computed for one document at a time. */
    public @Nullable BatchProgram newProgram() {
        Optional<BatchProgram> made = program.updateAndGet(known ->
                known != null ? known : Optional.ofNullable(scoring.inBatches()).map(BatchProgram::of));
        return Objects.requireNonNull(made).map(BatchProgram::copy).orElse(null);
    }

    /** Whether the most that its functions give is far above what nearly all documents get, so that skipping by it saves little. */
    public boolean hasLooseBound() {
        int varying = 0;
        for (Scoring.Part part : scoring.parts()) {
            if (part.function() instanceof ScoreFunction.Scripted || Nearness.of(part.function()) != null) return true;
            if (!(part.function() instanceof ScoreFunction.Constant)) varying++;
        }
        return varying > 1;
    }

    /** Null if every match must be scored. */
    public @Nullable ScoreBound bound(IndexReader shard) throws IOException {
        return keepsEveryMatch() ? limits(shard).bound() : null;
    }

    /** It must keep every match. */
    public FunctionLimits limits(IndexReader shard) throws IOException {
        return new FunctionLimits(scoring, shard);
    }

    @Override
    public Query rewrite(IndexSearcher searcher) throws IOException {
        Query rewritten = query.rewrite(searcher);
        return rewritten.equals(query) ? this : on(rewritten);
    }

    @Override
    public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost) throws IOException {
        if (!scoreMode.needsScores() && keepsEveryMatch())
            return searcher.createWeight(searcher.rewrite(query), scoreMode, boost);
        Weight inner = searcher.createWeight(searcher.rewrite(query), ScoreMode.COMPLETE, boostsLast ? 1 : boost);
        Rescoring functions = functions(searcher);
        return new Weight(this) {
            @Override
            public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext segment) throws IOException {
                ScorerSupplier matches = inner.scorerSupplier(segment);
                if (matches == null) return null;
                return new ScorerSupplier() {
                    @Override
                    public Scorer get(long leadCost) throws IOException {
                        return new FunctionScorer(
                                matches.get(leadCost), functions.open(segment), minScore, boostsLast ? boost : 1);
                    }

                    @Override
                    public long cost() {
                        return matches.cost();
                    }
                };
            }

            @Override
            public Explanation explain(LeafReaderContext segment, int doc) throws IOException {
                Explanation detail = inner.explain(segment, doc);
                Scorer scorer = scorer(segment);
                if (scorer == null || scorer.iterator().advance(doc) != doc)
                    return Explanation.noMatch("function score by " + scoring.functionNames(), detail);
                return Explanation.match(scorer.score(), "function score by " + scoring.functionNames(), detail);
            }

            // With a minimum, what matches depends on scores, and so on the other segments.
            @Override
            public boolean isCacheable(LeafReaderContext segment) {
                return false;
            }
        };
    }

    @Override
    public void visit(QueryVisitor visitor) {
        query.visit(visitor.getSubVisitor(BooleanClause.Occur.MUST, this));
    }

    @Override
    public String toString(String field) {
        return "function_score(" + query.toString(field) + ", " + scoring + ")";
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof FunctionScoreQuery that
                && query.equals(that.query)
                && scoring.equals(that.scoring)
                && minScore == that.minScore
                && boostsLast == that.boostsLast;
    }

    @Override
    public int hashCode() {
        return Objects.hash(classHash(), query, scoring);
    }
}
