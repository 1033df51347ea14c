package io.sluice.warmup;

import io.sluice.capacity.CacheBuilders;
import io.sluice.catalog.CatalogService;
import io.sluice.cluster.ClusterView;
import io.sluice.error.Failures;
import io.sluice.id.ShardId;
import io.sluice.load.Admission;
import io.sluice.memory.MemoryLedger;
import io.sluice.rest.Route;
import io.sluice.search.SearchService;
import io.sluice.security.Security;
import io.sluice.transport.Transport;
import io.sluice.warmup.SlowStart.Service;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Warms a node and each copy that comes to it, on a thread of its own. A failure is only logged, since a cold node is still right. */
public final class WarmUp {
    /** After these, every class is loaded. A new node waits for no more before it listens. */
    static final int OPENING_ROUNDS = 2;

    /** In an opening round, and beside a replay, which does not reach the transport. */
    private static final int FEW_SEARCHES = 60;

    /** Over all the rounds, enough calls for the compiler to take up code that runs once in a search. */
    private static final int SEARCHES = 250;

    /** A node that may have other work rests this many times as long as a round took. */
    private static final int REST_FACTOR = 10;

    /** More than a few probes. Once clients have sent so many, they do a replay's work. */
    private static final int SEARCHES_THAT_TAKE_OVER = 16;

    /** It is 9 s of the usual minute, since a restarted node must serve within 10. */
    private static final double SHARE_OF_LIMIT_UNREADY = 0.15;

    /** A node that has hardly been searched need not be ready for a surge. */
    private static final int SEARCHES_BEFORE_A_DRILL = 5_000;

    private static final int WINDOWS_IN_LIMIT = 60;
    private static final int MOST_STREAMS = 4;
    private static final long SAVE_EVERY_MILLIS = 30_000;
    private static final long LAST_SAVE_SECONDS = 5;
    private static final Duration NAP = Duration.ofMillis(50);
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    /**
     * What to rehearse, and when.
     *
     * @param folder for the rehearsal alone
     * @param searches the file that keeps a sample of them
     * @param catchUpFirst whether the node has copies that could be serving within seconds. Then nothing waits for a rehearsal
     */
    public record Plan(
            Path folder, Path searches, int rounds, boolean usesTls, boolean catchUpFirst, boolean hasCoresToSpare) {}

    private record Attached(List<Route> routes, CatalogService catalog, SearchSampleCalls calls, Admission admission) {}

    private final CompletableFuture<Boolean> opened = new CompletableFuture<>();
    private final CompletableFuture<Attached> attached = new CompletableFuture<>();
    private final SlowStart slowStart;
    private final MemoryLedger memory;
    private final @Nullable Security security;
    private final RehearsalRounds rounds;
    private final SearchSample searchSample;
    private final SearchSampleFile file;
    private final boolean rehearsesBesideItsStart;
    private final boolean hasCoresToSpare;
    private volatile boolean replayAwaited;
    private volatile boolean tookClients;
    private volatile boolean stopped;
    private long restEndMillis;
    private boolean drilled;

    public WarmUp(Plan plan, SlowStart slowStart, MemoryLedger memory, @Nullable Security security) {
        this.slowStart = slowStart;
        this.rehearsesBesideItsStart = plan.catchUpFirst() && plan.hasCoresToSpare();
        this.hasCoresToSpare = plan.hasCoresToSpare();
        this.memory = memory;
        this.security = security;
        this.rounds = new RehearsalRounds(plan.folder(), plan.rounds(), security);
        this.searchSample = new SearchSample(memory);
        this.file = new SearchSampleFile(plan.searches());
        Thread.ofPlatform().name("warm-up").daemon().start(() -> {
            try {
                open(plan);
                while ((startsWithCoresToSpare() || catchesUpWithCoresToSpare())
                        && rounds.areLeft()
                        && slowStart.awaitDue(0).isEmpty()) rehearseAll(FEW_SEARCHES);
                tend(attached.join());
            } catch (GeneralSecurityException | InterruptedException | RuntimeException e) {
                LOG.warn("could not warm up: {}", Failures.unwrap(e).toString());
            }
        });
    }

    private void open(Plan plan) throws GeneralSecurityException {
        try {
            List<PastSearch> remembered = file.take();
            remembered.forEach(searchSample::add);
            replayAwaited = plan.catchUpFirst() && !remembered.isEmpty();
            if (plan.usesTls()) Ciphers.exercise();
            for (int i = 0; i < OPENING_ROUNDS && !plan.catchUpFirst(); i++)
                rounds.play(rehearsal -> {
                    rehearsal.write();
                    rehearsal.search(FEW_SEARCHES);
                });
        } finally {
            opened.complete(true);
        }
    }

