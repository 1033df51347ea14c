package io.sluice.rest.admin;

import io.sluice.catalog.AttachmentLeases;
import io.sluice.catalog.CatalogService;
import io.sluice.cluster.ClusterAdmin;
import io.sluice.cluster.ClusterView;
import io.sluice.index.LocalCopies;
import io.sluice.indices.IndexResolver;
import io.sluice.indices.health.HealthWatch;
import io.sluice.indices.health.NodeReports;
import io.sluice.indices.metadata.CatalogEditor;
import io.sluice.indices.metadata.IndexLifecycle;
import io.sluice.indices.metadata.SynonymChanges;
import io.sluice.indices.metadata.WildcardDeletes;
import io.sluice.job.JobService;
import io.sluice.job.branch.BranchJobs;
import io.sluice.job.deletion.AwaitedTargets;
import io.sluice.job.deletion.SwitchedSources;
import io.sluice.job.rebuild.RebuildJobs;
import io.sluice.mapping.Schemas;
import io.sluice.memory.MemoryLedger;
import io.sluice.metrics.TrafficTotals;
import io.sluice.rest.Route;
import io.sluice.rest.admin.cat.CatEndpoints;
import io.sluice.rest.admin.cluster.FeatureLevelEndpoints;
import io.sluice.rest.admin.cluster.HealthEndpoint;
import io.sluice.rest.admin.cluster.NodeEndpoints;
import io.sluice.rest.admin.cluster.PlacementEndpoints;
import io.sluice.rest.admin.cluster.SettingsEndpoints;
import io.sluice.rest.admin.cluster.StalenessSetting;
import io.sluice.rest.admin.cluster.StatsEndpoint;
import io.sluice.rest.admin.cluster.StatusEndpoints;
import io.sluice.rest.admin.indices.AliasEndpoints;
import io.sluice.rest.admin.indices.AnalyzeEndpoint;
import io.sluice.rest.admin.indices.ForceMergeEndpoint;
import io.sluice.rest.admin.indices.HistoryEndpoints;
import io.sluice.rest.admin.indices.IndexEndpoints;
import io.sluice.rest.admin.indices.LeftBehindEndpoint;
import io.sluice.rest.admin.indices.OpenCloseEndpoints;
import io.sluice.rest.admin.indices.PipelineEndpoints;
import io.sluice.rest.admin.indices.RankingEndpoints;
import io.sluice.rest.admin.indices.ScriptEndpoints;
import io.sluice.rest.admin.indices.SnapshotEndpoints;
import io.sluice.rest.admin.indices.SynonymEndpoints;
import io.sluice.rest.admin.indices.TemplateEndpoints;
import io.sluice.rest.admin.rebuild.RebuildEndpoints;
import io.sluice.rest.admin.task.TaskDirectory;
import io.sluice.rest.admin.task.TaskEndpoints;
import io.sluice.rest.admin.task.TaskSource;
import io.sluice.runtime.Scheduler;
import io.sluice.search.SearchService;
import io.sluice.shard.LogLoss;
import io.sluice.snapshot.Snapshots;
import io.sluice.transport.Transport;
import io.sluice.write.rebuild.Feeds;
import io.sluice.write.route.WriteRouter;
import java.util.List;
import java.util.stream.Stream;

/** Puts together every endpoint under this package. It also answers other nodes' calls for this node's figures. */
public final class AdminEndpoints {
    private final IndexLifecycle lifecycle;
    private final HealthWatch health;
    private final List<Route> routes;

    public AdminEndpoints(
            CatalogService catalogs,
            ClusterView cluster,
            ClusterAdmin admin,
            Transport transport,
            Schemas schemas,
            LocalCopies copies,
            WriteRouter writes,
            TrafficTotals traffic,
            MemoryLedger memory,
            Snapshots snapshots,
            LogLoss logLoss,
            SearchService searches,
            JobService jobs,
            List<TaskSource> taskSources,
            StalenessSetting staleness,
            WildcardDeletes wildcards) {
        IndexResolver resolver = new IndexResolver(catalogs);
        CatalogEditor editor = new CatalogEditor(catalogs, writes, schemas.synonyms()::judge);
        AttachmentLeases<byte[]> contents = AttachmentLeases.ofContents(catalogs, memory.requests());
        health = new HealthWatch(catalogs, admin);
        NodeReports reports = new NodeReports(cluster, transport, copies, traffic, memory, searches);
        lifecycle = new IndexLifecycle(resolver, editor, cluster, health);
        TaskDirectory tasks = new TaskDirectory(cluster, taskSources);
        routes = Stream.of(
                        new IndexEndpoints(
                                        resolver,
                                        editor,
                                        lifecycle,
                                        schemas,
                                        wildcards,
                                        new SwitchedSources(jobs),
                                        new AwaitedTargets(jobs, editor))
                                .routes(),
                        new AnalyzeEndpoint(resolver, schemas).routes(),
                        new ScriptEndpoints(contents, resolver, editor).routes(),
                        new RankingEndpoints(contents, resolver, editor, schemas).routes(),
                        new SynonymEndpoints(
                                        contents,
                                        resolver,
                                        editor,
                                        new SynonymChanges(catalogs, editor, schemas.synonyms(), cluster, transport))
                                .routes(),
                        new TemplateEndpoints(resolver, editor).routes(),
                        new PipelineEndpoints(resolver, editor).routes(),
                        new AliasEndpoints(resolver, editor, wildcards).routes(),
                        new SnapshotEndpoints(snapshots, resolver, editor, lifecycle, health, wildcards).routes(),
                        new RebuildEndpoints(new RebuildJobs(
                                        new Feeds.Means(catalogs, writes, Scheduler.system(), memory.requests()),
                                        jobs,
                                        editor,
                                        lifecycle,
                                        health,
                                        snapshots.branches()))
                                .routes(),
                        new HistoryEndpoints(
                                        snapshots.branches(),
                                        resolver,
                                        new BranchJobs(snapshots.branches(), resolver, editor, lifecycle, health, jobs))
                                .routes(),
                        new LeftBehindEndpoint(resolver, writes).routes(),
                        new StatsEndpoint(resolver, health, reports, writes).routes(),
                        new ForceMergeEndpoint(resolver, writes, health).routes(),
                        new OpenCloseEndpoints(editor, health).routes(),
                        new HealthEndpoint(health, staleness).routes(),
                        new SettingsEndpoints(staleness).routes(),
                        new StatusEndpoints(cluster, health, reports).routes(),
                        new PlacementEndpoints(resolver, cluster, admin, health, logLoss).routes(),
                        new FeatureLevelEndpoints(admin).routes(),
                        new NodeEndpoints(catalogs, cluster, reports).routes(),
                        new TaskEndpoints(tasks).routes(),
                        new CatEndpoints(catalogs, health, reports, tasks).routes())
                .flatMap(List::stream)
                .toList();
    }

    public List<Route> routes() {
        return routes;
    }

    /** The node is about to close its port, so requests that wait for the cluster's health are answered as it is. */
    public void stopWaiting() {
        health.stop();
    }

    public IndexLifecycle indexCreator() {
        return lifecycle;
    }
}
