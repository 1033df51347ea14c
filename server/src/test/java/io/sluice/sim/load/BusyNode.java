package io.sluice.sim.load;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.sluice.cluster.FakeView;
import io.sluice.cluster.Layout;
import io.sluice.load.Admission;
import io.sluice.load.Caller;
import io.sluice.load.Duty;
import io.sluice.load.LoopBacklog;
import io.sluice.load.SearchJobKind;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.runtime.Moment;
import io.sluice.search.gather.CallReceiver;
import io.sluice.search.gather.CopyChooser;
import io.sluice.search.gather.Gatherer;
import io.sluice.search.gather.Peers;
import io.sluice.search.gather.Preference;
import io.sluice.search.gather.Relay;
import io.sluice.search.gather.RemoteSearcher;
import io.sluice.search.gather.ResolvedSearch;
import io.sluice.search.laggard.LagWatch;
import io.sluice.search.message.SearchContext;
import io.sluice.search.message.ShardRef;
import io.sluice.sim.World;
import io.sluice.transport.Transport;
import io.sluice.transport.UnreachableException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A node with the production gatherer. Every message costs both ends time on a network thread. */
final class BusyNode implements Transport {

    private static final long ONE_WAY_MICROS = 600;
    private static final long TAKING_OFFICE_MICROS = 3_000_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** The ages of proofs go by the real clock, and play no part here. */
    private static final long ANY_AGE_MILLIS = TimeUnit.DAYS.toMillis(1);

    final int number;
    final FakeView view;
    final Processors processors;
    boolean killed;
    boolean takesClients = true;
    /** Those of its own clients. */
    int openSearches;
    /** Added to each message, either way. */
    long linkMicros;

    final LagWatch lag;

    private final BusyCluster cluster;
    private final World world;
    private final double speed;
    private final Pool network;
    private final LoopBacklog backlog;
    private final Pool writers;
    private final Copies copies;
    private final Gatherer gatherer;
    private final Admission admission;
    private final SplittableRandom lots;
    private final Map<String, Handler> handlers = new HashMap<>();
    private List<Layout.Assignment> primaries = List.of();
    private long settledAt;