    public void awaitOpeningRounds() {
        opened.join();
    }

    /** From here on it samples the node's searches, and can replay them through its routes. */
    public void attach(
            SearchService searches,
            List<Route> routes,
            CatalogService catalog,
            Transport transport,
            ClusterView cluster) {
        searches.onAnswered(searchSample::onAnswered);
        attached.complete(new Attached(
                routes.stream().filter(route -> route.name().equals("search")).toList(),
                catalog,
                new SearchSampleCalls(searchSample, transport, cluster),
                searches.admission()));
    }

    /** Whether clients had better wait. Ask once the node is otherwise ready, since a no is final. It does not block. */
    public boolean holdsClientsOff() {
        if (tookClients) return false;
        if (slowStart.isCarried() || (replayAwaited && mayBeUnready())) return true;
        tookClients = true;
        return false;
    }

    /** Ends any replay, and saves the sample for the next run. */
    public void stop() {
        stopped = true;
        Attached node = attached.join();
        // The disk may hang, which is a good reason to stop a node.
        CompletableFuture.runAsync(() -> save(node), Thread.ofPlatform().daemon()::start)
                .thenApply(_ -> true)
                .completeOnTimeout(false, LAST_SAVE_SECONDS, TimeUnit.SECONDS)
                .join();
    }

    private void save(Attached node) {
        searchSample.keepIndices(uuid -> node.catalog().current().byUuid(uuid) != null);
        searchSample.keepRecent(SearchSample.today());
        file.save(searchSample.all());
    }

    private void tend(Attached node) throws InterruptedException {
        long savedAtMillis = uptimeMillis();
        restEndMillis = savedAtMillis + (rounds.played() > 0 ? 0 : SAVE_EVERY_MILLIS);
        while (!stopped) {
            Set<ShardId> due = slowStart.awaitDue(restEndMillis - uptimeMillis());
            if (!due.isEmpty()) warm(due, node);
            if (node.admission().isPressed()) Thread.sleep(NAP);
            else rehearseWritesIfRested();
            drillOnceSearched(node);
            if (uptimeMillis() - savedAtMillis < SAVE_EVERY_MILLIS) continue;
            savedAtMillis = uptimeMillis();
            save(node);
        }
    }

    /** By the searches that enter here, since a writer has as many clients as a replica and answers hardly any. */
    private void drillOnceSearched(Attached node) {
        if (drilled || node.admission().arrived() < SEARCHES_BEFORE_A_DRILL) return;
        drilled = true;
        Thread.ofPlatform().name("warm-up-drill").daemon().start(() -> {
            try {
                LOG.debug(
                        "refused {} searches in a drill",
                        SurgeDrill.run(SurgeDrill.CONNECTIONS, SurgeDrill.PAUSE, () -> awaitRoom(node)));
            } catch (IOException | RuntimeException e) {
                LOG.warn("could not warm up: {}", Failures.unwrap(e).toString());
            }
        });
    }

    /** A node that has just restarted may be all that a lost zone has left of its group. False once it has stopped. */
    private boolean awaitRoom(Attached node) {
        while (!stopped && node.admission().isPressed()) LockSupport.parkNanos(SurgeDrill.PAUSE.toNanos());
        return !stopped;
    }

    /** A replica sees no real write. */
    private void rehearseWritesIfRested() {
        long startMillis = uptimeMillis();
        if (startMillis < restEndMillis) return;
        restEndMillis = startMillis + SAVE_EVERY_MILLIS;
        boolean needless = rounds.played() >= OPENING_ROUNDS && slowStart.has(Service.PRIMARY);
        if (needless || !rounds.areLeft()) return;
        rounds.play(Rehearsal::write);
        restEndMillis = uptimeMillis() + REST_FACTOR * (uptimeMillis() - startMillis);
    }

    private void warm(Set<ShardId> shards, Attached node) throws InterruptedException {
        long startMillis = uptimeMillis();
        restEndMillis = startMillis;
        try {
            if (slowStart.has(Service.WAITING) || !replayAwaited) node.calls().learn(shards);
            SearchReplay replay =
                    new SearchReplay(searchSample.of(shards), node.catalog().current());
            try (LoopbackNetwork network =
                    replay.isEmpty() ? null : new LoopbackNetwork(node.routes(), memory.requests(), security)) {
                long before = searchSample.answered();
                if (network != null)
                    replay.start(
                            streams(),
                            network::send,
                            () -> !stopped && slowStart.isCold(shards) && !hasClients(before),
                            this::leavesCompilersTheirTurn);
                settle(shards, replay);
                slowStart.onWarmed(shards);
            }
            LOG.info(
                    "warmed {} copies in {} ms, with {} past searches",
                    shards.size(),
                    uptimeMillis() - startMillis,
                    replay.answered());
        } catch (IOException | RuntimeException e) {
            LOG.warn("could not warm up: {}", Failures.unwrap(e).toString());
            slowStart.onWarmed(shards);
        }
        replayAwaited = false;
    }

