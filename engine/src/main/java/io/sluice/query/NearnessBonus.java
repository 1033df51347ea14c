package io.sluice.query;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.query.score.FunctionScoreQuery;
import io.sluice.query.score.Scoring;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.Query;

/**
 * The optional {@code distance_feature} clauses of a {@code bool} query, which only add to the scores of what the others match. As
 * functions of the whole query they are computed in batches, and as clauses one document at a time.
 */
final class NearnessBonus {
    private final List<Scoring.Part> parts = new ArrayList<>(0);

    /** Whether it has taken the clause, which is given as it was written and as it was compiled. */
    boolean takes(JsonNode json, Query clause) {
        float boost = clause instanceof BoostQuery boosted ? boosted.getBoost() : 1;
        Query plain = clause instanceof BoostQuery boosted ? boosted.getQuery() : clause;
        // Functions whose weights are all zero would add 1.
        if (!json.has("distance_feature") || boost == 0 || !(plain instanceof FunctionScoreQuery nearness))
            return false;
        return parts.add(
                new Scoring.Part(null, nearness.scoring().parts().getFirst().function(), boost));
    }

    Query addedTo(Query others) {
        if (parts.isEmpty()) return others;
        var sum = new Scoring(parts, Scoring.Fold.SUM, Scoring.Blend.SUM, Float.POSITIVE_INFINITY);
        return new FunctionScoreQuery(others, sum, Float.NEGATIVE_INFINITY, true);
    }
}
