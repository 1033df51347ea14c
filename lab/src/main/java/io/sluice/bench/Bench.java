package io.sluice.bench;

import static io.sluice.option.Arguments.require;

import io.sluice.bench.measure.Count;
import io.sluice.bench.measure.Meter;
import io.sluice.bench.measure.Results;
import io.sluice.bench.measure.ServerSampler;
import io.sluice.bench.sale.LoadBalancer;
import io.sluice.bench.traffic.Marketplace;
import io.sluice.bench.traffic.UpdateStream;
import io.sluice.bench.traffic.Write;
import io.sluice.bench.verify.AnswerCheck;
import io.sluice.bench.verify.Audit;
import io.sluice.bench.verify.Ledger;
import io.sluice.client.Access;
import io.sluice.client.Client;
import io.sluice.client.Endpoint;
import io.sluice.client.Request;
import io.sluice.client.Topology;
import io.sluice.http.Vertxes;
import io.sluice.json.Json;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One generator's session: it prepares the index, is given to {@link Period}s of load, and audits the copies. */
final class Bench implements AutoCloseable {
    private static final Duration AUDIT_PATIENCE = Duration.ofSeconds(60);
    private static final Instant FIRST_RUN = Instant.parse("2025-01-01T00:00:00Z");
    private static final int AGEING_CONCURRENCY = 24;

    /** To each node. Each poll of a stalled node opens one, and it must do all the parts' handshakes. */
    private static final int MARKER_CONNECTIONS_OF_ALL_PARTS = 64;

    final TrafficOptions options;
    final BenchIndex index;
    final Marketplace market;
    final Client admin;
    final Topology topology;
    final UpdateStream updates;
    final AnswerCheck check;
    final Loop updateLoop;
    final Loop markerLoop;
    final Client markerWriter;
    final UpdateLane updateLane;
    final ServerSampler sampler;

    private final Vertx vertx;
    private final @Nullable Client follower;
    private final IntFunction<Client> quickClients;
    private final Ledger ledger = new Ledger();
    private final Audit audit;
    private final List<Loop> searchLoops = new ArrayList<>();
    private final AtomicLong markerNumbers;
    private final Loop adminLoop;
    private final long refreshing;
    private int streams;

    /** Finds the index, or makes an empty one. */
    static Bench open(TargetOptions target, TrafficOptions options) throws IOException, InterruptedException {
        options.validate();
        Vertx vertx = Vertxes.start(new VertxOptions().setEventLoopPoolSize(64).setUseDaemonThread(true));
        return new Bench(vertx, target, options);
    }

    private Bench(Vertx vertx, TargetOptions target, TrafficOptions options) throws IOException, InterruptedException {
        this.vertx = vertx;
        this.options = options;
        List<Endpoint> nodes = target.servers.nodes();
        Access access = target.servers.access();
        int forMarkers =
                Math.max(3, MARKER_CONNECTIONS_OF_ALL_PARTS / options.part().count());
        List<Endpoint> searched = target.searched().nodes();
        Access toSearched = target.searched().access();
        this.quickClients =
                threads -> Client.forQuickRequests(vertx, searched, toSearched, options.connectionsOfAThread(threads));
        this.follower = target.follower == null ? null : new Client(vertx, searched, toSearched);
        this.admin = new Client(vertx, nodes, access);
        this.index = options.reuse
                ? BenchIndex.find(admin, options.index)
                        .orElseThrow(() -> new IllegalArgumentException(
                                "there is no index " + options.index + " to reuse; load it with --load-only"))
                : BenchIndex.create(admin, options);
        this.market = index.marketplace();
        for (int shard : options.aimedShards) {
            require(
                    IntStream.range(0, market.sellers()).anyMatch(seller -> market.shardOfSeller(seller) == shard),
                    "--aim-at names shard " + shard + ", which has no seller in this index");
        }
        Client reader = follower == null ? admin : follower;
        this.topology = new Topology(reader, index.name(), market.shards());
        // Revisions and markers must be above those of every earlier run on this index.
        long run = options.reuse ? Duration.between(FIRST_RUN, Instant.now()).toSeconds() : 1;
        this.markerNumbers = new AtomicLong(run << 24);
        this.updates = new UpdateStream(market, options.part(), run, options.seed);
        this.check = new AnswerCheck(
                market, write -> (options.reuse || write.run() == run) && updates.mayHaveBeenWritten(write));
        this.audit = new Audit(reader, topology, market, ledger, !options.reuse);
        this.updateLoop = Loop.open(vertx, new Client(vertx, nodes, access));
        this.markerLoop = Loop.open(vertx, Client.forQuickRequests(vertx, searched, toSearched, forMarkers));
        this.markerWriter =
                follower == null ? markerLoop.client() : Client.forQuickRequests(vertx, nodes, access, forMarkers);
        this.updateLane = new UpdateLane(updateLoop.client(), index, market, ledger);
        // The servers' totals are the same for every part, so the first alone counts them.
        boolean first = options.part().index() == 0;
        Client stores = new Client(vertx, first ? target.stores() : List.of(), target.storeAccess());
        this.sampler = new ServerSampler(stores, first ? admin : null, first ? target.servers.cluster() : null);
        this.adminLoop = Loop.open(vertx, reader);
        this.refreshing = adminLoop.every(Duration.ofSeconds(1), topology::tick);
    }

