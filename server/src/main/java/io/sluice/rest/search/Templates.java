package io.sluice.rest.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Attachment;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.json.JsonSize;
import io.sluice.memory.MemoryClaim;
import io.sluice.rest.RestRequest;
import io.sluice.search.message.SearchBody;
import io.sluice.search.serve.TemplateCache;
import io.sluice.search.template.RenderingWork;
import io.sluice.search.template.SearchTemplate;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Renders the search templates of one HTTP request. */
final class Templates {
    private final Searches searches;
    private final RenderingWork work = new RenderingWork();

    Templates(Searches searches) {
        this.searches = searches;
    }

    /** The request with the search body that its own body stands for. */
    CompletableFuture<RestRequest> expand(RestRequest request) {
        SearchBody.requireSmall(request.requiredBody());
        ObjectNode given = request.json();
        if (request.has("id")) given.put("id", request.required("id"));
        JsonOptions body = new JsonOptions(given, "[search_template]", SluiceException::parsing);
        JsonNode params = paramsIn(body);
        ObjectNode added = Json.object();
        for (String flag : List.of("explain", "profile")) {
            if (body.flag(flag, false)) added.put(flag, true);
        }
        JsonNode pipeline = body.get("search_pipeline");
        if (pipeline != null) added.set("search_pipeline", pipeline);
        return request.memory()
                .during(step -> find(body, request, step).thenApply(template -> {
                    byte[] json = render(template, params, request);
                    if (added.isEmpty()) return request.withBody(json);
                    return request.withBody(
                            Json.toBytes(request.withBody(json).json().setAll(added)));
                }));
    }

    static JsonNode paramsIn(JsonOptions options) {
        JsonNode params = Objects.requireNonNullElse(options.get("params"), Json.object());
        if (!params.isObject()) throw options.invalid("params", "must be an object");
        return params;
    }

    /** The one that {@code source} has or {@code id} names, which counts until the holder is closed. It finishes the options. */
    CompletableFuture<SearchTemplate> find(JsonOptions options, RestRequest request, MemoryClaim holder) {
        String id = options.text("id");
        JsonNode source = options.get(options.get("inline") == null ? "source" : "inline");
        options.finish();
        if ((id == null) == (source == null))
            throw SluiceException.invalid("a template needs either its [source] or the [id] of a stored one");
        TemplateCache cache = searches.service().templates();
        if (source != null)
            return CompletableFuture.completedFuture(cache.compile(SearchTemplate.sourceOf(source), holder));
        String name = Objects.requireNonNull(id);
        Duration asked = new SearchParameters(request).maxStaleness();
        Duration byDefault =
                request.has("max_staleness") ? null : searches.fallback().limit();
        CompletableFuture<Attachment> stored = byDefault == null
                ? stored(name, asked)
                : searches.fallback().either(() -> stored(name, asked), () -> stored(name, byDefault));
        return stored.thenCompose(template -> cache.load(template, holder));
    }

    private CompletableFuture<Attachment> stored(String id, Duration maxStaleness) {
        return searches.resolver()
                .lookUp(
                        catalog -> {
                            Attachment found = catalog.extensions().attachment(SearchTemplate.KIND, id);
                            if (found != null) return found;
                            var _ = catalog.scripts().require(id);
                            throw SluiceException.illegalArgument(
                                    "the stored script [" + id + "] is not a search template");
                        },
                        maxStaleness);
    }

    /** The result is counted as a body of the request. */
    byte[] render(SearchTemplate template, JsonNode params, RestRequest request) {
        byte[] json = template.render(params, work);
        // An empty body would search for everything.
        if (json.length == 0) throw SluiceException.invalid("the template has made nothing");
        request.memory().add(json.length + JsonSize.of(json).treeBytes());
        return json;
    }
}
