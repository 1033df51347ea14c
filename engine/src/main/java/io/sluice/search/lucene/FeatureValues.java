package io.sluice.search.lucene;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import io.sluice.query.limit.RequestWork;
import io.sluice.query.ltr.RankerQuery;
import io.sluice.search.best.ProbeScorers;
import io.sluice.search.best.ValueFeatures;
import io.sluice.search.match.Conditions;
import io.sluice.search.plan.Technique;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.search.Query;

/** The features of an {@code sltr} query for some hits, found a feature at a time. */
final class FeatureValues {
    /** Some ascending documents of a shard. */
    record Hits(ShardScanner shard, int[] docs) {}

    private final RankerQuery query;
    private final float[][] values;
    private final int size;

    /** Each shard has some hits, and all have the same plan. */
    FeatureValues(RankerQuery query, List<Hits> shards) throws IOException {
        List<Query> features = query.features();
        this.query = query;
        this.values = new float[features.size()][];
        this.size = shards.stream().mapToInt(hits -> hits.docs.length).sum();
        ShardScanner first = shards.getFirst().shard;
        first.cancellation.hold((long) Float.BYTES * features.size() * size);
        boolean together = first.plan.allows(Technique.Query.SCORERS);
        var ofValues = new ValueFeatures(together ? features : List.of(), size, first.cancellation::checkAndHold);
        for (Hits hits : shards) ofValues.read(hits.shard.conditions(), hits.docs);
        for (int feature = 0; feature < values.length; feature++) {
            float[] known = together ? ofValues.scoresOf(feature) : null;
            if (known == null) {
                known = new float[size];
                Arrays.fill(known, Float.NaN);
            }
            values[feature] = known;
        }
        int from = 0;
        for (Hits hits : shards) {
            scoreTheRest(hits, from);
            from += hits.docs.length;
        }
    }

    private void scoreTheRest(Hits hits, int from) throws IOException {
        Conditions conditions = hits.shard.conditions();
        int[] unknown = new int[hits.docs.length];
        for (int feature = 0; feature < values.length; feature++) {
            float[] known = values[feature];
            int count = 0;
            for (int i = 0; i < unknown.length; i++) {
                if (Float.isNaN(known[from + i])) unknown[count++] = hits.docs[i];
            }
            if (count == 0) continue;
            float[] own = ProbeScorers.score(query.features().get(feature), conditions, Arrays.copyOf(unknown, count));
            for (int i = from, next = 0; next < count; i++) {
                if (Float.isNaN(known[i])) known[i] = own[next++];
            }
        }
    }

    float[] scores() {
        return query.score(values, size, RequestWork::checkIn);
    }

    /** For the document at that place, as OpenSearch's plugin logs them. */
    ArrayNode log(int place, boolean missingAsZero) {

        ArrayNode log = Json.MAPPER.createArrayNode();
        for (int feature = 0; feature < values.length; feature++) {
            ObjectNode entry = log.addObject().put("name", query.nameOf(feature));
            float value = values[feature][place];
            // With a float's shortest digits, a trainer that reads doubles would see another value than the model later
            // does.
            if (!Float.isNaN(value) || missingAsZero) entry.put("value", Float.isNaN(value) ? 0 : (double) value);
        }
        return log;
    }
}
