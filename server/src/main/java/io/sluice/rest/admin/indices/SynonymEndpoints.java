package io.sluice.rest.admin.indices;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.binary.Crc32c;
import io.sluice.catalog.Attachment;
import io.sluice.catalog.AttachmentLeases;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.SynonymSets;
import io.sluice.error.SluiceException;
import io.sluice.failure.Errors;
import io.sluice.indices.IndexResolver;
import io.sluice.indices.metadata.CatalogEditor;
import io.sluice.indices.metadata.SynonymChanges;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.analysis.SynonymSet;
import io.sluice.mapping.analysis.SynonymSet.Rule;
import io.sluice.memory.MemoryClaim;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.security.Role;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code _synonyms}, as Elasticsearch has it. A change of one rule stores the whole set again. */
public final class SynonymEndpoints {
    private static final int MAX_NAME_LENGTH = 255;
    private static final int BYTES_FOR_A_RULE = 200;

    /** Of a change to one rule, which starts again if another change of its set comes first. */
    private static final int TRIES = 4;

    private final AttachmentLeases<byte[]> contents;
    private final IndexResolver resolver;
    private final CatalogEditor editor;
    private final SynonymChanges changes;

    public SynonymEndpoints(
            AttachmentLeases<byte[]> contents, IndexResolver resolver, CatalogEditor editor, SynonymChanges changes) {
        this.contents = contents;
        this.resolver = resolver;
        this.editor = editor;
        this.changes = changes;
    }

    public List<Route> routes() {
        String set = "/_synonyms/{set}";
        String rule = set + "/{rule}";
        return List.of(
                changing("put_synonym")
                        .on("PUT", set)
                        .streamedBody()
                        .to(request -> CompletableFuture.supplyAsync(() -> rulesIn(request))
                                .thenCompose(rules -> put(request, rules))),
                changing("delete_synonym")
                        .on("DELETE", set)
                        .to(request -> ChangeRequests.edit(
                                editor, request, catalog -> SynonymChanges.withoutSet(catalog, nameIn(request)))),
                changing("put_synonym_rule").on("PUT", rule).body().to(this::putRule),
                changing("delete_synonym_rule").on("DELETE", rule).to(request -> changeRule(request, null, TRIES)),
                reading("get_synonyms_sets")
                        .on("GET", "/_synonyms")
                        .params("from", "size")
                        .to(this::list),
                reading("get_synonym").on("GET", set).params("from", "size").to(this::get),
                reading("get_synonym_rule").on("GET", rule).to(this::getRule));
    }

    /** Every change is live when it is answered, whatever {@code refresh} says. */
    private static Route.Builder changing(String name) {
        return Route.named("synonyms." + name, Role.ADMIN)
                .params(ChangeRequests.TIMEOUTS)
                .params("refresh");
    }

    private static Route.Builder reading(String name) {
        return Route.named("synonyms." + name, Role.READ);
    }

    private static String nameIn(RestRequest request) {
        String name = request.required("set");
        if (name.length() > MAX_NAME_LENGTH || name.contains("/"))
            throw SluiceException.illegalArgument(
                    "the name of a synonyms set may have " + MAX_NAME_LENGTH + " characters, and no slash");
        return name;
    }

    /** A tree of the whole body would take ten times its text. */
    private static List<Rule> rulesIn(RestRequest request) {
        request.memory().add(3L * request.requiredBody().length);
        // Another set's ids must differ. The same set's must not, or two regions that were both sent it would disagree.
        String prefix = HexFormat.of().toHexDigits(Crc32c.of(request.body())) + "-";
        List<Rule> rules = new ArrayList<>();
        try (JsonParser json = Json.MAPPER.createParser(request.body())) {
            if (json.nextToken() != JsonToken.START_OBJECT || !SynonymSets.OPTION.equals(json.nextFieldName()))
                throw notASet();
            boolean isList = json.nextToken() == JsonToken.START_ARRAY;
            if (!isList) rules.add(ruleAt(json, 1, prefix));
            while (isList && json.nextToken() != JsonToken.END_ARRAY) {
                SynonymSet.requireRoomFor(rules.size() + 1);
                request.memory().add(BYTES_FOR_A_RULE);
                rules.add(ruleAt(json, rules.size() + 1, prefix));
            }
            if (json.nextToken() != JsonToken.END_OBJECT || json.nextToken() != null) throw notASet();
        } catch (IOException e) {
            throw Json.malformed(e);
        }
        return rules;
    }

