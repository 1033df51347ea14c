package io.sluice.query;

import io.sluice.query.score.FunctionScoreQuery;
import io.sluice.query.script.ScriptQuery;
import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.FilterWeight;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/**
 * A {@code bool} query without Lucene's bulk scorer. That asks the exclusions first, and a script or a function among them may fail on a
 * document that the required clauses rule out.
 */
final class ExcludingLastWeight extends FilterWeight {
    private ExcludingLastWeight(Weight weight) {
        super(weight);
    }

    static Weight of(Query query, Weight weight) {
        if (!(query instanceof BooleanQuery bool)) return weight;
        for (Query excluded : bool.getClauses(Occur.MUST_NOT)) {
            if (ScriptQuery.isIn(excluded) || FunctionScoreQuery.hasMinimum(excluded))
                return new ExcludingLastWeight(weight);
        }
        return weight;
    }

    @Override
    public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext segment) throws IOException {
        ScorerSupplier supplier = in.scorerSupplier(segment);
        if (supplier == null) return null;
        return new ScorerSupplier() {
            @Override
            public Scorer get(long leadCost) throws IOException {
                return supplier.get(leadCost);
            }

            @Override
            public long cost() {
                return supplier.cost();
            }
        };
    }
}
