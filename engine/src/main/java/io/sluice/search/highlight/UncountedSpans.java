package io.sluice.search.highlight;

import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.queries.spans.SpanQuery;
import org.apache.lucene.queries.spans.SpanWeight;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.jspecify.annotations.Nullable;

/**
 * The spans by which the highlighter finds a phrase. A search counts a phrase as one clause, but Lucene would count each term of these,
 * by visiting the rewritten query, and refuse a long one. The search has bounded the phrase already.
 */
final class UncountedSpans extends SpanQuery {
    private final SpanQuery spans;
    private final boolean rewritten;

    UncountedSpans(SpanQuery spans) {
        this(spans, false);
    }

    private UncountedSpans(SpanQuery spans, boolean rewritten) {
        this.spans = spans;
        this.rewritten = rewritten;
    }

    @Override
    public Query rewrite(IndexSearcher searcher) throws IOException {
        var plainer = (SpanQuery) spans.rewrite(searcher);
        return rewritten && plainer.equals(spans) ? this : new UncountedSpans(plainer, true);
    }

    @Override
    public void visit(QueryVisitor visitor) {
        if (!rewritten) spans.visit(visitor);
    }

    @Override
    public SpanWeight createWeight(IndexSearcher searcher, ScoreMode mode, float boost) throws IOException {
        return spans.createWeight(searcher, mode, boost);
    }

    @Override
    public String getField() {
        return spans.getField();
    }

    @Override
    public String toString(String field) {
        return spans.toString(field);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof UncountedSpans that && rewritten == that.rewritten && spans.equals(that.spans);
    }

    @Override
    public int hashCode() {
        return Objects.hash(classHash(), spans, rewritten);
    }
}
