package io.sluice.rest.admin.cat;

import io.sluice.catalog.CatalogService;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexExpression;
import io.sluice.indices.IndexResolver;
import io.sluice.indices.IndexTarget;
import io.sluice.indices.health.ClusterHealth;
import io.sluice.indices.health.HealthWatch;
import io.sluice.indices.health.NodeReports;
import io.sluice.indices.health.Status;
import io.sluice.indices.metadata.AliasChanges;
import io.sluice.rest.IndexParams;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.rest.admin.indices.ChangeRequests;
import io.sluice.rest.admin.indices.SnapshotEndpoints;
import io.sluice.rest.admin.task.TaskDirectory;
import io.sluice.rest.admin.task.TaskState;
import io.sluice.security.Role;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** The {@code _cat} endpoints: each gathers rows for its table. */
public final class CatEndpoints {
    private final CatalogService catalogs;
    private final HealthWatch watch;
    private final NodeReports reports;
    private final TaskDirectory tasks;

    public CatEndpoints(CatalogService catalogs, HealthWatch watch, NodeReports reports, TaskDirectory tasks) {
        this.catalogs = catalogs;
        this.watch = watch;
        this.reports = reports;
        this.tasks = tasks;
    }

    public List<Route> routes() {
        return List.of(
                cat("shards", "{index}").to(this::shards),
                cat("segment_replication", "{index}")
                        .params(IndexParams.NAMES)
                        .params("active_only", "shards")
                        .to(this::replication),
                cat("indices", "{index}")
                        .params("health", "expand_wildcards", "pri")
                        .to(this::indices),
                cat("count", "{index}").surveys().to(this::count),
                cat("aliases", "{name}").surveys().params("expand_wildcards").to(this::aliases),
                cat("snapshots", "{repository}").params("ignore_unavailable").to(this::snapshots),
                cat("tasks").params(TaskDirectory.PARAMS).params("detailed").to(this::tasks),
                cat("nodes").params("full_id").to(this::nodes),
                cat("cluster_manager").to(this::controller),
                cat("master").to(this::controller),
                cat("health")
                        .params("ts")
                        .to(request -> health(request)
                                .thenApply(health -> SummaryTables.HEALTH.render(request, List.of(health)))));
    }

    private static Route.Builder cat(String name) {
        return Route.named("cat." + name, Role.READ)
                .on("GET", "/_cat/" + name)
                .params(Table.PARAMS)
                .params(ChangeRequests.READ_PARAMS);
    }

    private static Route.Builder cat(String name, String variable) {
        return cat(name).on("GET", "/_cat/" + name + "/" + variable);
    }

    private CompletableFuture<ClusterHealth> health(RestRequest request) {
        return watch.now(IndexParams.openOrClosed(request));
    }

    private CompletableFuture<RestResponse> withDocs(
            IndexExpression indices, BiFunction<ClusterHealth, NodeReports.DocCounts, RestResponse> answer) {
        return watch.now(indices)
                .thenCompose(health ->
                        reports.docs(health.nodes().keySet()).thenApplyAsync(docs -> answer.apply(health, docs)));
    }

    private CompletableFuture<RestResponse> shards(RestRequest request) {
        BiFunction<ClusterHealth, NodeReports.DocCounts, RestResponse> answer =
                (health, docs) -> ShardTables.SHARDS.render(request, ShardTables.rows(health, docs));
        return ShardTables.SHARDS.uses(request, ShardTables.COUNTED)
                ? withDocs(IndexParams.openOrClosed(request), answer)
                : health(request).thenApply(health -> answer.apply(health, NodeReports.DocCounts.NONE));
    }

    private CompletableFuture<RestResponse> replication(RestRequest request) {
        boolean activeOnly = request.flag("active_only", false);
        List<String> shards = request.list("shards");
        return health(request)
                .thenApply(health -> ShardTables.REPLICATION.render(
                        request,
                        ShardTables.rows(health, NodeReports.DocCounts.NONE).stream()
                                .filter(row ->
                                        !row.copy().primary() && row.copy().node() != null)
                                .filter(row -> shards.isEmpty()
                                        || shards.contains(
                                                String.valueOf(row.copy().shard())))
                                .filter(row -> !activeOnly
                                        || !Long.valueOf(0).equals(row.status(row.shard()::checkpointsBehind)))
                                .toList()));
    }

    private CompletableFuture<RestResponse> snapshots(RestRequest request) {
        SnapshotEndpoints.requireRepository(request);
        return new IndexResolver(catalogs)
                .latest()
                .thenApply(catalog ->
                        SnapshotTable.SNAPSHOTS.render(request, catalog.holds().snapshots()));
    }

    private CompletableFuture<RestResponse> indices(RestRequest request) {
        Status only = request.has("health") ? Status.parse(request.required("health")) : null;
        return withDocs(
                IndexParams.openOrClosed(request),
                (health, docs) -> SummaryTables.INDICES.render(
                        request,
                        health.byIndex().stream()
                                .filter(index -> only == null || index.status() == only)
                                .map(index -> new SummaryTables.IndexRow(index, docs))
                                .toList()));
    }

    private CompletableFuture<RestResponse> count(RestRequest request) {
        for (IndexTarget target : IndexParams.of(request).targets(catalogs.current())) {
            if (target.filter() != null || !target.searchRouting(List.of()).isEmpty()) {
                throw SluiceException.illegalArgument(
                        "_cat/count does not support an alias with a filter or routing. Use _count.");
            }
        }
        return withDocs(IndexParams.of(request), (health, docs) -> {
            Long count = docs.sum(health, NodeReports.Docs::live);
            if (count == null)
                throw new SluiceException(
                        503,
                        "no_shard_available_action_exception",
                        "some shard has no copy that serves. See _cat/shards.");
            return SummaryTables.COUNT.render(request, List.of(count));
        });
    }

    private CompletableFuture<RestResponse> aliases(RestRequest request) {
        List<String> patterns = request.has("name") ? request.list("name") : List.of("*");
        List<SummaryTables.AliasRow> rows = IndexParams.openOrClosed(request).indices(catalogs.current()).stream()
                .flatMap(index -> AliasChanges.matching(index, patterns).stream()
                        .map(alias -> new SummaryTables.AliasRow(
                                alias, index.name(), index.aliases().path(alias))))
                .toList();
        return CompletableFuture.completedFuture(SummaryTables.ALIASES.render(request, rows));
    }

    private CompletableFuture<RestResponse> tasks(RestRequest request) {
        Table<TaskState> table = TaskTable.of(request.flag("detailed", false));
        return tasks.find(request).thenApply(found -> table.render(request, found.tasks()));
    }

    private CompletableFuture<RestResponse> controller(RestRequest request) {
        return health(request)
                .thenApply(health -> NodeTable.CONTROLLER.render(
                        request,
                        health.layout().nodes().values().stream()
                                .filter(member ->
                                        member.name().equals(health.layout().controller()))
                                .toList()));
    }

    private CompletableFuture<RestResponse> nodes(RestRequest request) {
        return health(request)
                .thenCompose(health -> reports.processes(health.nodes().keySet())
                        .thenApply(processes -> NodeTable.NODES.render(request, NodeTable.rows(health, processes))));
    }
}
