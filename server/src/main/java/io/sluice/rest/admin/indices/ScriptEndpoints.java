package io.sluice.rest.admin.indices;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexResolver;
import io.sluice.indices.metadata.CatalogEditor;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.script.Purpose;
import io.sluice.script.Script;
import io.sluice.security.Role;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** {@code _scripts/{id}}. */
public final class ScriptEndpoints {
    private static final int MAX_ID_LENGTH = 512;

    /** By OpenSearch's names for them. */
    private static final Map<String, Purpose> CONTEXTS = Map.of(
            "update",
            Purpose.WRITE,
            "filter",
            Purpose.FILTER,
            "score",
            Purpose.NUMBER,
            "number_sort",
            Purpose.NUMBER,
            "string_sort",
            Purpose.TEXT,
            "field",
            Purpose.FIELD,
            "aggs",
            Purpose.AGGREGATION);

    private final IndexResolver resolver;
    private final CatalogEditor editor;

    public ScriptEndpoints(IndexResolver resolver, CatalogEditor editor) {
        this.resolver = resolver;
        this.editor = editor;
    }

    public List<Route> routes() {
        return List.of(
                Route.named("put_script", Role.ADMIN)
                        .on("PUT POST", "/_scripts/{id}", "/_scripts/{id}/{context}")
                        .params(ChangeRequests.TIMEOUTS)
                        .params("context")
                        .body()
                        .to(this::put),
                Route.named("get_script", Role.READ)
                        .on("GET", "/_scripts/{id}")
                        .params(ChangeRequests.READ_PARAMS)
                        .to(this::get),
                Route.named("delete_script", Role.ADMIN)
                        .on("DELETE", "/_scripts/{id}")
                        .params(ChangeRequests.TIMEOUTS)
                        .to(this::delete));
    }

    private CompletableFuture<RestResponse> put(RestRequest request) {
        String id = request.param("id", "");
        if (id.length() > MAX_ID_LENGTH || id.contains("#"))
            throw SluiceException.invalid("a script's id may have " + MAX_ID_LENGTH + " characters, and no [#]");
        JsonOptions body = new JsonOptions(request.json(), "a stored script", SluiceException::illegalArgument);
        JsonNode given = body.require("script");
        body.finish();
        if (!given.has("lang")) throw SluiceException.illegalArgument("must specify lang for stored script");
        if (given.has("params"))
            throw SluiceException.illegalArgument("a stored script has no [params]; send them with each use");
        Script script = Script.parse(given);
        String context = request.param("context");
        Purpose purpose = context == null ? null : CONTEXTS.get(context);
        if (context != null && purpose == null)
            throw SluiceException.illegalArgument("Unknown context [" + context + "]");
        // As in OpenSearch, only a script whose context is named is checked now.
        return CompletableFuture.runAsync(() -> {
                    if (purpose != null) script.compile(purpose);
                })
                .thenCompose(_ -> ChangeRequests.edit(
                        editor,
                        request,
                        catalog -> catalog.with(catalog.scripts().with(id, script.source()))));
    }

    private CompletableFuture<RestResponse> get(RestRequest request) {
        String id = request.param("id", "");
        return resolver.lookUp(catalog -> catalog.scripts().source(id)).thenApply(source -> {
            ObjectNode answer = Json.object().put("_id", id).put("found", source != null);
            if (source != null)
                answer.putObject("script").put("lang", Script.LANGUAGE).put("source", source);
            return RestResponse.json(source == null ? 404 : 200, answer);
        });
    }

    private CompletableFuture<RestResponse> delete(RestRequest request) {
        String id = request.param("id", "");
        return ChangeRequests.edit(
                editor, request, catalog -> catalog.with(catalog.scripts().without(id)));
    }
}
