package io.sluice.rest.admin.indices;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.access.ClusterPrivilege;
import io.sluice.access.Scope;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Region;
import io.sluice.error.SluiceException;
import io.sluice.id.Eras;
import io.sluice.indices.IndexResolver;
import io.sluice.indices.metadata.AliasChanges;
import io.sluice.indices.metadata.Bodies;
import io.sluice.indices.metadata.CatalogEditor;
import io.sluice.indices.metadata.IndexLifecycle;
import io.sluice.indices.metadata.IndexSettings;
import io.sluice.json.Json;
import io.sluice.region.Position;
import io.sluice.region.Regions;
import io.sluice.region.ReplacedItems;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.security.Role;
import io.sluice.write.Routing;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** {@code _plugins/_replication}: following another region, and taking over from it. */
public record ReplicationEndpoints(
        Regions regions, IndexResolver resolver, CatalogEditor editor, IndexLifecycle lifecycle) {
    private static final String BASE = "/_plugins/_replication/";
    private static final String ONE = BASE + "{index}/";
    private static final String LEADER_ALIAS = "leader";
    private static final int MAX_RULES = 100;
    private static final int MAX_RULE_CHARACTERS = 255;

    public List<Route> routes() {
        return List.of(
                changing("replication.start")
                        .on("PUT", ONE + "_start")
                        .params("force")
                        .to(this::start),
                changing("replication.pause").on("POST", ONE + "_pause").to(request -> {
                    Bodies.object(request.json(), "pause");
                    return acknowledge(
                            request, regions.pause(request.required("index"), ChangeRequests.terms(request)));
                }),
                changing("replication.resume").on("POST", ONE + "_resume").to(request -> {
                    Bodies.object(request.json(), "resume");
                    return acknowledge(
                            request, regions.resume(request.required("index"), ChangeRequests.terms(request)));
                }),
                changing("replication.promote")
                        .on("POST", ONE + "_promote")
                        .params("force")
                        .to(this::promote),
                Route.named("replication.status", Role.READ)
                        .on("GET", ONE + "_status")
                        .to(this::status),
                changing("replication.add_rule")
                        .on("POST", BASE + "_autofollow")
                        .to(this::addRule),
                changing("replication.remove_rule")
                        .on("DELETE", BASE + "_autofollow")
                        .to(request -> {
                            ObjectNode body = body(request, "leader_alias", "name");
                            return acknowledge(
                                    request, regions.removePattern(text(body, "name"), ChangeRequests.terms(request)));
                        }),
                Route.named("replication.rules", Role.READ)
                        .on("GET", BASE + "autofollow_stats")
                        .to(_ -> resolver.lookUp(ReplicationEndpoints::rules)));
    }

    private static Route.Builder changing(String name) {
        return Route.named(name, Role.ADMIN).params(ChangeRequests.TIMEOUTS).body();
    }

    private static ObjectNode body(RestRequest request, String... keys) {
        ObjectNode body = Bodies.object(request.json(), "replication", keys);
        if (!text(body, "leader_alias").equals(LEADER_ALIAS))
            throw SluiceException.illegalArgument(
                    "[leader_alias] must be [" + LEADER_ALIAS + "], which stands for the bucket of --leader-store-url");
        return body;
    }

    private static String text(ObjectNode body, String key) {
        if (!body.path(key).isTextual() || body.path(key).asText().isEmpty())
            throw SluiceException.invalid("[" + key + "] must be given as a string");
        return body.path(key).asText();
    }

    private CompletableFuture<RestResponse> start(RestRequest request) {
        // OpenSearch's roles for its tasks mean nothing here, where the bucket's credentials decide.
        ObjectNode body = body(request, "leader_alias", "leader_index", "use_roles", "settings");
        SortedMap<String, JsonNode> settings =
                body.has("settings") ? IndexSettings.parse(body.get("settings")).values() : new TreeMap<>();
        JsonNode replicas = settings.remove("number_of_replicas");
        if (!settings.isEmpty())
            throw SluiceException.illegalArgument("a follower has its leader's [index." + settings.firstKey()
                    + "]. Only its number of replicas is its own");
        String name = request.required("index");
        AliasChanges none = AliasChanges.forNewIndex(name, Json.object());
        Regions.Start order = new Regions.Start(
                name,
                text(body, "leader_index"),
                replicas == null || replicas.isNull() ? null : replicas.asInt(),
                request.flag("force", false),
                (catalog, index) -> lifecycle.add(catalog, index, none));
        return acknowledge(request, regions.start(order, ChangeRequests.terms(request)));
    }

    private CompletableFuture<RestResponse> addRule(RestRequest request) {
        ObjectNode body = body(request, "leader_alias", "name", "pattern", "use_roles");
        String name = text(body, "name");
        String pattern = text(body, "pattern");
        if (Math.max(name.length(), pattern.length()) > MAX_RULE_CHARACTERS
                || resolver.cached().extensions().following().patterns().size() >= MAX_RULES)
            throw SluiceException.illegalArgument("a cluster may have " + MAX_RULES
                    + " rules, with names and patterns of " + MAX_RULE_CHARACTERS + " characters");
        return acknowledge(request, regions.addPattern(name, pattern, ChangeRequests.terms(request)));
    }

    private CompletableFuture<RestResponse> acknowledge(RestRequest request, CompletableFuture<?> change) {
        return change.thenCompose(_ -> editor.acknowledgment(ChangeRequests.timeout(request)))
                .thenApply(known -> RestResponse.ok(Json.object().put("acknowledged", known)));
    }

    private CompletableFuture<RestResponse> promote(RestRequest request) {
        Bodies.object(request.json(), "promote");
        return regions.promote(request.required("index"), request.flag("force", false), ChangeRequests.terms(request))
                .thenCompose(index -> editor.acknowledgment(ChangeRequests.timeout(request))
                        .thenApply(known -> RestResponse.ok(Json.object()
                                .put("acknowledged", known)
                                .put("index", index.name())
                                .setAll(promotionOf(index)))));
    }

    private static ObjectNode promotionOf(IndexMetadata index) {
        Region.Promotion promotion =
                Objects.requireNonNull(index.requireRegion().promotion());
        long millis = promotion.completeAtMillis();
        ObjectNode answer = Json.object()
                .put("forced", promotion.forced())
                .put("old_leader_fenced", promotion.settled())
                .put(
                        "complete_until",
                        millis == 0 ? null : Instant.ofEpochMilli(millis).toString())
                .put("complete_until_millis", millis == 0 ? null : millis)
                .put("old_leader_uuid", index.requireRegion().peer().uuid())
                .put("had_followed", promotion.hadFollowed())
                .put("first_term", Eras.firstTerm(index.requireRegion().era()));
        if (promotion.leaderWentBack()) answer.put("old_leader_went_back", true);
        if (!promotion.snapshot().isEmpty()) answer.put("snapshot", promotion.snapshot());
        ArrayNode shards = answer.putArray("shards");
        for (int shard = 0; shard < promotion.lastSeqNos().size(); shard++)
            shards.addObject()
                    .put("shard", shard)
                    .put("last_seq_no", promotion.lastSeqNos().get(shard));
        return answer;
    }

    private CompletableFuture<RestResponse> status(RestRequest request) {
        String name = request.required("index");
        // The other region fences an index without telling any node here.
        return (resolver.isImported(name) ? resolver.lookUp(catalog -> catalog) : resolver.latest())
                .thenCompose(catalog -> {
                    Scope scope = request.user().scope();
                    IndexMetadata index =
                            IndexResolver.single(catalog, name, scope).index();
                    if (index.isImported())
                        return regions.positionsOf(List.of(index))
                                .thenApply(shards ->
                                        RestResponse.ok(withReplaced(describe(index, shards), catalog, request)));
                    ObjectNode answer = describe(index, List.of());
                    IndexMetadata next = answer.has("promotion") ? Region.replacementOf(index, catalog) : null;
                    if (next != null && scope.covers(next.name()))
                        describeReplacement(index, next, catalog, answer.withObjectProperty("promotion"));
                    return CompletableFuture.completedFuture(RestResponse.ok(withReplaced(answer, catalog, request)));
                });
    }

    private static void describeReplacement(
            IndexMetadata index, IndexMetadata next, Catalog catalog, ObjectNode promotion) {
        promotion.put("replaced_by", next.name());
        if (index.equals(Region.promotedSourceOf(next, catalog)) && Region.replacementOf(next, catalog) == null)
            promotion
                    .putObject("rebuilt")
                    .put("same_shards", Routing.Spread.of(index).equals(Routing.Spread.of(next)));
    }

    /** Items belong to no index, so a user who has only some indices is not told of them. */
    private static ObjectNode withReplaced(ObjectNode status, Catalog catalog, RestRequest request) {
        if (request.user().grants().has(ClusterPrivilege.MONITOR))
            ReplacedItems.listedIn(catalog)
                    .forEach(key -> status.withArrayProperty("replaced").add(key));
        return status;
    }

    /** There are no positions unless the index is imported. */
    private static ObjectNode describe(IndexMetadata index, List<Position> shards) {
        Region region = index.region();
        ObjectNode answer = Json.object().put("status", "REPLICATION NOT IN PROGRESS");
        if (region == null) return answer;
        if (region.role() == Region.Role.LEADING) return answer.set("promotion", promotionOf(index));
        boolean loaded = shards.stream().allMatch(shard -> shard.hasOriginIn(region.era())) && !shards.isEmpty();
        String trouble = shards.stream()
                .map(Position::trouble)
                .filter(text -> !text.isEmpty())
                .findFirst()
                .orElse("");
        answer.put(
                        "status",
                        switch (region.role()) {
                            case FOLLOWING -> loaded ? "SYNCING" : "BOOTSTRAPPING";
                            case FENCING, OPENING -> "PROMOTING";
                            default -> region.role().name();
                        })
                .put(
                        "reason",
                        region.role() == Region.Role.FENCED
                                ? "the other region was promoted"
                                : Stream.of(region.follows() ? trouble : "", region.reason(), Region.BY_OPERATOR)
                                        .filter(text -> !text.isEmpty())
                                        .findFirst()
                                        .orElseThrow())
                .put("leader_alias", LEADER_ALIAS)
                .put("leader_index", region.peer().name())
                .put("leader_uuid", region.peer().uuid())
                .put("follower_index", index.name());
        Region.Promotion own = region.promotion();
        if (region.role() == Region.Role.FENCED) answer.put("led_by_force", own != null && own.forced());
        if (region.role() == Region.Role.FENCED && own != null)
            answer.set(
                    "own_promotion",
                    promotionOf(index).retain("had_followed", "old_leader_went_back", "snapshot", "shards"));
        if (!region.imports()) return answer;
        long lag = Position.worstLagMillis(shards, index.shards());
        long completeAt = shards.size() < index.shards()
                ? 0
                : shards.stream().mapToLong(Position::completeAtMillis).min().orElse(0);
        long following = shards.stream().mapToLong(Position::maxSeqNo).sum();
        answer.putObject("syncing_details")
                .put(
                        "leader_checkpoint",
                        shards.stream().mapToLong(Position::leaderSeqNo).sum())
                .put("follower_checkpoint", following)
                .put("seq_no", following)
                .put("saved_age_millis", completeAt == 0 ? null : Math.max(0, System.currentTimeMillis() - completeAt))
                .put("lag_millis", lag < 0 ? null : lag)
                .put(
                        "bytes_behind",
                        shards.stream().mapToLong(Position::bytesBehind).sum());
        ArrayNode rows = answer.putArray("shards");
        for (Position shard : shards)
            rows.addObject()
                    .put("shard", shard.shard().number())
                    .put("leader_seq_no", shard.leaderSeqNo())
                    .put("saved_seq_no", shard.lastSeqNo())
                    .put("searchable_seq_no", shard.maxSeqNo())
                    .put("lag_millis", shard.lagMillis() < 0 ? null : shard.lagMillis());
        return answer;
    }

    private static RestResponse rules(Catalog catalog) {
        ObjectNode answer = Json.object();
        ArrayNode rules = answer.putArray("autofollow_stats");
        catalog.extensions()
                .following()
                .patterns()
                .forEach((name, pattern) -> rules.addObject().put("name", name).put("pattern", pattern));
        return RestResponse.ok(answer);
    }
}
