package io.sluice.rest.admin.indices;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.sluice.binary.Formats;
import io.sluice.catalog.AlreadyExistsException;
import io.sluice.catalog.Attachment;
import io.sluice.catalog.AttachmentLeases;
import io.sluice.catalog.Catalog;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexResolver;
import io.sluice.indices.metadata.CatalogEditor;
import io.sluice.indices.metadata.Narrowing;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.json.JsonSize;
import io.sluice.json.RawJson;
import io.sluice.mapping.Schemas;
import io.sluice.query.QueryCompiler;
import io.sluice.query.limit.RequestWork;
import io.sluice.query.ltr.FeatureSet;
import io.sluice.query.ltr.Ranker;
import io.sluice.query.ltr.RankingModel;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.security.Role;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** {@code _ltr}: feature sets and models, as OpenSearch's plugin has them. A store is only a prefix of their names. */
public final class RankingEndpoints {
    /** A model as it was sent, which only a GET reads. */
    private static final String MODEL_SOURCE = "ltr_model_source";

    private static final Set<String> KINDS =
            Set.of(Ranker.Kind.FEATURESET.stored(), Ranker.Kind.MODEL.stored(), MODEL_SOURCE);
    private static final int MAX_NAME_LENGTH = 255;

    private final AttachmentLeases<byte[]> contents;
    private final IndexResolver resolver;
    private final CatalogEditor editor;
    private final Schemas schemas;

    /** What a request's path names. */
    private record Element(Ranker.Kind kind, String store, String name) {
        Element {
            if (store.length() + name.length() > MAX_NAME_LENGTH)
                throw SluiceException.illegalArgument(
                        "a name may have " + MAX_NAME_LENGTH + " characters, with that of its store");
        }

        static Element of(Ranker.Kind kind, RestRequest request) {
            return new Element(kind, storeOf(request), request.required("name"));
        }

        String stored() {
            return Ranker.nameIn(store, name);
        }

        @Nullable
        Attachment in(Catalog catalog) {
            return catalog.extensions().attachment(kind.stored(), stored());
        }

        Attachment requireIn(Catalog catalog) {
            Attachment found = in(catalog);
            if (found == null) throw kind.missing(name);
            return found;
        }

        ObjectNode describe() {
            return Json.object()
                    .put("_index", store.isEmpty() ? ".ltrstore" : ".ltrstore_" + store)
                    .put("_id", kind.label() + "-" + name);
        }
    }

    public RankingEndpoints(
            AttachmentLeases<byte[]> contents, IndexResolver resolver, CatalogEditor editor, Schemas schemas) {
        this.contents = contents;
        this.resolver = resolver;
        this.editor = editor;
        this.schemas = schemas;
    }

    public List<Route> routes() {
        List<Route> routes = new ArrayList<>(List.of(
                changing("create_store", "PUT", "").to(this::createStore),
                changing("delete_store", "DELETE", "").to(this::deleteStore),
                changing("put_featureset", "PUT POST", "/_featureset/{name}")
                        .body()
                        .to(this::putFeatureSet),
                changing("add_features", "POST", "/_featureset/{name}/_addfeatures")
                        .params("merge")
                        .body()
                        .to(this::addFeatures),
                changing("create_model", "POST", "/_featureset/{name}/_createmodel")
                        .streamedBody()
                        .to(this::createModel)));
        for (Ranker.Kind kind : Ranker.Kind.values()) {
            String path = "/_" + kind.label();
            routes.add(route("get_" + kind.label(), Role.READ, "GET", path + "/{name}")
                    .to(request -> get(Element.of(kind, request), request)));
            routes.add(route("list_" + kind.label(), Role.READ, "GET", path)
                    .params("prefix", "from", "size")
                    .to(request -> list(kind, request)));
            routes.add(changing("delete_" + kind.label(), "DELETE", path + "/{name}")
                    .to(request -> delete(Element.of(kind, request), request)));
        }
        return routes;
    }

