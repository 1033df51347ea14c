package io.sluice.search.answer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import io.sluice.search.gather.Gathered;
import io.sluice.search.message.CallProfile;
import io.sluice.search.message.SearchBody;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The {@code profile} of an answer. A node searches its shards together, so there is an entry for each call, under its first shard's id. */
final class Profiles {
    /** Clients require these. They time Lucene's scorers and collectors, which most searches here do not use. */
    private static final List<String> QUERY_BREAKDOWN = List.of(
            "advance",
            "build_scorer",
            "compute_max_score",
            "create_weight",
            "match",
            "next_doc",
            "score",
            "set_min_competitive_score",
            "shallow_advance");

    private static final List<String> AGGREGATION_BREAKDOWN =
            List.of("build_aggregation", "build_leaf_collector", "collect", "initialize", "reduce");

    private Profiles() {}

    static ObjectNode of(SearchBody body, List<Gathered.Source> sources) {
        JsonNode request = Json.parse(body.bytes());
        ObjectNode profile = Json.object();
        ArrayNode entries = profile.putArray("shards");
        for (Gathered.Source source : sources) {
            CallProfile call = source.served().profile();
            if (call == null) continue;
            ObjectNode entry = entries.addObject()
                    .put(
                            "id",
                            "[" + source.node() + "][" + source.shard().index().name() + "]["
                                    + source.shard().number() + "]")
                    .put("queue_time_in_nanos", call.waitNanos())
                    .put("cpu_time_in_nanos", call.cpuNanos());
            boolean aggregates = !body.aggregations().isEmpty();
            long queryNanos = call.findNanos() + (aggregates ? 0 : call.countNanos());
            ObjectNode search = entry.putArray("searches").addObject();
            String type = request.has("query") ? namesIn(request.path("query")) : "match_all";
            search.putArray("query").add(step(type, "finding and counting the hits", queryNanos, QUERY_BREAKDOWN));
            search.put("rewrite_time", call.compileNanos()).putArray("collector");
            ArrayNode aggregations = entry.putArray("aggregations");
            if (aggregates)
                aggregations.add(
                        step("aggregations", "all of them, in one pass", call.countNanos(), AGGREGATION_BREAKDOWN));
            entry.put("fetch_time_in_nanos", call.fetchNanos());
            ArrayNode techniques = entry.putArray("techniques");
            for (CallProfile.Shard shard : call.shards()) {
                ObjectNode ran =
                        techniques.addObject().put("index", shard.index()).put("shard", shard.number());
                shard.used().forEach(ran.putArray("used")::add);
                shard.abandoned().forEach(ran.putArray("abandoned")::add);
            }
        }
        return profile;
    }

    private static String namesIn(JsonNode object) {
        return object.propertyStream().map(Map.Entry::getKey).collect(Collectors.joining(", "));
    }

    private static ObjectNode step(String type, String description, long nanos, List<String> parts) {
        ObjectNode step =
                Json.object().put("type", type).put("description", description).put("time_in_nanos", nanos);
        ObjectNode breakdown = step.putObject("breakdown");
        parts.forEach(part -> breakdown.put(part, 0).put(part + "_count", 0));
        return step;
    }
}
