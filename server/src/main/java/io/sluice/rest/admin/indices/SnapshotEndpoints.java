package io.sluice.rest.admin.indices;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.access.Scope;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.ChangeTerms;
import io.sluice.catalog.GlobalState;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Rebuild;
import io.sluice.catalog.RetentionHolds;
import io.sluice.catalog.SnapshotEntry;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexExpression;
import io.sluice.indices.IndexResolver;
import io.sluice.indices.health.ClusterHealth;
import io.sluice.indices.health.HealthWatch;
import io.sluice.indices.health.LongWait;
import io.sluice.indices.metadata.AliasChanges;
import io.sluice.indices.metadata.Bodies;
import io.sluice.indices.metadata.CatalogEditor;
import io.sluice.indices.metadata.IndexLifecycle;
import io.sluice.indices.metadata.Names;
import io.sluice.indices.metadata.Narrowing;
import io.sluice.indices.metadata.TemplateRules;
import io.sluice.indices.metadata.WildcardDeletes;
import io.sluice.job.Overtaking;
import io.sluice.job.branch.BranchJob;
import io.sluice.json.Json;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.security.Role;
import io.sluice.snapshot.Snapshots;
import io.sluice.source.Wildcards;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The {@code _snapshot} API, with the one repository that there is: the cluster's own bucket. */
public record SnapshotEndpoints(
        Snapshots snapshots,
        IndexResolver resolver,
        CatalogEditor editor,
        IndexLifecycle lifecycle,
        HealthWatch health,
        WildcardDeletes wildcards) {
    private static final String REPOSITORY = "bucket";
    /** What {@code verbose=false} shows of a snapshot. */
    private static final List<String> BRIEF = List.of("snapshot", "uuid", "indices", "data_streams", "state");

    private static final int MAX_METADATA_BYTES = 1024;

    public List<Route> routes() {
        String one = "/_snapshot/{repository}/{snapshot}";
        return List.of(
                route("get_repository", Role.READ)
                        .on("GET", "/_snapshot", "/_snapshot/{repository}")
                        .params("local")
                        .to(SnapshotEndpoints::repository),
                route("create_repository", Role.ADMIN)
                        .on("PUT POST DELETE", "/_snapshot/{repository}")
                        .params("verify")
                        .body()
                        .to(_ -> {
                            throw SluiceException.illegalArgument(
                                    "the only repository is [" + REPOSITORY
                                            + "], which is built in. To keep a snapshot elsewhere, use the command sluice copy-snapshot.");
                        }),
                route("create", Role.ADMIN)
                        .on("PUT POST", one)
                        .params("wait_for_completion")
                        .body()
                        .to(this::create),
                route("get", Role.READ)
                        .on("GET", one)
                        .params("ignore_unavailable", "verbose")
                        .to(this::get),
                route("delete", Role.ADMIN).on("DELETE", one).to(this::delete),
                route("restore", Role.ADMIN)
                        .on("POST", one + "/_restore")
                        .params("wait_for_completion")
                        .body()
                        .to(this::restore));
    }

    private static Route.Builder route(String name, Role role) {
        return Route.named("snapshot." + name, role).params(ChangeRequests.TIMEOUTS);
    }

    /** Throws a 404 for any other name or pattern. */
    public static void requireRepository(RestRequest request) {
        for (String name : request.list("repository")) {
            if (name.equals("_all") || Wildcards.matches(name, REPOSITORY)) continue;
            throw new SluiceException(
                    404,
                    "repository_missing_exception",
                    "[" + name + "] missing. The only repository is [" + REPOSITORY + "].");
        }
    }

    private static CompletableFuture<RestResponse> repository(RestRequest request) {
        requireRepository(request);
        ObjectNode answer = Json.object();
        answer.putObject(REPOSITORY).put("type", REPOSITORY).putObject("settings");
        return CompletableFuture.completedFuture(RestResponse.ok(answer));
    }

    private CompletableFuture<RestResponse> create(RestRequest request) {
        requireRepository(request);
        String name = request.required("snapshot");
        Names.checkSnapshot(name);
        ObjectNode body = SnapshotBodies.check(request.json(), "snapshot", "metadata");
        ObjectNode metadata = Bodies.anyObject(body.path("metadata"), "metadata");
        if (Json.toBytes(metadata).length > MAX_METADATA_BYTES)
            throw SluiceException.illegalArgument("[metadata] may have at most " + MAX_METADATA_BYTES + " bytes");
        boolean waits = request.flag("wait_for_completion", false);
        IndexExpression indices = SnapshotBodies.indices(body);
        boolean global = SnapshotBodies.flag(body, "include_global_state", true);
        Snapshots.Taking taking = snapshots.take(
                name,
                catalog -> wholeAmong(indices, catalog),
                metadata.toString(),
                global,
                // The other region must not keep this one from saving its own indices.
                index -> index.isImported() && !indices.parts().contains(index.name()),
                ChangeRequests.terms(request));
        if (!waits) return taking.listed().thenApply(_ -> accepted());
        return LongWait.unlessHeldUp(health, indices, "the snapshot", taking.ended())
                .thenApply(entry -> {
                    // A backup script that looks only at the status must not take a failure for a success.
                    if (entry.state() == SnapshotEntry.State.FAILED)
                        throw new SluiceException(
                                503, "snapshot_exception", "the snapshot [" + name + "] failed: " + entry.failure());
                    if (entry.isPartial())
                        throw new SluiceException(
                                503,
                                "snapshot_exception",
                                "the snapshot [" + name + "] is PARTIAL. Its other indices are saved, but "
                                        + entry.failure());
                    return RestResponse.ok(Json.object().set("snapshot", describe(entry)));
                });
    }

    /** Half an index would be restored as if it were all. So a pattern passes over a rebuild's target, if it finds anything else. */
    private static List<IndexMetadata> wholeAmong(IndexExpression asked, Catalog catalog) {
        List<IndexMetadata> all = asked.indices(catalog);
        List<IndexMetadata> whole =
                all.stream().filter(index -> !Rebuild.isFilling(index, catalog)).toList();
        for (IndexMetadata index : all) {
            if (whole.isEmpty() || asked.parts().contains(index.name())) BranchJob.requireWhole(index, catalog);
        }
        return whole;
    }

    private CompletableFuture<RestResponse> get(RestRequest request) {
        requireRepository(request);
        boolean lenient = request.flag("ignore_unavailable", false);
        boolean verbose = request.flag("verbose", true);
        return resolver.latest().thenApply(catalog -> {
            ObjectNode answer = Json.object();
            ArrayNode list = answer.putArray("snapshots");
            SnapshotNames.matching(catalog.holds().snapshots(), request.list("snapshot"), lenient)
                    .forEach(entry ->
                            list.add(verbose ? describe(entry) : describe(entry).retain(BRIEF)));
            return RestResponse.ok(answer);
        });
    }

    private CompletableFuture<RestResponse> delete(RestRequest request) {
        requireRepository(request);
        List<String> names = request.list("snapshot");
        wildcards.check(names, "snapshots");
        return ChangeRequests.edit(editor, request, catalog -> {
            RetentionHolds holds = catalog.holds();
            for (SnapshotEntry entry : SnapshotNames.matching(catalog.holds().snapshots(), names, false))
                holds = holds.without(entry);
            return catalog.with(holds);
        });
    }

    private CompletableFuture<RestResponse> restore(RestRequest request) {
        requireRepository(request);
        String name = request.required("snapshot");
        RestoreRequest restore = new RestoreRequest(request.json());
        boolean waits = request.flag("wait_for_completion", false);
        Duration timeout = ChangeRequests.timeout(request);
        ChangeTerms terms = ChangeRequests.terms(request);
        return resolver.latest()
                .thenCompose(catalog -> restore(
                        restorable(catalog, name),
                        restore,
                        terms,
                        new Overtaking(catalog, request.arrival()::isSurelyAwaited),
                        timeout))
                .thenCompose(
                        indices -> waits ? awaitCopies(name, indices) : CompletableFuture.completedFuture(accepted()));
    }

    private CompletableFuture<List<IndexMetadata>> restore(
            SnapshotEntry entry, RestoreRequest restore, ChangeTerms terms, Overtaking overtaking, Duration timeout) {
        return snapshots.reading(entry, content -> {
            List<Snapshots.Restored> indices = restore.choose(content, System.currentTimeMillis());
            GlobalState global = restore.globalState(content);
            Narrowing add = new Narrowing(catalog -> {
                overtaking.requireNone(catalog);
                Catalog next = global.addTo(catalog);
                if (!global.isEmpty()) TemplateRules.checkRestored(catalog.templates(), next.templates());
                for (Snapshots.Restored restored : indices) {
                    String name = restored.index().name();
                    if (next.indices().containsKey(name)) {
                        throw new SluiceException(
                                400,
                                "snapshot_restore_exception",
                                "cannot restore the index [" + name
                                        + "], since one of that name exists. Delete it, or give rename_pattern and rename_replacement.");
                    }
                    next = content.addMissingSets(restored.index(), next);
                    next = lifecycle.add(next, restored.index(), AliasChanges.forRestored(restored.index()));
                }
                return next;
            });
            List<IndexMetadata> added =
                    indices.stream().map(Snapshots.Restored::index).toList();
            return editor.judgeAhead(add)
                    .thenCompose(_ -> snapshots.restore(entry, indices, add, terms))
                    .thenCompose(change -> awaitNames(added, new CatalogEditor.Stored(change, add.indices()), timeout));
        });
    }

    /**
     * Patterns must find the new indices, and a restored alias may have meant something else until now. The answer has no
     * [acknowledged], so only its status can tell of that.
     */
    private CompletableFuture<List<IndexMetadata>> awaitNames(
            List<IndexMetadata> added, CatalogEditor.Stored stored, Duration timeout) {
        return editor.acknowledgment(stored, timeout).thenApply(acknowledged -> {
            if (acknowledged || added.stream().allMatch(index -> index.aliases().isEmpty())) return added;
            throw new SluiceException(
                    503,
                    "snapshot_restore_exception",
                    "the restore goes on, but a node or primary has not confirmed its aliases in " + timeout.toMillis()
                            + " ms, and may still use them as they were. Do not send it again, but put the aliases of "
                            + added.stream().map(IndexMetadata::name).toList() + " again until that is acknowledged.");
        });
    }

    /** As for a new index, it also waits for every replica that has a node and can load, so that the first search finds them. */
    private CompletableFuture<RestResponse> awaitCopies(String snapshot, List<IndexMetadata> added) {
        List<String> indices = added.stream().map(IndexMetadata::name).toList();
        Set<String> uuids = added.stream().map(IndexMetadata::uuid).collect(Collectors.toSet());
        Predicate<ClusterHealth> allExist = now -> now.byIndex().stream()
                        .filter(one -> uuids.contains(one.index().uuid()))
                        .count()
                == uuids.size();
        Predicate<ClusterHealth> serving =
                now -> now.activePrimaries() == now.shards().count();
        Predicate<ClusterHealth> done = allExist.negate().or(ClusterHealth::isLoaded);
        IndexExpression restored =
                indices.isEmpty() ? SnapshotBodies.NO_INDEX : IndexExpression.lenient(indices, Scope.ALL);
        CompletableFuture<ClusterHealth> loaded = health.await(restored, done, LongWait.LONGEST);
        return LongWait.unlessHeldUp(health, restored, "the restore", loaded)
                .whenComplete((_, _) -> loaded.cancel(false))
                .thenApply(last -> {
                    if (!allExist.test(last))
                        throw new SluiceException(
                                503,
                                "snapshot_restore_exception",
                                "one of " + indices + " was deleted while it was being restored");
                    if (!serving.test(last))
                        throw new SluiceException(
                                503,
                                "snapshot_restore_exception",
                                "this node has stopped waiting for the restore, which goes on: "
                                        + last.activePrimaries() + " of "
                                        + last.shards().count()
                                        + " shards serve. Do not send it again, but wait for the health of " + indices
                                        + ".");
                    ObjectNode answer = Json.object();
                    ObjectNode info = answer.putObject("snapshot").put("snapshot", snapshot);
                    indices.forEach(info.putArray("indices")::add);
                    long total = last.shards().count();
                    info.putObject("shards")
                            .put("total", total)
                            .put("failed", total - last.activePrimaries())
                            .put("successful", last.activePrimaries());
                    return RestResponse.ok(answer);
                });
    }

    private static SnapshotEntry restorable(Catalog catalog, String name) {
        SnapshotEntry entry = catalog.holds().snapshot(name).orElseThrow(() -> Snapshots.missing(name));
        if (entry.state() == SnapshotEntry.State.SUCCESS) return entry;
        throw new SluiceException(
                400, "snapshot_restore_exception", "cannot restore [" + name + "], whose state is " + entry.state());
    }

    private static ObjectNode describe(SnapshotEntry entry) {
        ObjectNode json = Json.object().put("snapshot", entry.name()).put("uuid", entry.uuid());
        entry.indices().forEach(json.putArray("indices")::add);
        json.putArray("data_streams");
        json.put("include_global_state", entry.hasGlobalState());
        JsonNode metadata = Json.parse(entry.metadata().getBytes(StandardCharsets.UTF_8));
        if (!metadata.isEmpty()) json.set("metadata", metadata);
        json.put("state", entry.shownState());
        if (!entry.failure().isEmpty()) json.put("reason", entry.failure());
        json.put("start_time", Instant.ofEpochMilli(entry.startMillis()).toString())
                .put("start_time_in_millis", entry.startMillis());
        if (entry.state() != SnapshotEntry.State.IN_PROGRESS) {
            json.put("end_time", Instant.ofEpochMilli(entry.endMillis()).toString())
                    .put("end_time_in_millis", entry.endMillis())
                    .put("duration_in_millis", entry.endMillis() - entry.startMillis());
        }
        json.putArray("failures");
        json.putObject("shards")
                .put("total", entry.shards())
                .put("failed", entry.shardsIf(SnapshotEntry.State.FAILED))
                .put("successful", entry.shardsIf(SnapshotEntry.State.SUCCESS));
        return json;
    }

    private static RestResponse accepted() {
        return RestResponse.ok(Json.object().put("accepted", true));
    }
}