    private static Rule ruleAt(JsonParser json, int line, String prefix) throws IOException {
        String id = null;
        String synonyms = null;
        boolean isSound = json.currentToken() == JsonToken.START_OBJECT;
        for (String key; isSound && (key = json.nextFieldName()) != null; ) {
            JsonToken value = json.nextToken();
            if (key.equals("synonyms") && value == JsonToken.VALUE_STRING) synonyms = json.getText();
            else if (key.equals("id") && value.isScalarValue()) id = json.getValueAsString();
            else isSound = false;
        }
        if (!isSound || synonyms == null)
            throw SluiceException.illegalArgument("the synonym rule at line " + line
                    + " must be an object with a text in [synonyms], and at most an [id] beside it");
        return new Rule(id == null ? prefix + line : id, synonyms);
    }

    private static SluiceException notASet() {
        return SluiceException.illegalArgument(
                "the body must be an object with only [synonyms_set], which lists the rules");
    }

    private CompletableFuture<RestResponse> put(RestRequest request, List<Rule> rules) {
        String name = nameIn(request);
        AtomicBoolean isNew = new AtomicBoolean();
        return store(
                        request,
                        rules,
                        catalog -> isNew.set(catalog.extensions().attachment(SynonymSets.KIND, name) == null))
                .thenApply(acknowledged -> result(isNew.get() ? "created" : "updated", acknowledged));
    }

    private CompletableFuture<RestResponse> putRule(RestRequest request) {
        JsonOptions body = new JsonOptions(request.json(), "a synonym rule", SluiceException::illegalArgument);
        Rule rule = new Rule(request.required("rule"), body.requireText("synonyms"));
        body.finish();
        return changeRule(request, rule, TRIES);
    }

