package io.sluice.rest.admin.indices;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.ChangeTerms;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Rebuild;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexExpression;
import io.sluice.indices.IndexResolver;
import io.sluice.indices.metadata.CatalogEditor;
import io.sluice.indices.metadata.CopiedSettings;
import io.sluice.indices.metadata.HintMistakes;
import io.sluice.indices.metadata.IndexLifecycle;
import io.sluice.indices.metadata.IndexSettings;
import io.sluice.indices.metadata.Narrowing;
import io.sluice.indices.metadata.PassedSettings;
import io.sluice.indices.metadata.Setting;
import io.sluice.indices.metadata.WildcardDeletes;
import io.sluice.job.deletion.AwaitedTargets;
import io.sluice.job.deletion.SwitchedSources;
import io.sluice.json.Json;
import io.sluice.mapping.Schemas;
import io.sluice.rest.IndexParams;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.security.Role;
import io.sluice.source.Wildcards;
import io.sluice.write.primary.PassedMappings;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Creating, reading and deleting indices, their mappings and their settings. */
public final class IndexEndpoints {

    private static final List<String> SETTINGS_FORM = List.of("flat_settings", "include_defaults");

    private final IndexResolver resolver;
    private final CatalogEditor editor;
    private final IndexLifecycle lifecycle;
    private final Schemas schemas;
    private final WildcardDeletes wildcards;
    private final SwitchedSources switched;
    private final AwaitedTargets awaited;

    public IndexEndpoints(
            IndexResolver resolver,
            CatalogEditor editor,
            IndexLifecycle lifecycle,
            Schemas schemas,
            WildcardDeletes wildcards,
            SwitchedSources switched,
            AwaitedTargets awaited) {
        this.awaited = awaited;
        this.switched = switched;
        this.resolver = resolver;
        this.editor = editor;
        this.lifecycle = lifecycle;
        this.schemas = schemas;
        this.wildcards = wildcards;
    }

    public List<Route> routes() {
        return List.of(
                Route.named("indices.create", Role.ADMIN)
                        .on("PUT", "/{index}")
                        .params(ChangeRequests.TIMEOUTS)
                        .params("wait_for_active_shards")
                        .body()
                        .to(this::create),
                changing("indices.delete").on("DELETE", "/{index}").to(this::delete),
                reading("indices.get")
                        .on("GET", "/{index}")
                        .params(SETTINGS_FORM)
                        .to(this::get),
                reading("indices.exists")
                        .on("HEAD", "/{index}")
                        .params(SETTINGS_FORM)
                        .to(this::exists),
                reading("indices.get_mapping")
                        .on("GET", "/_mapping", "/_mappings", "/{index}/_mapping", "/{index}/_mappings")
                        .to(this::getMapping),
                changing("indices.put_mapping")
                        .on("PUT POST", "/{index}/_mapping", "/{index}/_mappings")
                        .params("write_index_only")
                        .body()
                        .to(this::putMapping),
                reading("indices.get_settings")
                        .on("GET", "/_settings", "/_settings/{name}", "/{index}/_settings", "/{index}/_settings/{name}")
                        .params(SETTINGS_FORM)
                        .to(this::getSettings),
                changing("indices.put_settings")
                        .on("PUT", "/_settings", "/{index}/_settings")
                        .params("preserve_existing", "flat_settings")
                        .body()
                        .to(this::putSettings));
    }

    static Route.Builder reading(String name) {
        return Route.named(name, Role.READ).surveys().params(IndexParams.NAMES).params(ChangeRequests.READ_PARAMS);
    }

    static Route.Builder changing(String name) {
        return Route.named(name, Role.ADMIN).params(IndexParams.NAMES).params(ChangeRequests.TIMEOUTS);
    }

    private CompletableFuture<RestResponse> create(RestRequest request) {
        String name = request.required("index");
        return lifecycle
                .create(
                        name,
                        request.json(),
                        request.param("wait_for_active_shards", "1"),
                        ChangeRequests.terms(request),
                        ChangeRequests.timeout(request))
                .thenApply(outcome -> RestResponse.ok(Json.object()
                        .put("acknowledged", outcome.acknowledged())
                        .put("shards_acknowledged", outcome.shardsAcknowledged())
                        .put("index", name)));
    }

    private CompletableFuture<RestResponse> delete(RestRequest request) {
        IndexExpression expression =
                IndexParams.withOptions(IndexParams.explicit(request).andClosed(), request);
        wildcards.check(expression.parts(), "indices");
        UnaryOperator<Catalog> deletion = catalog -> {
            Catalog next = catalog;
            for (IndexMetadata index : expression.concreteIndices(catalog))
                next = CatalogEditor.withDeleted(next, index);
            return next;
        };
        ChangeTerms terms = ChangeRequests.terms(request);
        return switched.awaitUnneeded(
                        expression.parts(), resolver.cached(), request.user().scope())
                .thenCompose(_ -> awaited.forestall(expression, resolver.cached(), deletion, terms))
                .thenCompose(_ -> ChangeRequests.edit(editor, request, deletion));
    }

    private CompletableFuture<RestResponse> exists(RestRequest request) {
        IndexExpression expression = IndexParams.withOptions(
                IndexExpression.strict(request.list("index"), request.user().scope())
                        .andClosed(),
                request);
        return resolver.lookUp(expression::indices).thenApply(_ -> RestResponse.empty(200));
    }