    private static Route.Builder route(String name, Role role, String methods, String path) {
        return Route.named("ltr." + name, role).on(methods, "/_ltr" + path, "/_ltr/{store}" + path);
    }

    private static Route.Builder changing(String name, String methods, String path) {
        return route(name, Role.ADMIN, methods, path).params(ChangeRequests.TIMEOUTS);
    }

    private static String storeOf(RestRequest request) {
        String store = request.param("store", "");
        if (store.startsWith("_") || store.contains("/"))
            throw SluiceException.illegalArgument(
                    "[" + store + "] cannot name a store, and is no endpoint under [_ltr]");
        return store;
    }

    private CompletableFuture<RestResponse> createStore(RestRequest request) {
        var _ = storeOf(request);
        Formats.requireLevel(Formats.TAGGED_LEVEL, "learned ranking");
        return CompletableFuture.completedFuture(RestResponse.ok(Json.object().put("acknowledged", true)));
    }

    private CompletableFuture<RestResponse> deleteStore(RestRequest request) {
        String prefix = Ranker.nameIn(storeOf(request), "");
        return ChangeRequests.edit(
                editor,
                request,
                catalog -> catalog.with(catalog.extensions()
                        .detaching(each ->
                                KINDS.contains(each.kind()) && each.name().startsWith(prefix))));
    }

    private CompletableFuture<RestResponse> putFeatureSet(RestRequest request) {
        Element element = Element.of(Ranker.Kind.FEATURESET, request);
        JsonOptions body = options(request.json(), "the body");
        JsonOptions set = options(body.require("featureset"), "[featureset]");
        if (!set.text("name", element.name).equals(element.name)) throw set.invalid("name", "must be that of the path");
        List<JsonNode> features = set.list("features");
        set.finish();
        return CompletableFuture.supplyAsync(() -> new Ranker(new FeatureSet(element.name, features), null))
                .thenCompose(ranker -> store(element, ranker, body, List.of(), request, _ -> {}));
    }

    private CompletableFuture<RestResponse> addFeatures(RestRequest request) {
        Element element = Element.of(Ranker.Kind.FEATURESET, request);
        JsonOptions body = options(request.json(), "the body");
        List<JsonNode> added = JsonOptions.oneOrMany(body.require("features"));
        boolean merges = request.flag("merge", false);
        return resolver.latest().thenCompose(seen -> {
            Attachment old = element.in(seen);
            CompletableFuture<List<JsonNode>> before = old == null
                    ? CompletableFuture.completedFuture(List.of())
                    : featuresOf(old, request).thenApply(json -> {
                        request.memory().add(FeatureSet.heapBytesOf(json.length()));
                        return JsonOptions.oneOrMany(RawJson.of(json).tree().get("features"));
                    });
            return before.thenComposeAsync(features -> store(
                    element,
                    new Ranker(new FeatureSet(element.name, joined(features, added, merges)), null),
                    body,
                    List.of(),
                    request,
                    catalog -> {
                        if (!Objects.equals(element.in(catalog), old))
                            throw new SluiceException(
                                    409,
                                    "version_conflict_engine_exception",
                                    "the feature set [" + element.name + "] was changed meanwhile");
                    }));
        });
    }

    /** When merging, a feature takes the place of one with its name. */
    private static List<JsonNode> joined(List<JsonNode> old, List<JsonNode> added, boolean merges) {
        List<JsonNode> all = new ArrayList<>(old);
        List<JsonNode> names = old.stream().map(feature -> feature.path("name")).toList();
        for (JsonNode feature : added) {
            int place = merges ? names.indexOf(feature.path("name")) : -1;
            if (place < 0) all.add(feature);
            else all.set(place, feature);
        }
        return all;
    }