    /** A cold process leaves half its cores to the compilers, and a warm one has clients. */
    private int streams() {
        return slowStart.isWarm() ? 1 : Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MOST_STREAMS);
    }

    /** Only while other copies have its searches, since resting delays what the first searches need. */
    private boolean leavesCompilersTheirTurn() {
        return !hasCoresToSpare && !stopped && slowStart.isCarried();
    }

    private boolean hasClients(long answeredBefore) {
        return searchSample.answered() - answeredBefore >= SEARCHES_THAT_TAKE_OVER && !slowStart.has(Service.WAITING);
    }

    /** It also waits while clients do the warming, so that no other node leaves its searches to this one meanwhile. */
    private void settle(Set<ShardId> shards, SearchReplay replay) throws InterruptedException {
        WarmUpMonitor monitor =
                new WarmUpMonitor(slowStart.limit().toMillis() / WINDOWS_IN_LIMIT, compiledMillis(), uptimeMillis());
        while (!stopped && slowStart.isCold(shards)) {
            boolean building = replay.isInFirstPass() || !CacheBuilders.SHARED.areIdle();
            if (monitor.isOver(building, compiledMillis(), uptimeMillis())) return;
            // On a smaller machine the cost also stands still while the compiler is behind.
            if (hasCoresToSpare && !building && replay.hasStoppedGettingQuicker()) return;
            // Real searches warm it as well from here on, and its quotes give it more of them as they get cheaper.
            if (hasCoresToSpare && replay.isQuick() && CacheBuilders.SHARED.areIdle()) return;
            if (!building && !replay.isRunning()) replayAwaited = false;
            if (!slowStart.isWarm() && hasNoWorkYet() && rounds.areLeft()) {
                if (replay.isRunning()) rehearseBesideReplay();
                else rehearseInsteadOfReplay();
                continue;
            }
            // Left until the compilers are idle, the writes would set them to work again under a full load.
            if (!replay.isRunning()) rehearseWritesIfRested();
            Thread.sleep(NAP);
        }
    }

    /** Each method that only a scratch shard calls would take the compiler's time from those that real searches need. */
    private void rehearseBesideReplay() throws InterruptedException {
        long startMillis = uptimeMillis();
        if (startMillis < restEndMillis) {
            Thread.sleep(NAP);
            return;
        }
        rehearseAll(FEW_SEARCHES);
        restEndMillis = uptimeMillis() + REST_FACTOR * (uptimeMillis() - startMillis);
    }

    private void rehearseInsteadOfReplay() {
        CompilersTurn turn = new CompilersTurn();
        rehearseAll(SEARCHES);
        turn.restWhile(this::leavesCompilersTheirTurn);
    }

    /** Other copies have its searches. Or nobody searches it so far, and it is starting, or has only replicas as during a first load. */
    private boolean hasNoWorkYet() {
        return slowStart.has(Service.WAITING)
                || ((startsWithCoresToSpare() || !slowStart.has(Service.PRIMARY))
                        && !replayAwaited
                        && searchSample.answered() < SEARCHES_THAT_TAKE_OVER);
    }

    private void rehearseAll(int searches) {
        rounds.play(rehearsal -> {
            rehearsal.useWire();
            rehearsal.write();
            rehearsal.search(searches);
        });
    }

    /** A restart keeps one core busy, and then waits for the controller. */
    private boolean startsWithCoresToSpare() {
        return rehearsesBesideItsStart && mayBeUnready();
    }

    /** That mostly waits for the store. */
    private boolean catchesUpWithCoresToSpare() {
        return rehearsesBesideItsStart && !stopped && slowStart.isOnlyCatchingUp();
    }

    private boolean mayBeUnready() {
        return uptimeMillis() < SHARE_OF_LIMIT_UNREADY * slowStart.limit().toMillis();
    }

    static long compiledMillis() {
        CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
        return compilers == null ? 0 : compilers.getTotalCompilationTime();
    }

    private static long uptimeMillis() {
        return ManagementFactory.getRuntimeMXBean().getUptime();
    }
}
