package io.sluice.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.check.history.CheckListing;
import io.sluice.check.load.Http.Answer;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A shard of one of the checker's indices.
 *
 * @param name as in the bucket
 * @param routing a key that leads to it
 */
record Shard(String index, int number, String name, String routing) {

    /** Creates the index unless another recorder has, and asks the cluster where routing keys lead. */
    static List<Shard> create(Http node, String index, int count) {
        Answer created = node.send("PUT", "/" + index, """
            {"settings": {"number_of_shards": %d, "number_of_replicas": 2},
             "mappings": %s}""".formatted(count, CheckListing.MAPPING));
        if (!created.call().error().startsWith("resource_already_exists")) require(created);
        require(node.get("/_cluster/health/" + index + "?wait_for_status=green&timeout=60s"));
        JsonNode settings =
                require(node.get("/" + index + "/_settings")).path(index).at("/settings/index");
        SortedMap<Integer, Shard> shards = new TreeMap<>();
        for (int key = 0; shards.size() < settings.path("number_of_shards").asInt(); key++) {
            JsonNode answer = require(node.get("/" + index + "/_count?checkpoints=true&routing=" + key));
            int number = answer.requiredAt("/checkpoints/0/shard").asInt();
            shards.putIfAbsent(
                    number, new Shard(index, number, settings.required("uuid").asText() + "." + number, "" + key));
        }
        return List.copyOf(shards.values());
    }

    private static JsonNode require(Answer answer) {
        if (!answer.ok()) throw new IllegalStateException("cannot set up the indices: " + answer);
        return answer.body();
    }
}
