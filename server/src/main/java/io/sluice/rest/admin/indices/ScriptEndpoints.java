package io.sluice.rest.admin.indices;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Attachment;
import io.sluice.catalog.AttachmentLeases;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.StoredScripts;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexResolver;
import io.sluice.indices.metadata.CatalogEditor;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.json.JsonSize;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.script.Purpose;
import io.sluice.script.Script;
import io.sluice.search.template.SearchTemplate;
import io.sluice.security.Role;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** {@code _scripts/{id}}. Scripts and search templates share their ids. */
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

    private final AttachmentLeases<byte[]> contents;
    private final IndexResolver resolver;
    private final CatalogEditor editor;

    public ScriptEndpoints(AttachmentLeases<byte[]> contents, IndexResolver resolver, CatalogEditor editor) {
        this.contents = contents;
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
        if (given.path("lang").asText().equals(SearchTemplate.LANGUAGE)) return putTemplate(id, given, request);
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
                        catalog -> withoutTemplate(catalog, id)
                                .with(catalog.scripts().with(id, script.source()))));
    }

    private CompletableFuture<RestResponse> putTemplate(String id, JsonNode given, RestRequest request) {
        request.onlyDefault("context", "template");
        JsonOptions script = new JsonOptions(given, "a stored template", SluiceException::illegalArgument);
        JsonNode source = script.require("source");
        script.get("lang");
        JsonNode options = script.get("options");
        if (options != null
                && !options.path("content_type").asText("application/json").startsWith("application/json"))
            throw script.invalid("options", "may only name JSON as the [content_type]");
        script.finish();
        return CompletableFuture.supplyAsync(() -> {
                    String text = SearchTemplate.sourceOf(source);
                    request.memory().add(SearchTemplate.heapBytesOf(text));
                    var _ = new SearchTemplate(text);
                    return Attachment.of(SearchTemplate.KIND, id, Json.toBytes(source));
                })
                .thenCompose(template -> ChangeRequests.edit(editor, request, catalog -> {
                    StoredScripts scripts = catalog.scripts();
                    return catalog.with(scripts.source(id) == null ? scripts : scripts.without(id))
                            .with(catalog.extensions().attaching(List.of(template)));
                }));
    }

    private static Catalog withoutTemplate(Catalog catalog, String id) {
        return catalog.with(catalog.extensions().detaching(each -> each.is(SearchTemplate.KIND, id)));
    }

    private CompletableFuture<RestResponse> get(RestRequest request) {
        String id = request.param("id", "");
        return resolver.lookUp(catalog -> catalog).thenCompose(catalog -> {
            String source = catalog.scripts().source(id);
            Attachment template = catalog.extensions().attachment(SearchTemplate.KIND, id);
            ObjectNode answer = Json.object().put("_id", id).put("found", source != null || template != null);
            if (template != null)
                return contents.lease(template.tag(), request.memory()).thenApply(json -> {
                    request.memory().add(JsonSize.of(json).treeBytes());
                    return RestResponse.ok(answer.set("script", describe(Json.parse(json))));
                });
            if (source != null)
                answer.putObject("script").put("lang", Script.LANGUAGE).put("source", source);
            return CompletableFuture.completedFuture(RestResponse.json(source == null ? 404 : 200, answer));
        });
    }

    private static ObjectNode describe(JsonNode template) {
        ObjectNode script =
                Json.object().put("lang", SearchTemplate.LANGUAGE).put("source", SearchTemplate.sourceOf(template));
        if (template.isObject()) script.putObject("options").put("content_type", RestResponse.JSON);
        return script;
    }

    private CompletableFuture<RestResponse> delete(RestRequest request) {
        String id = request.param("id", "");
        return ChangeRequests.edit(
                editor,
                request,
                catalog -> catalog.extensions().attachment(SearchTemplate.KIND, id) == null
                        ? catalog.with(catalog.scripts().without(id))
                        : withoutTemplate(catalog, id));
    }
}