    private CompletableFuture<RestResponse> createModel(RestRequest request) {
        Element set = Element.of(Ranker.Kind.FEATURESET, request);
        // A trainer's file takes about 400 bytes a leaf, so it may be as large as a write. Its text is then copied and
        // packed.
        request.memory().add(JsonSize.of(request.requiredBody()).treeBytes() + 2L * request.body().length);
        JsonOptions body = options(Json.parseWithFiles(request.body()), "the body");
        JsonOptions outer = options(body.require("model"), "[model]");
        Element element = new Element(Ranker.Kind.MODEL, set.store, outer.requireText("name"));
        JsonNode source = outer.require("model");
        outer.finish();
        JsonOptions inner = options(source, "[model.model]");
        String type = inner.requireText("type");
        JsonNode definition = inner.require("definition");
        inner.finish();

        return resolver.latest()
                .thenCompose(catalog -> featuresOf(set.requireIn(catalog), request))
                .thenComposeAsync(json -> {
                    request.memory().add(FeatureSet.heapBytesOf(json.length()));
                    if (definition.isTextual())
                        request.memory()
                                .add(JsonSize.of(definition.asText().getBytes(StandardCharsets.UTF_8))
                                        .treeBytes());
                    FeatureSet features = FeatureSet.parse(json);
                    Ranker ranker = new Ranker(features, RankingModel.parse(type, definition, features));
                    Attachment asSent = Attachment.of(MODEL_SOURCE, element.stored(), Json.toBytes(source));
                    return store(element, ranker, body, List.of(asSent), request, catalog -> {
                        if (element.in(catalog) != null)
                            throw new AlreadyExistsException(
                                    "illegal_argument_exception", "a model never changes, and [" + element.name + "]");
                    });
                });
    }

    /** It finishes the body, and may take a while. The check runs inside the change. */
    private CompletableFuture<RestResponse> store(
            Element element,
            Ranker ranker,
            JsonOptions body,
            List<Attachment> beside,
            RestRequest request,
            Consumer<Catalog> check) {
        JsonNode validation = body.get("validation");
        body.finish();
        List<Attachment> all = new ArrayList<>(beside);
        byte[] encoded = ranker.encode();
        request.memory().requireRoomAlone(encoded.length + Ranker.mostBytesOf(encoded));
        all.add(Attachment.of(element.kind.stored(), element.stored(), encoded));
        AtomicBoolean isNew = new AtomicBoolean();
        return validate(ranker.features(), validation, request)
                .thenCompose(_ -> change(request, catalog -> {
                    check.accept(catalog);
                    isNew.set(element.in(catalog) == null);
                    return catalog.with(catalog.extensions().attaching(all));
                }))
                .thenApply(acknowledged -> RestResponse.json(
                        isNew.get() ? 201 : 200,
                        element.describe()
                                .put("result", isNew.get() ? "created" : "updated")
                                .put("acknowledged", acknowledged)));
    }

    /** Compiles each feature for an index, with some parameters. Like a search, it does not give the index's names. */
    private CompletableFuture<Void> validate(FeatureSet features, @Nullable JsonNode validation, RestRequest request) {
        if (validation == null) return CompletableFuture.completedFuture(null);
        JsonOptions options = options(validation, "[validation]");
        String index = options.requireText("index");
        JsonNode params = options.require("params");
        options.finish();
        return resolver.single(index, request.user().scope())
                .thenAcceptAsync(target -> RequestWork.reportingTo(request.memory()::add, () -> {
                    for (int i = 0; i < features.size(); i++)
                        QueryCompiler.compile(
                                schemas.of(target.index()), features.query(i, params), System.currentTimeMillis());
                    return features;
                }));
    }

    private CompletableFuture<Boolean> change(RestRequest request, UnaryOperator<Catalog> change) {
        return editor.edit(new Narrowing(change), ChangeRequests.terms(request), ChangeRequests.timeout(request));
    }

