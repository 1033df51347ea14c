package io.sluice.node;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.sluice.binary.Formats;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.blob.s3.S3BlobStore;
import io.sluice.blob.s3.S3Settings;
import io.sluice.capacity.LowPriority;
import io.sluice.catalog.BucketCatalog;
import io.sluice.catalog.CatalogAccount;
import io.sluice.catalog.CatalogMark;
import io.sluice.catalog.SharedCatalog;
import io.sluice.cluster.Layout;
import io.sluice.cluster.Registration;
import io.sluice.cluster.ShardLimit;
import io.sluice.format.Head;
import io.sluice.http.Vertxes;
import io.sluice.id.ShardId;
import io.sluice.index.IndexResources;
import io.sluice.index.LocalCopies;
import io.sluice.indices.IndexResolver;
import io.sluice.indices.metadata.CatalogEditor;
import io.sluice.indices.metadata.WildcardDeletes;
import io.sluice.job.JobService;
import io.sluice.job.byquery.JobMeans;
import io.sluice.mapping.Schemas;
import io.sluice.membership.ClusterMember;
import io.sluice.membership.MemberSettings;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryLedger;
import io.sluice.metrics.MemoryMetrics;
import io.sluice.metrics.MeteredStore;
import io.sluice.metrics.Metrics;
import io.sluice.metrics.NodeMetrics;
import io.sluice.metrics.TrafficTotals;
import io.sluice.probe.ConditionWatch;
import io.sluice.probe.SameBucket;
import io.sluice.probe.WriteTrials;
import io.sluice.region.LeaderStore;
import io.sluice.region.Regions;
import io.sluice.replication.Replication;
import io.sluice.replication.message.NodeContext;
import io.sluice.replication.takeover.Retirement;
import io.sluice.replication.takeover.SlotWaivers;
import io.sluice.rest.RestServer;
import io.sluice.rest.Route;
import io.sluice.rest.WaitingServer;
import io.sluice.rest.admin.AdminEndpoints;
import io.sluice.rest.admin.cluster.StalenessSetting;
import io.sluice.rest.admin.indices.ReplicationEndpoints;
import io.sluice.rest.admin.rebuild.SwitchedTasks;
import io.sluice.rest.admin.security.SecurityEndpoints;
import io.sluice.rest.admin.task.JobTasks;
import io.sluice.rest.admin.task.SearchTasks;
import io.sluice.rest.byquery.ByQueryEndpoints;
import io.sluice.rest.document.DocumentEndpoints;
import io.sluice.rest.guard.Guard;
import io.sluice.rest.search.SearchEndpoints;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Scheduler;
import io.sluice.runtime.ThreadFibers;
import io.sluice.search.SearchService;
import io.sluice.search.laggard.LagWatch;
import io.sluice.search.laggard.ProcessVitals;
import io.sluice.security.Security;
import io.sluice.snapshot.Snapshots;
import io.sluice.transport.AddressBook;
import io.sluice.transport.Transport.Lane;
import io.sluice.transport.tcp.TcpTransport;
import io.sluice.warmup.SlowStart;
import io.sluice.warmup.WarmUp;
import io.sluice.write.primary.Primaries;
import io.sluice.write.rebuild.Feeds;
import io.sluice.write.route.WriteRouter;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node: every part, built in the order in which they depend on each other. */
final class Node {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);
    private static final long HAND_OVER_SECONDS = 30;

    private final Fibers fibers = new ThreadFibers();
    private final Vertx vertx = Vertxes.start(new VertxOptions().setEventLoopPoolSize(RestServer.EVENT_LOOPS));
    private final PrometheusMeterRegistry meters = Metrics.newRegistry();
    private final MemoryLedger ledger = MemoryLedger.forWholeHeap();
    private final MemoryBudget memory = ledger.requests();
    private final TcpTransport transport;
    private final SharedCatalog catalog;
    private final ClusterMember cluster;
    private final Primaries primaries;
    private final Replication replication;
    private final Regions regions;
    private final LagWatch lag;
    private final AdminEndpoints admin;
    private final StalenessSetting staleness;
    private final JobService jobs;
    private final RestServer server;
    private final WarmUp warmUp;
    private final Duration stopNotice;
    private volatile boolean stopping;

    Node(NodeCommand options) throws IOException {
        stopNotice = options.stopNotice;
        Security security = options.security.securityToListenOn(options.bind);
        String httpUrl = (security == null ? "http://" : "https://") + options.advertisedHost() + ":" + options.port;
        ShardDisk disk = new ShardDisk(options.directory);
        IndexResources resources = new IndexResources(ledger);
        resources.headroom().keepBallastIn(disk.ballast());
        S3Settings store = options.store.toSettings(options.name, security);
        SlowStart slowStart = new SlowStart(options.slowStart);
        warmUp = new WarmUp(
                new WarmUp.Plan(
                        disk.scratch(),
                        disk.directory().resolve("searches"),
                        options.warmUpRounds,
                        security != null || store.usesTls(),
                        !disk.stored().isEmpty(),
                        LowPriority.HAS_CORES_TO_SPARE),
                slowStart,
                ledger,
                security);

        BlobStore urgent =
                new S3BlobStore(store).tellingTime(Clock.SYSTEM.wallReadings().store());
        BlobStore bulk = new S3BlobStore(store);
        // Moving merged segments takes a core for each few hundred MB/s, and no search or write waits for it.
        DownloadBrake brake =
                new DownloadBrake(Runtime.getRuntime().availableProcessors(), System::nanoTime, LockSupport::parkNanos);
        BlobStore background = new S3BlobStore(store, LowPriority.backgroundThreads("transfer-"), brake);
        // Two dozen streams at the usual priority would leave a request on a small node a twentieth of a core.
        CopyPace copyPace = new CopyPace(brake, options.name);
        BlobStore loading = new S3BlobStore(store, LowPriority.backgroundThreads("loading-"), copyPace);
        Bucket bucket = new Bucket(
                fibers,
                priority -> new MeteredStore(
                        switch (priority) {
                            case URGENT -> urgent;
                            case CATCH_UP, ON_DEMAND -> bulk;
                            case RECOVERY, BACKFILL -> loading;
                            case MERGE, LARGE_MERGE, CLEANUP -> background;
                        },
                        priority,
                        meters),
                Bucket.PART_BYTES);
        bucket.allowLog(options.logRps);
        RestServer.Options http = new RestServer.Options(options.bind, options.port, security, memory);
        BucketOpener opener =
                new BucketOpener(fibers, bucket, store.endpoints() + store.region(), disk, options.clusterUuid);
        CompletableFuture<BucketCatalog> opening = fibers.supply(opener::open);
        WaitingServer waiting = fibers.supply(() -> opener.meetsOutage(opening)).join()
                ? new WaitingServer(vertx, http, BucketOpener.WAITING)
                : null;
        BucketCatalog storedCatalog = opening.join();

        AddressBook addresses = new AddressBook();
        transport = new TcpTransport(
                vertx,
                options.name,
                options.bind,
                options.transportPort,
                addresses,
                new SameBucket(fibers, bucket),
                security,
                memory);
        catalog = new SharedCatalog(
                fibers,
                storedCatalog,
                transport,
                this::audience,
                new Retirement(fibers, bucket, this::witnessedSlots)::retire);
        CatalogAccount.open(catalog, ledger, ForkJoinPool.commonPool());
        Schemas schemas = new Schemas(catalog, ledger);
        DiskWatchdog diskWatchdog = new DiskWatchdog();
        fibers.start(() -> diskWatchdog.watch(fibers, disk::makeAndDropFile));
        StatusCache status = new StatusCache(
                fibers,
                bucket,
                disk,
                new Problems(
                        bucket.health(),
                        resources.room(),
                        resources.headroom(),
                        diskWatchdog,
                        resources.segmentMemory(),
                        catalog,
                        schemas,
                        this::lagReason,
                        this::shardsNearDocumentLimit,
                        this::regionProblems));
        long incarnation = disk.newIncarnation();
        var self = new Registration(
                options.name,
                options.zone,
                httpUrl,
                options.advertisedTransport(),
                incarnation,
                options.searchOnly,
                disk.recordRun(incarnation));
        Fibers memberFibers = new ThreadFibers();
        cluster = new ClusterMember(
                new MemberSettings(
                        self, Formats.highestLevel(), Formats.knownLevel(), options.storeRps, options.replaceAfter),
                memberFibers,
                new Bucket(memberFibers, priority -> new MeteredStore(urgent, priority, meters), Bucket.PART_BYTES),
                transport,
                addresses,
                new NodeMemberHost(fibers, bucket, catalog, status));
        cluster.onChange(copyPace::onLayout);
        storedCatalog.limitShardsBy(() -> ShardLimit.of(cluster.layout()));
        catalog.standOn(cluster.leases());
        catalog.suspectTwinWhile(cluster.leases()::mayHaveStrays);
        primaries = new Primaries(catalog, schemas, cluster, transport, Scheduler.system(), ledger);
        LuceneHost host = new LuceneHost(disk, resources, catalog, primaries, this::onDamage);
        NodeContext context = new NodeContext(
                fibers,
                bucket,
                transport,
                cluster,
                host,
                options.cleanupGrace.toMillis(),
                NodeContext.PACK_BYTES,
                reserveLog(),
                memory,
                status::onChange);
        replication = new Replication(context);
        regions = new Regions(context, catalog, replication, host, leaderBucket(options, security));
        host.importWith(regions);
        catalog.coverLeaderWith(regions::cover);
        primaries.onAwaited(shard -> fibers.start(() -> replication.hastenTakeover(shard)));
        Gauge.builder("sluice.log.limit.bytes", () -> NodeContext.forBusyShards(context.logBytes()))
                .description("Unpublished log at which this node holds writes back")
                .register(meters);
        LocalCopies copies = new NamedCopies(new ServedCopies(fibers, replication), cluster::soleForMillis);
        SearchService searches = new SearchService(copies, cluster, transport, catalog, schemas, meters, ledger);
        brake.watch(searches.load()::isSearched, searches::gathers, searches.load()::strainNanos);
        lag = new LagWatch(cluster, transport, new ProcessVitals(), searches.load()::isSearched);
        lag.start();
        WriteRouter writes = new WriteRouter(catalog, cluster, transport, Scheduler.system(), memory);
        host.hastenWith(writes);
        Snapshots snapshots = new Snapshots(fibers, bucket, catalog, transport, cluster, memory);
        staleness = new StalenessSetting(fibers, transport, cluster, disk.loadStaleness(), disk::saveStaleness);
        fibers.start(staleness::run);
        jobs = new JobService(fibers, bucket, transport, cluster, catalog);
        primaries.feedWith(new Feeds(new Feeds.Means(catalog, writes, Scheduler.system(), ledger.requests())));
        admin = new AdminEndpoints(
                catalog,
                cluster,
                new NodeAdmin(cluster, catalog, transport, status::current),
                transport,
                schemas,
                copies,
                writes,
                new TrafficTotals(meters),
                ledger,
                snapshots,
                new SlotWaivers(fibers, bucket, context.logBytes()),
                searches,
                jobs,
                List.of(
                        new SearchTasks(cluster, transport, searches.answers().running()),
                        new SwitchedTasks(new JobTasks(jobs), new IndexResolver(catalog))),
                staleness,
                options.wildcardDeletes ? WildcardDeletes.ALLOWED : WildcardDeletes.REFUSED);
        List<Route> routes = routes(schemas, writes, searches);

        warmUp.attach(searches, routes, catalog, transport, cluster);
        warmUp.awaitOpeningRounds();
        Housekeeping chores = new Housekeeping(context, cluster, catalog, replication);
        fibers.run(replication::start).join();
        catalog.onChange(_ -> fibers.start(replication::onCatalog));
        catalog.onChange(_ -> fibers.start(regions::onCatalog));
        regions.tend(cluster::isController, snapshots);
        fibers.start(storedCatalog::keepFresh);
        LoadWatch load = new LoadWatch(
                fibers,
                cluster,
                replication,
                new WarmthReporter(fibers, cluster, slowStart),
                searches.load(),
                primaries,
                resources.mergeLanes());
        fibers.start(() -> status.keepCurrent(replication, load, cluster::statusChanged));
        fibers.start(() -> chores.tendDisk(disk, host, status));
        fibers.start(chores::tendBucket);
        fibers.start(chores::tendReplicas);
        Thread.startVirtualThread(() -> jobs.tend(cluster::isController));
        fibers.start(() -> CatalogMark.keep(fibers, bucket, storedCatalog, cluster::isController));
        fibers.start(() -> snapshots.tend(cluster::isController, context.cleanupGraceMillis()));
        ConditionWatch conditions = new ConditionWatch(fibers, bucket, transport, cluster);
        fibers.start(() -> conditions.run(context.cleanupGraceMillis()));
        fibers.start(new WriteTrials(fibers, bucket, transport, cluster)::run);
        NodeMetrics metrics = new NodeMetrics(meters, status::current, cluster, catalog);
        fibers.start(() -> chores.tendMetrics(metrics));
        MemoryMetrics.register(meters, ledger);
        fibers.start(() -> chores.tendRegionLag(regions, meters));
        Readiness readiness = new Readiness(fibers, cluster, catalog, status);
        readiness.watch(fibers, new ReadinessCalls(fibers, transport, readiness::account));
        CutOffWatch reach = new CutOffWatch(
                fibers,
                transport,
                cluster,
                new CutOffWatch.Senses(catalog::unansweredMillis, catalog::refresh, addresses::unreachable));
        reach.start();
        if (waiting != null) waiting.close();
        server = RestServer.start(
                vertx,
                http.guardedBy(Guard.of(options.name, catalog, security, options.auditFolder())),
                routes,
                meters,
                () -> !stopping
                        && cluster.isMember()
                        && !cluster.leases().isContested()
                        && readiness.isReady()
                        && !reach.isCutOff()
                        && !lag.isAside()
                        && !warmUp.holdsClientsOff());
        cluster.start();
        LOG.info("{} listens at {}", options.name, httpUrl);
    }

    private List<String> regionProblems() {
        return regions.problems();
    }

    /** Null if there is none. Its urgent requests have connections of their own, as those to this region's store do. */
    private @Nullable Bucket leaderBucket(NodeCommand options, @Nullable Security security) {
        if (!options.leader.areGiven()) return null;
        S3Settings settings = options.store.except(options.leader).toSettings(options.name, security);
        BlobStore urgent = new LeaderStore(new S3BlobStore(settings));
        BlobStore bulk = new LeaderStore(new S3BlobStore(settings));
        return new Bucket(fibers, priority -> priority == Priority.URGENT ? urgent : bulk, Bucket.PART_BYTES);
    }

    /** The log's room is kept from the start, since a takeover must read another writer's log however full the heap is. */
    private long reserveLog() {
        long bytes = NodeContext.logBytesFor(Runtime.getRuntime().availableProcessors(), ledger.heapBytes() / 10);
        ledger.account("writes.log", bytes).force(bytes);
        return bytes;
    }

    /** Hands the primaries over, and then lets the requests under way finish. */
    void stop() {
        stopping = true;
        warmUp.stop();
        // The kernel resets a connection that is being opened as its port closes, so a load balancer must stop sending
        // first.
        CompletableFuture<Void> notice = fibers.run(() -> fibers.sleep(stopNotice.toMillis()));
        LOG.info("handing over");
        cluster.leave()
                .orTimeout(HAND_OVER_SECONDS, TimeUnit.SECONDS)
                .handle((_, failure) -> {
                    if (failure != null)
                        LOG.warn("stopping before the hand-over is done; the primaries will fail over");
                    return true;
                })
                .join();
        notice.join();
        admin.stopWaiting();
        // A client that still waits for a job must be told of its task, before the server would tell it to try again.
        CompletableFuture.delayedExecutor(
                        RestServer.SHUTDOWN_GRACE.minusSeconds(2).toMillis(), TimeUnit.MILLISECONDS)
                .execute(jobs::close);
        server.close();
        jobs.close();
        fibers.run(replication::leave).join();
        transport.close();
        LOG.info("stopped");
    }

    private List<Route> routes(Schemas schemas, WriteRouter writes, SearchService searches) {
        FunctionCounter.builder("sluice.write.rejected.items", writes, WriteRouter::rejectedItems)
                .register(meters);
        for (Lane lane : Lane.values()) {
            Tags tags = Tags.of("lane", lane.name().toLowerCase(Locale.ROOT));
            meters.more().counter("sluice.transport.sent.bytes", tags, transport, it -> it.bytesSent(lane));
            meters.more().counter("sluice.transport.received.bytes", tags, transport, it -> it.bytesReceived(lane));
        }
        IndexResolver resolver = new IndexResolver(catalog);
        DocumentEndpoints documents = new DocumentEndpoints(writes, resolver, admin.indexCreator(), schemas);
        var search = new SearchEndpoints(searches, resolver, documents::source, writes::hasten, staleness::limit);
        return Stream.of(
                        admin.routes(),
                        new ReplicationEndpoints(
                                        regions, resolver, new CatalogEditor(catalog, writes), admin.indexCreator())
                                .routes(),
                        documents.routes(search.copyReads()),
                        new ByQueryEndpoints(
                                        new JobMeans(
                                                writes,
                                                resolver,
                                                admin.indexCreator(),
                                                admin.indexCreator()::behind,
                                                schemas,
                                                memory),
                                        jobs)
                                .routes(),
                        search.routes(),
                        new SecurityEndpoints(resolver, new CatalogEditor(catalog, writes), jobs).routes())
                .flatMap(List::stream)
                .toList();
    }

    private SharedCatalog.Audience audience() {
        Layout layout = cluster.layout();
        Map<Boolean, List<String>> byAlive =
                layout.nodes().keySet().stream().collect(Collectors.partitioningBy(layout::isAlive));
        return new SharedCatalog.Audience(
                byAlive.getOrDefault(true, List.of()), byAlive.getOrDefault(false, List.of()));
    }

    private Map<ShardId, Long> shardsNearDocumentLimit() {
        return primaries.nearDocumentLimit();
    }

    private @Nullable String lagReason() {
        return lag.reason();
    }

    private long witnessedSlots(Head head) {
        return replication.witnessedSlots(head);
    }

    private void onDamage(ShardId shard) {
        fibers.start(() -> replication.reopen(shard));
    }
}
