package io.sluice.search.lucene;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.RawJson;
import io.sluice.query.ltr.RankerQuery;
import io.sluice.search.request.FeatureLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.lucene.search.Query;

/** Adds what {@code ext.ltr_log} asks for to the hits of one shard. */
final class FeatureLogs {
    private final List<FeatureLog> logs;
    private final int[] docs;
    private final List<FeatureValues> values = new ArrayList<>();

    /** The documents are ascending. */
    FeatureLogs(CompiledRequest compiled, ShardScanner shard, int[] docs) throws IOException {
        this.docs = docs;
        this.logs = compiled.request.refinements().logs();
        for (RankerQuery query : compiled.logged) {
            values.add(new FeatureValues(query, List.of(new FeatureValues.Hits(shard, docs))));
        }
    }

    /** The query that a log names. */
    static RankerQuery queryOf(FeatureLog log, Map<String, Query> named, List<Query> rescorers) {
        String name = log.namedQuery();
        RankerQuery query = RankerQuery.behind(name != null ? named.get(name) : rescorers.get(log.rescoreIndex()));
        if (query != null) return query;
        throw SluiceException.illegalArgument("[ltr_log] finds no [sltr] query "
                + (name != null ? "named [" + name + "]" : "in the [rescore] at [" + log.rescoreIndex() + "]"));
    }

    /** A rendered hit, with the logs among its {@code fields}. */
    byte[] added(byte[] hit, int doc) {
        ObjectNode byName = Json.object();
        for (int i = 0; i < logs.size(); i++)
            byName.set(
                    logs.get(i).name(),
                    values.get(i)
                            .log(Arrays.binarySearch(docs, doc), logs.get(i).missingAsZero()));
        Map<String, RawJson> members = RawJson.of(hit).members();
        Map<String, RawJson> fields =
                members.getOrDefault("fields", RawJson.of("{}")).members();
        fields.put("_ltrlog", RawJson.of(Json.toBytes(List.of(byName))));
        members.put("fields", RawJson.object(fields));
        return RawJson.object(members).toBytes();
    }
}