    /** @param next null to delete it */
    private CompletableFuture<RestResponse> changeRule(RestRequest request, @Nullable Rule next, int tries) {
        return changeRuleOnce(request, next)
                .exceptionallyCompose(
                        failure -> tries > 1 && Errors.explain(failure).status() == 409
                                ? changeRule(request, next, tries - 1)
                                : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<RestResponse> changeRuleOnce(RestRequest request, @Nullable Rule next) {
        return resolver.latest()
                .thenCompose(seen -> CompletableFuture.completedFuture(seen)
                        .thenApply(catalog -> SynonymSets.require(nameIn(request), catalog))
                        .thenCompose(old -> changeRuleIn(old, request, next))
                        .exceptionallyCompose(failure -> Errors.explain(failure).status() == 404
                                ? confirmAbsence(Errors.explain(failure), seen, request)
                                : CompletableFuture.failedFuture(failure)));
    }

    private CompletableFuture<RestResponse> changeRuleIn(Attachment old, RestRequest request, @Nullable Rule next) {
        return request.memory()
                .during(attempt -> editable(old, attempt).thenCompose(rules -> {
                    int place = placeOf(request, rules, next == null);
                    if (next == null) rules.remove(place);
                    else if (place < 0) rules.add(next);
                    else rules.set(place, next);
                    return store(request, rules, catalog -> {
                                if (SynonymSets.require(old.name(), catalog).tag() != old.tag())
                                    throw SynonymChanges.changedMeanwhile(old.name());
                            })
                            .thenApply(acknowledged ->
                                    result(next == null ? "deleted" : place < 0 ? "created" : "updated", acknowledged));
                }));
    }

    /** A change that was given up may yet land, so "not found" holds only once it has been said by a change of the catalog. */
    private CompletableFuture<RestResponse> confirmAbsence(SluiceException absence, Catalog seen, RestRequest request) {
        String name = nameIn(request);
        return ChangeRequests.edit(editor, request, catalog -> {
            boolean isSame = Objects.equals(
                    catalog.extensions().attachment(SynonymSets.KIND, name),
                    seen.extensions().attachment(SynonymSets.KIND, name));
            throw isSame ? absence : SynonymChanges.changedMeanwhile(name);
        });
    }

    private static int placeOf(RestRequest request, List<Rule> rules, boolean mustExist) {
        String id = request.required("rule");
        int place = rules.stream().map(Rule::id).toList().indexOf(id);
        if (place < 0 && mustExist) throw missingRule(id);
        return place;
    }

    private static SluiceException missingRule(String id) {
        return new SluiceException(404, "resource_not_found_exception", "synonym rule [" + id + "] not found");
    }

    private CompletableFuture<Boolean> store(RestRequest request, List<Rule> rules, Consumer<Catalog> check) {
        return changes.store(
                nameIn(request),
                SynonymSet.checked(rules),
                check,
                ChangeRequests.terms(request),
                ChangeRequests.timeout(request));
    }

    private static RestResponse result(String what, boolean acknowledged) {
        ObjectNode answer = Json.object().put("result", what).put("acknowledged", acknowledged);
        return RestResponse.json(what.equals("created") ? 201 : 200, answer);
    }

    private CompletableFuture<RestResponse> get(RestRequest request) {
        return contentOf(request).thenApplyAsync(set -> {
            ObjectNode answer = Json.object().put("count", SynonymSet.sizeOf(set));
            ArrayNode shown = answer.putArray(SynonymSets.OPTION);
            page(SynonymSet.rulesIn(set), request).forEach(rule -> {
                request.memory()
                        .add(2L * BYTES_FOR_A_RULE + 2L * rule.synonyms().length());
                shown.add(describe(rule));
            });
            return RestResponse.ok(answer);
        });
    }

    private CompletableFuture<RestResponse> getRule(RestRequest request) {
        String id = request.required("rule");
        return contentOf(request)
                .thenApplyAsync(set -> RestResponse.ok(describe(SynonymSet.rulesIn(set)
                        .filter(rule -> rule.id().equals(id))
                        .findFirst()
                        .orElseThrow(() -> missingRule(id)))));
    }

    private static ObjectNode describe(Rule rule) {
        return Json.object().put("id", rule.id()).put("synonyms", rule.synonyms());
    }

    private CompletableFuture<RestResponse> list(RestRequest request) {
        return resolver.lookUp(catalog -> catalog).thenCompose(catalog -> {
            List<Attachment> sets = catalog.extensions().attachments().stream()
                    .filter(each -> each.kind().equals(SynonymSets.KIND))
                    .sorted(Comparator.comparing(Attachment::name))
                    .toList();
            ObjectNode answer = Json.object().put("count", sets.size());
            CompletableFuture<ArrayNode> results = CompletableFuture.completedFuture(answer.putArray("results"));
            for (Attachment set : page(sets.stream(), request).toList())
                results = results.thenCompose(some -> request.memory()
                        .during(step -> contents.lease(set.tag(), step))
                        .thenApply(bytes -> some.add(Json.object()
                                .put(SynonymSets.OPTION, set.name())
                                .put("count", SynonymSet.sizeOf(bytes)))));
            return results.thenApply(_ -> RestResponse.ok(answer));
        });
    }

    private static <T> Stream<T> page(Stream<T> all, RestRequest request) {
        int from = request.integer("from", 0);
        int size = request.integer("size", 10);
        if (from < 0 || size < 0) throw SluiceException.illegalArgument("[from] and [size] cannot be negative");
        return all.skip(from).limit(size);
    }

    private CompletableFuture<byte[]> contentOf(RestRequest request) {
        return resolver.lookUp(catalog -> SynonymSets.require(nameIn(request), catalog))
                .thenCompose(set -> contents.lease(set.tag(), request.memory()));
    }

    /** The claim pays for the rules, and for storing them again. That is no more than it took to send them. */
    private CompletableFuture<List<Rule>> editable(Attachment set, MemoryClaim claim) {
        return contents.lease(set.tag(), claim).thenApplyAsync(bytes -> {
            claim.add(3L * bytes.length + (long) BYTES_FOR_A_RULE * SynonymSet.sizeOf(bytes));
            return SynonymSet.rulesIn(bytes).collect(Collectors.toCollection(ArrayList::new));
        });
    }
}
