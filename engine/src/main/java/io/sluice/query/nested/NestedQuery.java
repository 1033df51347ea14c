package io.sluice.query.nested;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.mapping.Descent;
import io.sluice.query.score.MatchProbe;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/**
 * Matches the documents of one level that have a matching object at a level inside it. Lucene's own join would not do: it hands the
 * live documents to the children's query, and here no child is among them.
 */
public final class NestedQuery extends Query {
    /** How a parent's score is made of those of its matching children. */
    public enum Fold {
        AVG,
        SUM,
        MIN,
        MAX,
        NONE;

        /** It begins with the first child's score. */
        public double add(double folded, float next) {
            return this == MIN ? Math.min(folded, next) : this == MAX ? Math.max(folded, next) : folded + next;
        }

        public float finish(double folded, int count) {
            return (float) (this == AVG ? folded / count : folded);
        }
    }

    /**
     * The matching children that each hit is to show.
     *
     * @param options as the request has them
     * @param query the children's query, to be compiled again for highlights
     */
    public record Shown(JsonNode options, JsonNode query) {}

    private final String level;
    private final String path;
    private final Query children;
    private final Fold fold;

    /** It changes no match, but a boolean query keeps only one of its equal clauses. */
    private final @Nullable Shown shown;

    public NestedQuery(String level, String path, Query children, Fold fold, @Nullable Shown shown) {
        this.level = level;
        this.path = path;
        this.children = children;
        this.fold = fold;
        this.shown = shown;
    }

    /** That of the documents which it matches. */
    public String level() {
        return level;
    }

    public String path() {
        return path;
    }

    /** It may match documents of other levels too. */
    public Query children() {
        return children;
    }

    public Fold fold() {
        return fold;
    }

    public @Nullable Shown shown() {
        return shown;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public Query rewrite(IndexSearcher searcher) throws IOException {
        Query rewritten = children.rewrite(searcher);
        if (rewritten instanceof MatchNoDocsQuery) return rewritten;
        return rewritten == children ? this : new NestedQuery(level, path, rewritten, fold, shown);
    }

    @Override
    public Weight createWeight(IndexSearcher searcher, ScoreMode mode, float boost) throws IOException {
        Fold used = mode.needsScores() ? fold : Fold.NONE;
        Weight inner = searcher.createWeight(
                children, used == Fold.NONE ? ScoreMode.COMPLETE_NO_SCORES : ScoreMode.COMPLETE, boost);
        return new Weight(this) {
            @Override
            public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext segment) throws IOException {
                Descent descent = Descent.of(segment.reader(), level, path);
                ScorerSupplier supplier = descent == null ? null : inner.scorerSupplier(segment);
                if (descent == null || supplier == null) return null;
                return new ScorerSupplier() {
                    @Override
                    public Scorer get(long leadCost) throws IOException {
                        return new NestedScorer(supplier.get(leadCost), descent, used);
                    }

                    @Override
                    public long cost() {
                        return supplier.cost();
                    }
                };
            }

            @Override
            public Explanation explain(LeafReaderContext segment, int doc) throws IOException {
                MatchProbe parents = MatchProbe.of(this, segment);
                Descent descent = Descent.of(segment.reader(), level, path);
                if (descent == null || !parents.matches(doc))
                    return Explanation.noMatch("no object of [" + path + "] matches");
                List<Explanation> matching = new ArrayList<>();
                for (int child = descent.firstChildOf(doc); child < doc; child = descent.childFrom(child + 1)) {
                    Explanation one = inner.explain(segment, child);
                    if (one.isMatch()) matching.add(one);
                }
                return Explanation.match(
                        parents.score(),
                        "score mode [" + fold.name().toLowerCase(Locale.ROOT) + "] of " + matching.size()
                                + " objects of [" + path + "], of which the best is:",
                        Collections.max(
                                matching,
                                Comparator.comparingDouble(one -> one.getValue().doubleValue())));
            }

            @Override
            public boolean isCacheable(LeafReaderContext segment) {
                return inner.isCacheable(segment);
            }
        };
    }

    @Override
    public void visit(QueryVisitor visitor) {
        children.visit(visitor.getSubVisitor(BooleanClause.Occur.MUST, this));
    }

    @Override
    public String toString(String field) {
        return "nested(" + path + ": " + children.toString(field) + ")";
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof NestedQuery that
                && level.equals(that.level)
                && path.equals(that.path)
                && fold == that.fold
                && children.equals(that.children)
                && Objects.equals(shown, that.shown);
    }

    @Override
    public int hashCode() {
        return Objects.hash(classHash(), level, path, fold.ordinal(), children);
    }
}
