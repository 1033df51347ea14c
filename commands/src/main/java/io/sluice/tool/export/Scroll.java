package io.sluice.tool.export;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.client.Client;
import io.sluice.client.Reply;
import io.sluice.client.Request;
import io.sluice.json.Json;
import io.sluice.json.RawJson;
import io.sluice.tool.Connection;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Every document of an index as of one instant, page by page. It ends with an exception unless it has given them all. */
final class Scroll implements AutoCloseable {
    /** A fenced index answers only a search with this parameter. */
    static final String ANY_AGE = "max_staleness=20000d";

    private static final String KEEP_ALIVE = "10m";
    private static final int MAX_REFUSALS = 120;

    /** The cluster cannot hold so many of these documents in one answer, or their index allows fewer. */
    static final class PageTooLarge extends IOException {
        private static final long serialVersionUID = 1;

        private PageTooLarge(String reason) {
            super(reason);
        }
    }

    private final Client client;
    private final Request opening;
    private @Nullable String id;
    private long total;
    private long given;

    /** Primaries answer, since a replica can lack what a refresh has just covered. */
    Scroll(Client client, String index, int pageSize, SourceIndices indices, boolean atAnyAge) {
        this(
                client,
                index,
                "preference=_primary" + (atAnyAge ? "&" + ANY_AGE : ""),
                Json.object().put("size", pageSize).put("version", true),
                indices);
    }

    /** For the documents that a search with those parameters and that body finds. */
    Scroll(Client client, String index, String parameters, ObjectNode search, SourceIndices indices) {
        this.client = client;
        ObjectNode body = search.deepCopy().put("sort", "_doc");
        if (indices.hasHiddenSource()) body.put("hidden_source", true);
        this.opening = Request.of(
                "POST",
                "/" + Connection.segment(index) + "/_search?" + parameters + "&allow_partial_search_results=false"
                        + "&allow_no_indices=false&scroll=" + KEEP_ALIVE
                        + (indices.hasDefaultPipeline() ? "&search_pipeline=_none" : ""),
                body.toString());
    }

    long total() {
        return total;
    }

    long given() {
        return given;
    }

    /** Each hit's members, as they were written. It is empty at the end. */
    List<Map<String, RawJson>> next() throws IOException, InterruptedException {
        Reply reply = id == null ? client.callPatiently(opening) : nextPage(id);
        if (!reply.ok()) {
            String reason = Connection.explain(reply);
            boolean tooLarge = reply.status() == 413 || reason.contains("smaller [size]") || exceedsWindow(reply);
            throw tooLarge ? new PageTooLarge(reason) : new IOException(reason);
        }
        Map<String, RawJson> answer = RawJson.of(Remarks.blank(reply.body())).members(Json.AROUND_DOCUMENTS);
        Map<String, RawJson> hits = member(answer, "hits").members(Json.AROUND_DOCUMENTS);
        if (id == null) total = member(hits, "total").tree().path("value").asLong();
        id = member(answer, "_scroll_id").tree().asText();
        JsonNode shards = member(answer, "_shards").tree();
        if (member(answer, "timed_out").tree().asBoolean()
                || shards.path("successful").asInt() < shards.path("total").asInt())
            throw new IOException("some shards did not answer: " + shards);
        List<RawJson> page = member(hits, "hits").elements(Json.AROUND_DOCUMENTS);
        given += page.size();
        if (page.isEmpty() && given != total)
            throw new IOException("the scroll gave " + given + " of " + total + " documents");
        return page.stream().map(hit -> hit.members(Json.AROUND_DOCUMENTS)).toList();
    }

    /** Each request moves the scroll on, so one whose answer was lost is never sent again. */
    private Reply nextPage(String scrollId) throws InterruptedException {
        String body = Json.object()
                .put("scroll_id", scrollId)
                .put("scroll", KEEP_ALIVE)
                .toString();
        for (int refusals = 0; ; refusals++) {
            Reply reply =
                    client.call(Request.of("POST", "/_search/scroll", body).atMostOnce());
            if (reply.status() != 429 || refusals == MAX_REFUSALS) return reply;
            Thread.sleep(Duration.ofSeconds(1));
        }
    }

    static RawJson member(Map<String, RawJson> object, String name) throws IOException {
        RawJson value = object.get(name);
        if (value == null) throw new IOException("the cluster's answer has no [" + name + "]");
        return value;
    }

    @Override
    public void close() {
        if (id != null)
            client.call(Request.of(
                    "DELETE",
                    "/_search/scroll",
                    Json.object().put("scroll_id", id).toString()));
    }

    /** OpenSearch names the setting only among the causes. */
    private static boolean exceedsWindow(Reply reply) {
        return reply.status() == 400
                && new String(reply.body(), StandardCharsets.UTF_8).contains("[index.max_result_window]");
    }
}
