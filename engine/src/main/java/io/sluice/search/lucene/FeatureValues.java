package io.sluice.search.lucene;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import io.sluice.query.ltr.RankerQuery;
import io.sluice.search.best.ProbeScorers;
import io.sluice.search.match.Conditions;
import java.io.IOException;

/** The features of an {@code sltr} query for some hits, found a feature at a time. */
final class FeatureValues {
    private final RankerQuery query;
    private final float[][] values;
    private int size;

    FeatureValues(RankerQuery query, int capacity, CancellationCheck cancellation) {
        cancellation.hold((long) Float.BYTES * query.features().size() * capacity);
        this.query = query;
        this.values = new float[query.features().size()][capacity];
    }

    /** Appends those of a shard's ascending documents. */
    void add(ShardScanner shard, int[] docs) throws IOException {
        if (docs.length == 0) return;
        Conditions conditions = shard.conditions();
        for (int feature = 0; feature < values.length; feature++) {
            float[] own =
                    ProbeScorers.score(query.features().get(feature), conditions, docs, shard.cancellation::check);
            System.arraycopy(own, 0, values[feature], size, own.length);
        }
        size += docs.length;
    }

    float[] scores(Runnable checkCancelled) {
        return query.score(values, size, checkCancelled);
    }

    /** For the document that was added at that place, as OpenSearch's plugin logs them. */
    ArrayNode log(int place, boolean missingAsZero) {

        ArrayNode log = Json.MAPPER.createArrayNode();
        for (int feature = 0; feature < values.length; feature++) {
            ObjectNode entry = log.addObject().put("name", query.nameOf(feature));
            float value = values[feature][place];
            if (!Float.isNaN(value) || missingAsZero) entry.put("value", Float.isNaN(value) ? 0 : value);
        }
        return log;
    }
}
