package io.sluice.tool.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.client.Request;
import io.sluice.json.Json;
import io.sluice.tool.Connection;
import io.sluice.tool.load.Destination.Target;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Finds the documents that an index had before the load. A write looks only in the shard of its own routing key, so it would
 * leave a document with its id under another key. Any thread may call it.
 *
 * @param searched where to look for them, or null if none can exist. An alias with a routing key owns only the documents that it shows.
 * @param routed whether any of them has a routing key
 * @param idsPerSearch it falls until the index's {@code max_result_window} and {@code max_terms_count} allow it
 */
record Existing(Target target, @Nullable String searched, boolean routed, AtomicInteger idsPerSearch) {
    Existing(Target target, @Nullable String searched, boolean routed) {
        this(target, searched, routed, new AtomicInteger(1_000));
    }

    /** Where a document is, and which version it has. */
    record Stored(@Nullable String routing, long version) {}

    /** {@code name} is the index or alias that leads to the target. */
    static Existing in(Connection connection, String name, Target target) throws IOException, InterruptedException {
        Existing none = new Existing(target, null, false);
        if (target.shards() <= 1) return none;
        String path = "/" + Connection.segment(target.index());
        connection.call("POST", path + "/_refresh");
        if (connection.call("GET", path + "/_count").path("count").asLong() == 0) return none;
        JsonNode routed = connection.call("GET", path + "/_count?q=_exists_:_routing");
        return new Existing(
                target,
                target.aliasKey() == null ? target.index() : name,
                routed.path("count").asLong() > 0);
    }

    /** The one that takes the writes. */
    String index() {
        return target.index();
    }

    /** With the routing key that it will be stored under. */
    Item placed(Item item) {
        String aliasKey = target.aliasKey();
        return aliasKey == null || item.routing() != null ? item : item.withRouting(aliasKey);
    }

    /** By id. It leaves out the items that can only be where their own write looks. */
    Map<String, List<Stored>> find(List<Item> items, BulkSender sender) throws IOException, InterruptedException {
        Map<String, List<Stored>> found = new HashMap<>();
        if (searched == null) return found;
        List<Item> wanted = items.stream()
                .filter(item -> item.idKind() != Item.IdKind.MADE_UP && (routed || item.routing() != null))
                .toList();
        for (int from = 0; from < wanted.size(); ) {
            List<Item> some = wanted.subList(from, Math.min(wanted.size(), from + idsPerSearch.get()));
            JsonNode hits;
            try {
                hits = search(searched, some, sender);
            } catch (BulkSender.BadRead e) {
                if (some.size() == 1) throw e;
                idsPerSearch.accumulateAndGet(some.size() / 2, Math::min);
                continue;
            }
            from += some.size();
            for (JsonNode hit : hits) {
                if (!hit.path("_index").asText().equals(index())) continue;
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
