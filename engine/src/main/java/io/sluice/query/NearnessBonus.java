package io.sluice.query;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.query.score.FunctionScoreQuery;
import io.sluice.query.score.Scoring;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.search.Query;

/**
 * The optional {@code distance_feature} clauses of a {@code bool} query, which only add to the scores of what the others match. As
 * functions of the whole query they are computed in batches, and as clauses one document at a time.
 */
final class NearnessBonus {
    private final List<Scoring.Part> parts = new ArrayList<>(0);

    /** Whether it has taken the clause, which is given as it was written and as it was compiled. */
    boolean takes(JsonNode json, Query clause) {
        if (!json.has("distance_feature") || !(clause instanceof FunctionScoreQuery nearness)) return false;
        Scoring.Part part = nearness.scoring().parts().getFirst();
        // Functions whose weights are all zero would add 1.
        return part.weight() > 0 && parts.add(part);
    }

    Query addedTo(Query others) {
        if (parts.isEmpty()) return others;
        var sum = new Scoring(parts, Scoring.Fold.SUM, Scoring.Blend.SUM, Float.POSITIVE_INFINITY);
        return new FunctionScoreQuery(others, sum, Float.NEGATIVE_INFINITY, true);
    }
}
