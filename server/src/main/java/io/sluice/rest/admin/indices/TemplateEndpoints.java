package io.sluice.rest.admin.indices;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.ChangeTerms;
import io.sluice.catalog.StoredTemplates;
import io.sluice.catalog.StoredTemplates.TemplateKind;
import io.sluice.catalog.StoredTemplates.TemplateName;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexResolver;
import io.sluice.indices.metadata.CatalogEditor;
import io.sluice.indices.metadata.Template;
import io.sluice.indices.metadata.TemplateRules;
import io.sluice.json.Json;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.security.Role;
import io.sluice.source.Wildcards;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** {@code _template}, {@code _index_template} and {@code _component_template}. */
public final class TemplateEndpoints {
    private final IndexResolver resolver;
    private final CatalogEditor editor;

    public TemplateEndpoints(IndexResolver resolver, CatalogEditor editor) {
        this.resolver = resolver;
        this.editor = editor;
    }

    public List<Route> routes() {
        return Stream.of(TemplateKind.LEGACY, TemplateKind.COMPOSABLE, TemplateKind.COMPONENT)
                .flatMap(this::routesOf)
                .toList();
    }

    private static String noun(TemplateKind kind) {
        return switch (kind) {
            case LEGACY -> "template";
            case COMPOSABLE -> "index_template";
            case COMPONENT -> "component_template";
            case SEARCH_PIPELINE -> throw new IllegalArgumentException("PipelineEndpoints serves " + kind);
        };
    }

    private Stream<Route> routesOf(TemplateKind kind) {
        String all = "/_" + noun(kind);
        String one = all + "/{name}";
        return Stream.of(
                Route.named("put_" + noun(kind), Role.ADMIN)
                        .on("PUT POST", one)
                        .params(ChangeRequests.TIMEOUTS)
                        .params("create", "cause")
                        .params(kind == TemplateKind.LEGACY ? List.of("order") : List.of())
                        .body()
                        .to(request -> put(kind, request)),
                Route.named("get_" + noun(kind), Role.READ)
                        .surveys()
                        .on("GET", all, one)
                        .on("HEAD", one)
                        .params(ChangeRequests.READ_PARAMS)
                        .params("flat_settings")
                        .to(request -> resolver.lookUp(catalog -> catalog.templates())
                                .thenApplyAsync(stored -> get(kind, request, stored))),
                Route.named("delete_" + noun(kind), Role.ADMIN)
                        .on("DELETE", one)
                        .params(ChangeRequests.TIMEOUTS)
                        .to(request ->
                                edit(request, stored -> TemplateRules.delete(stored, kind, request.required("name")))));
    }

    private CompletableFuture<RestResponse> put(TemplateKind kind, RestRequest request) {
        ObjectNode body = request.json();
        if (request.has("order") && !body.has("order")) body.put("order", request.param("order"));
        Template template = Template.parse(new TemplateName(kind, request.required("name")), body);
        boolean onlyIfNew = request.flag("create", false);
        return edit(request, stored -> TemplateRules.put(stored, template, onlyIfNew));
    }

    /** The change is worked out ahead, so that it holds up the catalog's other changes only if it has lost a race. */
    private CompletableFuture<RestResponse> edit(RestRequest request, UnaryOperator<StoredTemplates> change) {
        return resolver.latest().thenComposeAsync(seen -> {
            StoredTemplates next;
            try {
                next = change.apply(seen.templates());
            } catch (SluiceException e) {
                if (!ChangeTerms.findsItDone(e)) throw e;
                // That holds only once no earlier change can land.
                return ChangeRequests.edit(editor, request, catalog -> catalog.with(change.apply(catalog.templates())));
            }
            return ChangeRequests.edit(
                    editor,
                    request,
                    catalog -> catalog.with(
                            catalog.templates().equals(seen.templates()) ? next : change.apply(catalog.templates())));
        });
    }

    private static RestResponse get(TemplateKind kind, RestRequest request, StoredTemplates stored) {
        List<String> names = request.list("name");
        List<Template> found = Template.allOf(stored, kind).stream()
                .filter(template -> names.isEmpty() || Wildcards.matchesAny(names, template.name()))
                .toList();
        if (found.isEmpty()
                && kind != TemplateKind.LEGACY
                && !names.isEmpty()
                && names.stream().noneMatch(Wildcards::isPattern))
            throw new SluiceException(
                    404,
                    "resource_not_found_exception",
                    noun(kind).replace('_', ' ') + " matching " + names + " not found");
        ObjectNode answer = Json.object();
        if (kind == TemplateKind.LEGACY) {
            // As in OpenSearch, the other kinds ignore it.
            boolean flat = request.flag("flat_settings", false);
            for (Template template : found)
                answer.set(
                        template.name(),
                        template.body()
                                .set("settings", template.blueprint().settings().toJson(flat)));
        } else {
            ArrayNode list = answer.putArray(noun(kind) + "s");
            found.forEach(
                    template -> list.addObject().put("name", template.name()).set(noun(kind), template.body()));
        }
        return RestResponse.json(found.isEmpty() && !names.isEmpty() ? 404 : 200, answer);
    }
}
