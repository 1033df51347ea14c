package io.sluice.rest.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.StoredTemplates.TemplateKind;
import io.sluice.catalog.StoredTemplates.TemplateName;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexResolver;
import io.sluice.json.Json;
import io.sluice.rest.RestRequest;
import io.sluice.search.message.SearchBodies;
import io.sluice.search.message.SearchBody;
import io.sluice.search.message.ShardRef;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Puts a stored search pipeline into the body that uses it, so that every node works by the same definition. */
record SearchPipelines(IndexResolver resolver, SearchBodies bodies) {
    private static final String OPTION = "search_pipeline";
    private static final String NONE = "_none";

    /** Null if the search names none. */
    private static @Nullable String nameIn(RestRequest request, SearchBody body) {
        JsonNode own = body.request().refinements().pipeline();
        if (own == null) return request.param(OPTION);
        if (request.has(OPTION))
            throw SluiceException.illegalArgument("give [search_pipeline] as a parameter or in the body, not both");
        return own.isTextual() ? own.asText() : NONE;
    }

    /** A read of the catalog, if the search names a pipeline that this node has not heard of. */
    @Nullable
    CompletableFuture<?> learning(RestRequest request, SearchBody body) {
        String name = nameIn(request, body);
        return name == null || name.equals(NONE) || definition(resolver.cached(), name) != null
                ? null
                : resolver.latest();
    }

    SearchBody applied(RestRequest request, SearchBody body, List<ShardRef> shards) {
        boolean needed = body.request().fusing() != null;
        Catalog catalog = resolver.cached();
        String name = nameIn(request, body);
        if (name == null) name = needed ? defaultOf(shards, catalog) : NONE;
        if (name.equals(NONE)) return body;
        String definition = definition(catalog, name);
        if (definition == null) throw SluiceException.illegalArgument("Pipeline " + name + " is not defined");
        if (!needed) return body;
        ObjectNode json = (ObjectNode) Json.parse(body.bytes());
        SearchBody filled = bodies.parse(Json.toBytes(json.putRawValue(OPTION, new RawValue(definition))));
        request.memory().add(filled.memoryBytes());
        return filled;
    }

    private static String defaultOf(List<ShardRef> shards, Catalog catalog) {
        List<String> names = shards.stream()
                .map(shard -> shard.index().uuid())
                .distinct()
                .map(catalog::byUuid)
                .filter(Objects::nonNull)
                .map(index -> index.settings().path("search").path("default_pipeline"))
                .filter(JsonNode::isTextual)
                .map(JsonNode::asText)
                .distinct()
                .toList();
        if (names.size() > 1)
            throw SluiceException.illegalArgument("the indices have different default pipelines, " + names
                    + ", so the search must name its [search_pipeline]");
        return names.isEmpty() ? NONE : names.getFirst();
    }

    private static @Nullable String definition(Catalog catalog, String name) {
        return catalog.templates().bodies().get(new TemplateName(TemplateKind.SEARCH_PIPELINE, name));
    }
}