    private CompletableFuture<RestResponse> get(RestRequest request) {
        return describeEach(request, IndexParams.of(request), (index, catalog) -> {
            ObjectNode json = Json.object();
            json.set("aliases", index.aliases());
            json.setAll(mappings(index, request));
            return json.setAll(settings(index, catalog, request));
        });
    }

    private CompletableFuture<RestResponse> getMapping(RestRequest request) {
        return describeEach(request, IndexParams.of(request), (index, _) -> mappings(index, request));
    }

    private CompletableFuture<RestResponse> getSettings(RestRequest request) {
        return describeEach(
                request, IndexParams.openOrClosed(request), (index, catalog) -> settings(index, catalog, request));
    }

    /** With {@code local=false} it also shows a change that is stored, and of which this node has yet to be told. */
    private CompletableFuture<RestResponse> describeEach(
            RestRequest request, IndexExpression expression, BiFunction<IndexMetadata, Catalog, JsonNode> description) {
        Function<Catalog, RestResponse> describe = catalog -> {
            ObjectNode answer = Json.object();
            expression.indices(catalog).forEach(index -> answer.set(index.name(), description.apply(index, catalog)));
            return RestResponse.ok(answer);
        };
        return request.flag("local", true) ? resolver.lookUp(describe) : resolver.surveyLatest(describe);
    }

    /** As a tree, those of a few hundred wide indices would fill a small heap. */
    private static ObjectNode mappings(IndexMetadata index, RestRequest request) {
        String text = index.definition().mappingsText();
        request.memory().add(2L * text.length());
        return Json.object().putRawValue("mappings", new RawValue(text));
    }

    private static ObjectNode settings(IndexMetadata index, Catalog catalog, RestRequest request) {
        List<String> names = request.list("name");
        Predicate<String> wanted =
                name -> names.isEmpty() || names.contains("_all") || Wildcards.matchesAny(names, name);
        boolean flat = request.flag("flat_settings", false);
        IndexSettings settings = IndexSettings.of(index)
                .with("uuid", index.uuid())
                .with("provided_name", index.name())
                .with("creation_date", String.valueOf(index.createdMillis()));
        if (Rebuild.isFilling(index, catalog)) {
            String source = Rebuild.sourceFilling(index, catalog);
            settings = settings.with(
                    CopiedSettings.REBUILD_SOURCE,
                    source == null
                            ? "an index that this region does not follow"
                            : Objects.requireNonNull(catalog.byUuid(source)).name());
        }
        ObjectNode json = Json.object().set("settings", settings.filter(wanted).toJson(flat));
        if (request.flag("include_defaults", false))
            json.set("defaults", settings.defaults().filter(wanted).toJson(flat));
        return json;
    }

    private CompletableFuture<RestResponse> putMapping(RestRequest request) {
        request.requiredBody();
        ObjectNode addition = IndexLifecycle.untyped(request.json());
        IndexExpression expression = IndexParams.withOptions(
                IndexExpression.strict(
                                IndexParams.explicit(request).parts(),
                                request.user().scope())
                        .andClosed(),
                request);
        boolean writeIndexOnly = request.flag("write_index_only", false);
        return ChangeRequests.edit(editor, request, catalog -> {
            List<IndexMetadata> indices = writeIndexOnly
                    ? expression.parts().stream()
                            .map(name -> IndexResolver.forWrite(
                                            catalog, name, request.user().scope())
                                    .index())
                            .toList()
                    : expression.indices(catalog);
            Catalog changed = CatalogEditor.changeEach(catalog, indices, index -> {
                ObjectNode merged = schemas.of(CatalogEditor.changeable(index))
                        .merge(addition)
                        .mappings();
                return merged.equals(index.mappings()) ? index : index.withMappings(merged);
            });
            return new PassedMappings(schemas).declared(catalog, changed);
        });
    }

    private CompletableFuture<RestResponse> putSettings(RestRequest request) {
        ObjectNode body = request.json();
        IndexSettings changes =
                IndexSettings.parse(body.size() == 1 && body.has("settings") ? body.get("settings") : body);
        HintMistakes.refuse(changes);
        if (changes.values().isEmpty()) throw SluiceException.invalid("no settings to update");
        IndexExpression expression = IndexParams.openOrClosed(request);
        boolean preserveExisting = request.flag("preserve_existing", false);
        boolean setsBlock = changes.values().containsKey(Setting.READ_ONLY);
        UnaryOperator<IndexMetadata> change = index -> {
            IndexMetadata changed =
                    changes.update(setsBlock ? index : CatalogEditor.changeable(index), preserveExisting);
            // Other settings may change in the call that sets the block or lifts it, and not in one that only restates
            // it.
            if (CatalogEditor.isReadOnly(changed) && !changed.equals(index)) CatalogEditor.changeable(index);
            return changed;
        };
        boolean namesBlock = changes.values().keySet().stream().anyMatch(name -> name.startsWith("blocks."));
        return ChangeRequests.edit(
                editor,
                request,
                new Narrowing(
                        catalog -> PassedSettings.afterChange(
                                catalog, CatalogEditor.changeEach(catalog, expression.indices(catalog), change)),
                        catalog -> expression.indices(catalog).stream()
                                .filter(index ->
                                        namesBlock && change.apply(index).writeRefusal() != null)
                                .toList()));
    }
}