    private CompletableFuture<RestResponse> delete(Element element, RestRequest request) {
        return change(request, catalog -> {
                    Attachment found = element.requireIn(catalog);
                    return catalog.with(catalog.extensions()
                            .detaching(each -> each.equals(found)
                                    || (element.kind == Ranker.Kind.MODEL && each.is(MODEL_SOURCE, element.stored()))));
                })
                .thenApply(acknowledged -> RestResponse.ok(
                        element.describe().put("result", "deleted").put("acknowledged", acknowledged)));
    }

    private CompletableFuture<RestResponse> get(Element element, RestRequest request) {
        return resolver.lookUp(catalog -> catalog)
                .thenCompose(catalog -> element.in(catalog) == null
                        ? CompletableFuture.completedFuture(
                                RestResponse.json(404, element.describe().put("found", false)))
                        : shown(element, catalog, true, request)
                                .thenApply(shown -> RestResponse.ok(shown.put("found", true))));
    }

    /** A model's definition may take megabytes, so a list leaves it out. */
    private CompletableFuture<RestResponse> list(Ranker.Kind kind, RestRequest request) {
        String store = storeOf(request);
        String prefix = Ranker.nameIn(store, request.param("prefix", ""));
        int from = request.integer("from", 0);
        int size = request.integer("size", 20);
        if (from < 0 || size < 0) throw SluiceException.illegalArgument("[from] and [size] cannot be negative");
        return resolver.lookUp(catalog -> catalog).thenCompose(catalog -> {
            List<String> names = catalog.extensions().attachments().stream()
                    .filter(each ->
                            each.kind().equals(kind.stored()) && each.name().startsWith(prefix))
                    .map(each -> each.name().substring(store.length() + 1))
                    .sorted()
                    .toList();
            ObjectNode answer = Json.object();
            answer.withObject("/hits/total").put("value", names.size()).put("relation", "eq");
            CompletableFuture<ArrayNode> hits = CompletableFuture.completedFuture(answer.withArray("/hits/hits"));
            for (String name : names.stream().skip(from).limit(size).toList())
                hits = hits.thenCompose(some -> shown(new Element(kind, store, name), catalog, false, request)
                        .thenApply(some::add));
            return hits.thenApply(_ -> RestResponse.ok(answer));
        });
    }

    private CompletableFuture<ObjectNode> shown(Element element, Catalog catalog, boolean whole, RestRequest request) {
        ObjectNode shown = element.describe();
        ObjectNode source = shown.putObject("_source").put("name", element.name).put("type", element.kind.label());
        Attachment asSent = catalog.extensions().attachment(MODEL_SOURCE, element.stored());
        return featuresOf(element.requireIn(catalog), request).thenCompose(features -> {
            if (element.kind == Ranker.Kind.FEATURESET) {
                source.putRawValue("featureset", new RawValue(features));
                return CompletableFuture.completedFuture(shown);
            }
            ObjectNode model = source.putObject("model")
                    .put("name", element.name)
                    .putRawValue("feature_set", new RawValue(features));
            if (!whole || asSent == null) return CompletableFuture.completedFuture(shown);
            return contents.lease(asSent.tag(), request.memory()).thenApply(json -> {
                request.memory().add(4L * json.length);
                model.putRawValue("model", new RawValue(new String(json, StandardCharsets.UTF_8)));
                return shown;
            });
        });
    }

    /** The JSON of a set's or a model's features, which the request pays for. */
    private CompletableFuture<String> featuresOf(Attachment ranker, RestRequest request) {
        return request.memory()
                .during(step -> contents.lease(ranker.tag(), step).thenApplyAsync(bytes -> {
                    String json = Ranker.featuresIn(bytes);
                    request.memory().add(4L * json.length());
                    return json;
                }));
    }

    private static JsonOptions options(JsonNode json, String owner) {
        return new JsonOptions(json, owner, SluiceException::illegalArgument);
    }
}
