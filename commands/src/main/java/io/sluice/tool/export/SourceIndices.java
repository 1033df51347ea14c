package io.sluice.tool.export;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.client.Reply;
import io.sluice.client.Request;
import io.sluice.json.Json;
import io.sluice.tool.Connection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The indices that an export's name leads to, and what their definitions mean for the export. */
final class SourceIndices {
    private final String expression;
    private final boolean isSluice;

    /** The open ones, as {@code GET /{index}} shows them. */
    private final JsonNode definitions;

    /** Why the definitions could not be read, if so. There are then none. */
    private final @Nullable String refusal;

    private SourceIndices(String expression, boolean isSluice, JsonNode definitions, @Nullable String refusal) {
        this.expression = expression;
        this.isSluice = isSluice;
        this.definitions = definitions;
        this.refusal = refusal;
    }

    /** Throws if one of them is the target of a rebuild that has not switched. */
    static SourceIndices read(Connection connection, String expression, boolean isSluice)
            throws IOException, InterruptedException {
        Reply reply = connection.client().callPatiently(Request.get("/" + Connection.segment(expression)));
        // OpenSearch can let a user search an index, but not read its definition.
        if (reply.status() == 403 && !isSluice)
            return new SourceIndices(expression, false, Json.object(), Connection.explain(reply));
        if (!reply.ok()) throw new IOException(Connection.explain(reply));
        SourceIndices indices = new SourceIndices(expression, isSluice, reply.json(), null);
        indices.requireFilled();
        return indices;
    }

    /** A write that was acknowledged and not yet refreshed would be left out. */
    void refresh(Connection connection) throws IOException, InterruptedException {
        JsonNode refreshed = connection
                .call("POST", "/" + Connection.segment(expression) + "/_refresh")
                .path("_shards");
        if (refreshed.path("failed").asInt() > 0)
            throw new IOException("some shards could not be refreshed: " + refreshed);
    }

    /** What an export would lack, one sentence for each index. */
    List<String> losses(Connection connection) throws IOException, InterruptedException {
        if (refusal != null)
            return List.of("[" + expression + "] may leave fields out of [_source]. Its definition cannot be read: "
                    + refusal);
        List<String> losses = new ArrayList<>();
        // Sluice stores what a mapping hides, and the scroll asks for it.
        if (!isSluice)
            definitions.forEachEntry((name, index) ->
                    UnstoredFields.describe(index).ifPresent(loss -> losses.add("[" + name + "] " + loss)));
        connection
                .call("GET", "/" + Connection.segment(expression) + "?expand_wildcards=open,closed")
                .forEachEntry((name, _) -> {
                    if (!definitions.has(name))
                        losses.add("[" + name + "] is closed, so all its documents are missing");
                });
        return losses;
    }

    /** Whether the scroll must ask Sluice for {@code hidden_source}, which OpenSearch would refuse. */
    boolean hasHiddenSource() {
        return isSluice
                && definitions
                        .valueStream()
                        .anyMatch(index -> index.path("mappings").has("_source"));
    }

    /** The most hits that a page of all these indices may have. */
    int largestPage() {
        return definitions
                .valueStream()
                .mapToInt(index -> index.at("/settings/index/max_result_window").asInt(Integer.MAX_VALUE))
                .min()
                .orElse(Integer.MAX_VALUE);
    }

    /** Those that may follow another region. */
    List<String> namesInSluice() {
        return isSluice ? definitions.propertyStream().map(Map.Entry::getKey).toList() : List.of();
    }

    /** A default search pipeline can drop hits and rewrite their sources, so the scroll must turn it off. */
    boolean hasDefaultPipeline() {
        return definitions
                .valueStream()
                .anyMatch(index -> index.at("/settings/index/search").has("default_pipeline"));
    }

    /** Reads them again, and throws if a scroll that has opened meanwhile may need other options, or read other indices. */
    void requireUnchanged(Connection connection) throws IOException, InterruptedException {
        SourceIndices later = read(connection, expression, isSluice);
        if (!uuids().equals(later.uuids())
                || hasHiddenSource() != later.hasHiddenSource()
                || hasDefaultPipeline() != later.hasDefaultPipeline()) throw changed();
    }

    /** Throws for a hit's index that is none of these. An alias can move and return between two readings. */
    void requireKnown(String index) throws IOException {
        if (refusal == null && !definitions.has(index)) throw changed();
    }

    private IOException changed() {
        return new IOException("[" + expression + "] changed as the export began. Run it again");
    }

    private Map<String, JsonNode> uuids() {
        return definitions.properties().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, index -> index.getValue().at("/settings/index/uuid")));
    }

    /** A rebuild's target can be searched before it has all the documents. A wildcard that also matches its source reads only that. */
    private void requireFilled() throws IOException {
        for (Map.Entry<String, JsonNode> found : definitions.properties()) {
            String source =
                    found.getValue().at("/settings/index/rebuild/source").textValue();
            boolean isNamed = Stream.of(expression.split(",", -1))
                    .anyMatch(name -> name.equals(found.getKey())
                            || found.getValue().path("aliases").has(name));
            if (source != null && (isNamed || !definitions.has(source)))
                throw new IOException(
                        "[" + found.getKey() + "] is still being filled. Export [" + source + "], or switch first");
        }
    }
}