    BusyNode(BusyCluster cluster, int number, String name, double speed, int cores) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.number = number;
        this.speed = speed;
        this.view = new FakeView(name);
        this.processors = new Processors(world, cores);
        this.network = new Pool(world, processors, () -> Math.max(1, cores - 1), Processors.USUAL_WEIGHT);
        this.backlog = new LoopBacklog(endRound -> network.submit(0, endRound), () -> world.now() * 1_000);
        this.writers = new Pool(world, processors, () -> cores, Processors.USUAL_WEIGHT);
        this.copies = new Copies(world, cluster.workload, processors, speed);
        CallReceiver callReceiver = new CallReceiver(copies, copies.load());
        Peers peers = new Peers(
                view,
                this,
                callReceiver,
                chore -> world.after(Peers.TICK.toNanos() / 1_000, chore),
                () -> world.now() * 1_000,
                cluster,
                new SimpleMeterRegistry());
        this.admission = peers.admission();
        this.lots = new SplittableRandom(number);
        CopyChooser chooser = new CopyChooser(view, copies, peers, world.random()::nextLong);
        this.gatherer = new Gatherer(chooser, peers, cluster.catalog);
        new Relay(chooser, peers, cluster.workload.parser, MemoryBudget.UNLIMITED).offer(this);
        RemoteSearcher.offer(callReceiver, this, cluster.workload.parser, backlog::onCall);
        world.every(250_000, peers::pingSilentNodes);
        view.onChange(this::follow);
        this.lag = new LagWatch(
                view, this, new SimulatedVitals(world, processors, () -> killed), copies.load()::isSearched);
    }

    private void follow(Layout layout) {
        boolean wrote = !primaries.isEmpty();
        primaries = layout.shards().values().stream()
                .filter(shard -> view.localNode().equals(shard.primary()))
                .toList();
        if (!primaries.isEmpty() && !wrote && world.now() > 0) {
            settledAt = world.now() + TAKING_OFFICE_MICROS;
            for (int i = 0; i < processors.cores; i++)
                writers.submit(Workload.TAKEOVER / processors.cores / speed, () -> {});
            world.after(TAKING_OFFICE_MICROS, this::takeUpDuty);
        }
        takeUpDuty();
    }

    private void takeUpDuty() {
        copies.load().setDuty(world.now() < settledAt ? Duty.TAKING_OFFICE : Duty.NONE);
    }

    /** Work at the usual priority on a thread of its own, such as following a writer. */
    void workAside(double micros) {
        processors.run(micros / speed, Processors.USUAL_WEIGHT, () -> {});
    }

    /** A client's search. The consumer is told whether it was answered. */
    void search(List<ShardRef> shards, Preference preference, Consumer<Boolean> client) {
        openSearches++;
        Consumer<Boolean> ended = client.andThen(_ -> openSearches--);
        AtomicBoolean admitted = new AtomicBoolean();
        BooleanSupplier atItsTurn = () -> {
            admitted.set(admits(shards));
            return admitted.get();
        };
        network.submit(Workload.CLIENT_REQUEST / speed, atItsTurn, _ -> {
            if (!admitted.get()) {
                work(Workload.REFUSAL, () -> ended.accept(false));
                return;
            }
            boolean wide = shards.size() > ResolvedSearch.MAX_NARROW_SHARDS;
            SearchContext task =
                    new SearchContext(cluster.workload.anyBody(world.random()), 0, ANY_AGE_MILLIS, wide, null, null);
            var _ = gatherer.gather(new ResolvedSearch(
                            task, shards, preference, false, TIMEOUT, Moment.now(cluster), MemoryClaim.uncounted()))
                    .whenComplete((_, failure) -> world.after(2 * linkMicros, () -> ended.accept(failure == null)));
        });
    }

    private boolean admits(List<ShardRef> shards) {
        double patience = Admission.patience(lots.nextDouble());
        return (backlog.levelForClient() <= patience || !cluster.loopsRefuse)
                && (admission.admitsAny(Caller.NONE, patience)
                        || admission.admits(
                                SearchJobKind.ofSearch(shards.size() > ResolvedSearch.MAX_NARROW_SHARDS),
                                shards.stream().map(ShardRef::id).toList(),
                                Caller.NONE,
                                patience));
    }

    void write(double updates, Runnable applied) {
        work(2 * Workload.MESSAGE, () -> writers.submit(updates * Workload.UPDATE / speed, applied));
    }

    /** Work at the usual priority, such as a network thread's. */
    void work(double micros, Runnable then) {
        network.submit(micros / speed, then);
    }

    @Override
    public void register(Action action, Handler handler) {
        handlers.put(action.name(), handler);
    }

    @Override
    public CompletableFuture<byte[]> call(String node, Action action, byte[] request, Duration timeout) {
        BusyNode other = cluster.node(node);
        cluster.onCall(this, other, action);
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        if (timeout.compareTo(TIMEOUT) < 0)
            world.after(
                    timeout.toNanos() / 1_000,
                    () -> reply.completeExceptionally(new UnreachableException("silent", true)));
        sendTo(other, () -> other.handle(this, action, request, reply));
        return reply;
    }

    private void handle(BusyNode caller, Action action, byte[] request, CompletableFuture<byte[]> reply) {
        CompletableFuture<byte[]> work = killed
                ? CompletableFuture.failedFuture(new UnreachableException("connection refused", false))
                : Objects.requireNonNull(handlers.get(action.name())).handle(caller.view.localNode(), request);
        var _ = reply.whenComplete((_, _) -> {
            if (!work.isDone()) caller.sendTo(this, () -> work.cancel(false));
        });
        var _ = work.whenComplete((bytes, failure) -> {
            if (work.isCancelled()) return;
            sendTo(caller, () -> {
                if (failure == null) reply.complete(bytes);
                else reply.completeExceptionally(failure);
            });
        });
    }

    private void sendTo(BusyNode other, Runnable arrived) {
        cluster.onMessage();
        work(
                Workload.MESSAGE,
                () -> world.after(
                        ONE_WAY_MICROS + linkMicros + other.linkMicros, () -> other.work(Workload.MESSAGE, arrived)));
    }
}
