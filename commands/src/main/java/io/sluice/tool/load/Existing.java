package io.sluice.tool.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.client.Request;
import io.sluice.json.Json;
import io.sluice.tool.Connection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the documents that an index had before the load. A write looks only in the shard of its own routing key, so it would
 * leave a document with its id under another key. Any thread may call it.
 *
 * @param index the one that takes the writes
 * @param searched where to look for them, or null if none can exist. An alias with a routing key owns only the documents that it shows.
 * @param routed whether any of them has a routing key
 * @param aliasKey the routing key that an alias gives to every line
 */
record Existing(
        String index,
        @Nullable String searched,
        boolean routed,
        @Nullable String aliasKey) {
    private static final int IDS_PER_SEARCH = 1_000;

    /** Where a document is, and which version it has. */
    record Stored(@Nullable String routing, long version) {}

    /** {@code name} is an index or an alias, and need not exist. */
    static Existing in(Connection connection, String name) throws IOException, InterruptedException {
        JsonNode indices = connection.call("GET", "/" + Connection.segment(name) + "?ignore_unavailable=true");
        for (Map.Entry<String, JsonNode> index : indices.properties()) {
            JsonNode alias = index.getValue().path("aliases").path(name);
            if (indices.size() > 1 && !alias.path("is_write_index").asBoolean()) continue;
            String aliasKey = alias.path("index_routing").textValue();
            Existing none = new Existing(index.getKey(), null, false, aliasKey);
            if (index.getValue().at("/settings/index/number_of_shards").asInt() == 1) return none;
            String path = "/" + Connection.segment(index.getKey());
            connection.call("POST", path + "/_refresh");
            if (connection.call("GET", path + "/_count").path("count").asLong() == 0) return none;
            JsonNode routed = connection.call("GET", path + "/_count?q=_exists_:_routing");
            return new Existing(
                    index.getKey(),
                    aliasKey == null ? index.getKey() : name,
                    routed.path("count").asLong() > 0,
                    aliasKey);
        }
        return new Existing(name, null, false, null);
    }

    /** With the routing key that it will be stored under. */
    Item placed(Item item) {
        return aliasKey == null || item.routing() != null ? item : item.withRouting(aliasKey);
    }

    /** By id. It leaves out the items that can only be where their own write looks. */
    Map<String, List<Stored>> find(List<Item> items, BulkSender sender) throws IOException, InterruptedException {
        Map<String, List<Stored>> found = new HashMap<>();
        if (searched == null) return found;
        List<Item> wanted = items.stream()
                .filter(item -> item.idKind() != Item.IdKind.MADE_UP && (routed || item.routing() != null))
                .toList();
        for (int from = 0; from < wanted.size(); from += IDS_PER_SEARCH) {
            List<Item> some = wanted.subList(from, Math.min(wanted.size(), from + IDS_PER_SEARCH));
            for (JsonNode hit : search(searched, some, sender)) {
                if (!hit.path("_index").asText().equals(index)) continue;
                found.computeIfAbsent(hit.path("_id").asText(), _ -> new ArrayList<>())
                        .add(new Stored(
                                hit.path("_routing").textValue(),
                                hit.path("_version").asLong()));
            }
        }
        return found;
    }

    private static JsonNode search(String index, List<Item> items, BulkSender sender)
            throws IOException, InterruptedException {
        ObjectNode body =
                Json.object().put("_source", false).put("version", true).put("track_total_hits", true);
        items.forEach(item ->
                body.withObject("/query/ids").withArrayProperty("values").add(item.id()));
        String path = "/" + Connection.segment(index) + "/_search";
        for (int size = items.size(); ; ) {
            JsonNode hits = sender.read(
                            items.getFirst().line(),
                            Request.of("POST", path, body.put("size", size).toString()))
                    .path("hits");
            int total = hits.at("/total/value").asInt();
            if (total <= size) return hits.path("hits");
            size = total;
        }
    }
}
