package io.sluice.rest.admin.indices;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.sluice.catalog.StoredTemplates;
import io.sluice.catalog.StoredTemplates.TemplateKind;
import io.sluice.catalog.StoredTemplates.TemplateName;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexResolver;
import io.sluice.indices.metadata.CatalogEditor;
import io.sluice.json.Json;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.search.fusion.PipelineParser;
import io.sluice.security.Role;
import io.sluice.source.Wildcards;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** {@code _search/pipeline}. */
public final class PipelineEndpoints {
    private static final String ALL = "/_search/pipeline";
    private static final String ONE = ALL + "/{id}";
    private static final int MAX_ID_LENGTH = 512;

    private final IndexResolver resolver;
    private final CatalogEditor editor;

    public PipelineEndpoints(IndexResolver resolver, CatalogEditor editor) {
        this.resolver = resolver;
        this.editor = editor;
    }

    public List<Route> routes() {
        return List.of(
                Route.named("put_search_pipeline", Role.ADMIN)
                        .on("PUT", ONE)
                        .params(ChangeRequests.TIMEOUTS)
                        .body()
                        .to(this::put),
                Route.named("get_search_pipeline", Role.READ)
                        .surveys()
                        .on("GET", ALL, ONE)
                        .params(ChangeRequests.READ_PARAMS)
                        .to(request -> resolver.lookUp(catalog -> get(request.list("id"), catalog.templates()))),
                Route.named("delete_search_pipeline", Role.ADMIN)
                        .on("DELETE", ONE)
                        .params(ChangeRequests.TIMEOUTS)
                        .to(request -> ChangeRequests.edit(
                                editor,
                                request,
                                catalog -> catalog.with(without(request.required("id"), catalog.templates())))));
    }

    private CompletableFuture<RestResponse> put(RestRequest request) {
        String id = request.required("id");
        if (id.length() > MAX_ID_LENGTH || id.equals("_none") || id.contains(",") || Wildcards.isPattern(id))
            throw SluiceException.invalid("a search pipeline's id may have " + MAX_ID_LENGTH
                    + " characters, no [*] or [,], and not be [_none]");
        ObjectNode definition = request.json();
        PipelineParser.parse(definition);
        TemplateName key = new TemplateName(TemplateKind.SEARCH_PIPELINE, id);
        return ChangeRequests.edit(
                editor, request, catalog -> catalog.with(catalog.templates().with(key, definition.toString())));
    }

    private static RestResponse get(List<String> patterns, StoredTemplates stored) {
        ObjectNode answer = Json.object();
        stored.bodies().forEach((key, definition) -> {
            if (matches(key, patterns.isEmpty() ? List.of("*") : patterns))
                answer.putRawValue(key.name(), new RawValue(definition));
        });
        return RestResponse.json(answer.isEmpty() ? 404 : 200, answer);
    }

    private static StoredTemplates without(String pattern, StoredTemplates stored) {
        SortedMap<TemplateName, String> left = new TreeMap<>(stored.bodies());
        if (!left.keySet().removeIf(key -> matches(key, List.of(pattern))) && !pattern.equals("*"))
            throw new SluiceException(404, "resource_not_found_exception", "pipeline [" + pattern + "] is missing");
        return new StoredTemplates(left);
    }

    private static boolean matches(TemplateName key, List<String> patterns) {
        return key.kind() == TemplateKind.SEARCH_PIPELINE && Wildcards.matchesAny(patterns, key.name());
    }
}
