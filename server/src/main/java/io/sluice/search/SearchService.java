package io.sluice.search;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.sluice.capacity.NetworkBatching;
import io.sluice.catalog.CatalogService;
import io.sluice.cluster.ClusterView;
import io.sluice.index.LocalCopies;
import io.sluice.load.Admission;
import io.sluice.load.LoadMeter;
import io.sluice.load.LoopBacklog;
import io.sluice.mapping.Schemas;
import io.sluice.mapping.analysis.Analyzers;
import io.sluice.memory.Account;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryLedger;
import io.sluice.runtime.Clock;
import io.sluice.search.answer.Answers;
import io.sluice.search.gather.CallReceiver;
import io.sluice.search.gather.CopyChooser;
import io.sluice.search.gather.Gatherer;
import io.sluice.search.gather.Peers;
import io.sluice.search.gather.Relay;
import io.sluice.search.gather.RemoteSearcher;
import io.sluice.search.insight.CostRanking;
import io.sluice.search.insight.SchedulerMetrics;
import io.sluice.search.insight.SearchCounts;
import io.sluice.search.message.NodeQuery;
import io.sluice.search.message.SearchBodies;
import io.sluice.search.serve.CallAccounting;
import io.sluice.search.serve.LocalSearcher;
import io.sluice.search.serve.PartialCopies;
import io.sluice.search.serve.SearchThreads;
import io.sluice.search.serve.TemplateCache;
import io.sluice.search.view.FixedViews;
import io.sluice.search.view.OrphanedLeases;
import io.sluice.transport.Transport;
import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjLongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds a node's search side and owns its threads. A search goes through the packages in this order: {@code request} parses it,
 * {@code gather} sends it to nodes, {@code serve} takes their views, {@code lucene} and {@code aggregation} search those, and
 * {@code answer} writes the result.
 */
public final class SearchService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SearchService.class);
    private static final Duration SWEEP = Duration.ofMillis(250);

    private final SearchThreads threads;
    private final LoadMeter load;

    private final ScheduledExecutorService sweeper = timer("search-sweeper");

    /** A thread of its own, so that closing a view's files never delays a hedge. */
    private final ScheduledExecutorService callWatcher = timer("search-timer");

    private final CallAccounting accounting;
    private final SearchBodies bodies;
    private final TemplateCache templates;
    private final LocalSearcher local;
    private final CallReceiver callReceiver;
    private final Peers peers;
    private final Schemas schemas;
    private final Answers answers;
    private final FixedViews fixedViews;

    public SearchService(
            LocalCopies copies,
            ClusterView cluster,
            Transport transport,
            CatalogService catalog,
            Schemas schemas,
            MeterRegistry meters,
            MemoryLedger memory) {
        MemoryBudget budget = memory.requests();
        this.threads = new SearchThreads(Runtime.getRuntime().availableProcessors(), budget);
        this.load = new LoadMeter(threads.queue(), System::nanoTime);
        this.bodies = new SearchBodies(memory);
        this.templates = new TemplateCache(catalog, memory);
        this.accounting = new CallAccounting(load, new SearchCounts(), new CostRanking());
        this.local = new LocalSearcher(copies, catalog, schemas, threads, accounting, memory, meters);
        this.callReceiver =
                new CallReceiver(new PartialCopies(local, copies, cluster, transport, bodies, meters), load);
        this.peers =
                new Peers(cluster, transport, callReceiver, this::afterOneTick, System::nanoTime, Clock.SYSTEM, meters);
        CopyChooser chooser = new CopyChooser(
                cluster, copies, peers, () -> ThreadLocalRandom.current().nextLong());
        this.schemas = schemas;
        this.answers = new Answers(new Gatherer(chooser, peers, catalog), catalog, schemas, threads);
        this.fixedViews = new FixedViews(cluster, transport, answers, peers, catalog, schemas, memory);
        RemoteSearcher.offer(callReceiver, transport, bodies, LoopBacklog::onCallOnThisThread);
        new Relay(chooser, peers, bodies, budget).offer(transport);
        repeat(peers::pingSilentNodes);
        repeat(() -> peers.setOwnSearchShare(load.searchShare()));
        NetworkBatching batching = new NetworkBatching("vert.x-event", System::nanoTime);
        repeat(() -> batching.observe(load.isFull()));
        repeat(fixedViews::closeExpired);
        repeat(local::closeExpiredViews);
        repeat(() -> schemas.synonyms().tend(local::heldLeases));
        Account dictionaries = memory.account("dictionaries");
        repeat(() -> dictionaries.set(Analyzers.dictionaryBytes()));
        repeat(() -> counts().forget(shard -> catalog.current().byUuid(shard.indexUuid()) == null));
        OrphanedLeases orphans = new OrphanedLeases(cluster, transport, fixedViews::livesHere, local::release);
        repeat(OrphanedLeases.INTERVAL, () -> orphans.review(local.heldLeases()));
        SchedulerMetrics.register(threads.queue(), meters);
        Gauge.builder("sluice.search.fixed.views", fixedViews::openHere).register(meters);
    }

    /** Once it is shut down it drops new tasks. */
    private static ScheduledExecutorService timer(String name) {
        return new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().daemon().name(name).factory(), new ThreadPoolExecutor.DiscardPolicy());
    }

    private void afterOneTick(Runnable chore) {
        callWatcher.schedule(() -> runLogged(chore), Peers.TICK.toNanos(), TimeUnit.NANOSECONDS);
    }

    private void repeat(Runnable chore) {
        repeat(SWEEP, chore);
    }

    private void repeat(Duration every, Runnable chore) {
        sweeper.scheduleWithFixedDelay(() -> runLogged(chore), every.toNanos(), every.toNanos(), TimeUnit.NANOSECONDS);
    }

    private static void runLogged(Runnable chore) {
        try {
            chore.run();
        } catch (RuntimeException e) {
            LOG.error("a periodic search task failed, and will run again", e);
        }
    }

    public Admission admission() {
        return peers.admission();
    }

    /** See {@link Peers#callsOthers}. */
    public boolean gathers() {
        return peers.callsOthers();
    }

    public LoadMeter load() {
        return load;
    }

    public SearchCounts counts() {
        return accounting.counts();
    }

    public CostRanking ranking() {
        return accounting.ranking();
    }

    /** In the shape of one of OpenSearch's thread pools. */
    public ObjectNode threadFigures() {
        return SchedulerMetrics.asThreadPool(threads.queue());
    }

    /** See {@link CallReceiver#onAnswered}. */
    public void onAnswered(ObjLongConsumer<NodeQuery> listener) {
        callReceiver.onAnswered(listener);
    }

    public SearchBodies bodies() {
        return bodies;
    }

    public TemplateCache templates() {
        return templates;
    }

    public Schemas schemas() {
        return schemas;
    }

    public Answers answers() {
        return answers;
    }

    public FixedViews fixedViews() {
        return fixedViews;
    }

    @Override
    public void close() {
        sweeper.shutdown();
        callWatcher.shutdown();
        threads.close();
        local.closeAllViews();
    }
}