    /** Loads the index unless it is reused, then ages it. */
    void prepare(Consumer<String> progress) throws IOException, InterruptedException, ExecutionException {
        if (!options.reuse) {
            BenchIndex.awaitGreen(admin, index.name());
            progress.accept(
                    "Loading %,d items into %d shards".formatted(index.shape().items(), market.shards()));
            long start = System.nanoTime();
            index.load(admin, market, updates);
            progress.accept("Loaded in %.1f s".formatted((System.nanoTime() - start) / 1e9));
        }
        if (options.ageingUpdates > 0) {
            progress.accept("Ageing the index with %,d updates".formatted(options.ageingUpdates));
            age(options.ageingUpdates / options.part().count());
        }
    }

    /** Searches are judged against the whole catalog, so every copy must have it before they start. */
    void awaitLoaded() throws IOException, InterruptedException, ExecutionException {
        if (!options.reuse) BenchIndex.awaitGreen(admin, index.name());
        if (follower != null) index.followOn(follower);
        Audit.Findings findings = audit();
        if (findings.clean()) return;
        String first = findings.wrong().isEmpty()
                ? findings.unreadable().getFirst()
                : findings.wrong().getFirst();
        throw new IOException("the loaded catalog is not on every copy: " + first);
    }

    /** Among hundreds of nodes, most polls would otherwise be the first on their connection, and its handshake count as lag. */
    void connectMarkers() {
        Client client = markerLoop.client();
        Request hello = Request.get("/").within(Duration.ofSeconds(2));
        markerLoop
                .ask(() -> Future.join(client.endpoints().stream()
                        .map(node -> client.sendOnce(node, hello))
                        .toList()))
                .await();
    }

    /** Returns after the first check. */
    void keepChecking(LoadBalancer door) {
        markerLoop.ask(() -> door.check(markerLoop.client())).await();
        markerLoop.every(LoadBalancer.CHECK_EVERY, () -> door.check(markerLoop.client()));
    }

    void auditInto(Meter meter) throws InterruptedException, ExecutionException {
        Audit.Findings findings = audit();
        meter.countAlways(Count.AUDITED_COPIES, findings.copies());
        meter.countAlways(Count.AUDITED_ITEMS, findings.items());
        meter.countAlways(Count.UNREADABLE_COPIES, findings.unreadable().size());
        findings.wrong().forEach(meter::wrong);
        findings.unreadable().forEach(why -> meter.error("audit", 0, () -> why));
    }

    List<Loop> searchLoops(int count) {
        while (searchLoops.size() < count) searchLoops.add(Loop.open(vertx, quickClients.apply(count)));
        return List.copyOf(searchLoops.subList(0, count));
    }

    /** A number that no other stream of random choices has, in this part or another. */
    int nextStream() {
        return streams++ * options.part().count() + options.part().index();
    }

    long nextMarker() {
        return markerNumbers.incrementAndGet();
    }

    @Override
    public void close() {
        adminLoop.run(() -> vertx.cancelTimer(refreshing));
        vertx.close().await();
    }

    private Audit.Findings audit() throws InterruptedException, ExecutionException {
        // This only saves waiting. Whether it worked shows in the audit.
        admin.call(Request.of("POST", "/" + index.name() + "/_refresh", ""));
        return audit.run(AUDIT_PATIENCE);
    }

    private void age(long count) throws IOException, InterruptedException {
        Meter meter = new Meter(System.nanoTime(), Duration.ofDays(365));
        Semaphore slots = new Semaphore(AGEING_CONCURRENCY);
        for (long sent = 0; sent < count; ) {
            slots.acquire();
            sent += updateLoop.ask(() -> {
                List<Write> writes = new ArrayList<>();
                while (writes.size() < UpdateStream.FEED_SIZE) writes.addAll(updates.nextBulk());
                updateLane.send(writes, System.nanoTime(), meter).onComplete(_ -> slots.release());
                return writes.size();
            });
        }
        slots.acquire(AGEING_CONCURRENCY);
        updateLoop.run(() -> updateLane.endGaps(System.nanoTime(), meter));
        Results results = meter.finish(Json.object());
        if (!results.passed()) throw new IOException("a wrong answer while ageing: " + results.wrongExamples());
        long missed = results.count(Count.UPDATES_SENT) - results.count(Count.UPDATES_ACKNOWLEDGED);
        if (missed > 0)
            System.err.printf("%,d of those updates were refused or failed: %s%n", missed, results.errorExamples());
    }
}
