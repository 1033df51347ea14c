package io.sluice.control;

import io.sluice.catalog.CatalogService;
import io.sluice.cluster.Layout;
import io.sluice.cluster.Registration;
import io.sluice.cluster.plan.Planner;
import io.sluice.coordinator.Membership;
import io.sluice.transport.AddressBook;
import io.sluice.transport.FailureTimers;
import io.sluice.transport.Transport;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this node is the controller. Failing over a controller takes seconds longer than failing over a writer, so a
 * node with primaries passes the election on when it can, and so does one that cannot reach the store. A controller that has lost the election works on until its successor
 * outranks it, so there is no gap.
 */
final class Office implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Office.class);
    private static final long TICK_MILLIS = FailureTimers.STANDARD.tick();
    /** If the election comes back sooner than this, nobody else wanted it. */
    private static final long GIVE_WAY_EVERY_NANOS = TimeUnit.SECONDS.toNanos(5);
    /** Long enough to hear from the coordinator that the election has moved on. */
    private static final long REST_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ClusterSettings settings;
    private final Transport transport;
    private final AddressBook addresses;
    private final CatalogService catalog;
    private final Agent agent;
    private final Membership membership;
    private final ControllerWatch watch;
    private final Readmission readmission;
    private final ScheduledExecutorService thread = new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform().name("cluster-controller").daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    private volatile boolean held;
    private volatile boolean campaigning;
    private volatile @Nullable Attendance attendance;

    // Only the thread uses these.
    private @Nullable Controller controller;
    private long gaveWayAtNanos = System.nanoTime() - GIVE_WAY_EVERY_NANOS;
    private long endedAtNanos = System.nanoTime() - REST_NANOS;

    Office(
            ClusterSettings settings,
            Registration self,
            Transport transport,
            AddressBook addresses,
            CatalogService catalog,
            Agent agent) {
        this.settings = settings;
        this.transport = transport;
        this.addresses = addresses;
        this.catalog = catalog;
        this.agent = agent;
        this.membership = new Membership(
                settings.coordinators(),
                settings.security(),
                catalog.current().clusterUuid(),
                self,
                this::followsAnother,
                this::tickSoon);
        this.watch = new ControllerWatch(transport, agent, membership::evictDeadLeaders);
        this.readmission = new Readmission(transport, agent);
    }

    void start() {
        transport.register(Actions.NUDGE, (from, _) -> {
            thread.execute(() -> {
                if (controller != null) controller.onNudge(from);
            });
            return CompletableFuture.completedFuture(Actions.EMPTY);
        });
        watch.start();
        readmission.start((node, epoch) -> thread.execute(() -> {
            if (controller != null) controller.readmit(node, epoch);
        }));
        catalog.onChange(_ -> tickSoon());
        thread.scheduleWithFixedDelay(this::tick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
        var _ = membership.expulsion().thenAccept(agent.host()::onExpelled);
        membership.start();
    }

    boolean isHeld() {
        return held;
    }

    @Nullable
    Attendance attendance() {
        return attendance;
    }

    boolean isCampaigning() {
        return campaigning;
    }

    /** See {@link Controller#order}. It fails with a 503 unless this node is the controller. */
    CompletableFuture<Void> order(Consumer<Planner> order) {
        return CompletableFuture.completedFuture(order)
                .thenComposeAsync(
                        _ -> {
                            if (controller == null)
                                throw AdminClient.noController("[" + settings.name() + "] has stepped down");
                            return controller.order(order);
                        },
                        thread);
    }

    @Override
    public void close() {
        thread.shutdownNow();
        held = false;
        attendance = null;
        membership.close();
    }

    private boolean followsAnother() {
        return !held
                && agent.unprobedMillis() < FailureTimers.STANDARD.witnessWindow() + FailureTimers.STANDARD.stall();
    }

    private void tickSoon() {
        thread.execute(this::tick);
    }

    private void tick() {
        try {
            if (controller != null && controller.outcome() != null) retire(controller);
            if (membership.leads()) lead();
            if (controller != null) controller.tick();
            else watch.tick();
            readmission.tick(TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
        } catch (RuntimeException e) {
            LOG.error("the controller failed", e);
            if (controller != null) controller.stop();
        }
        held = controller != null && controller.isPlanning();
        campaigning = controller != null && !held;
        attendance = controller == null ? null : controller.attendance();
    }

    private void retire(Controller ended) {
        if (ended.outcome() != Controller.Outcome.OUTRANKED && membership.leads()) membership.giveWay();
        controller = null;
        endedAtNanos = System.nanoTime();
    }

    private void lead() {
        long now = System.nanoTime();
        if (now - gaveWayAtNanos >= GIVE_WAY_EVERY_NANOS && anotherWouldDoBetter()) {
            gaveWayAtNanos = now;
            membership.giveWay();
        } else if (controller == null && now - endedAtNanos >= REST_NANOS && mayTakeOffice()) {
            controller = new Controller(
                    settings,
                    agent,
                    transport,
                    addresses,
                    catalog,
                    membership,
                    new ControllerClock(System::nanoTime),
                    thread);
        }
    }

    private boolean mayTakeOffice() {
        if (agent.layout().epoch() > 0) return true;
        Map<String, Registration> registered = membership.registered();
        return registered != null && agent.host().mayFound(registered);
    }

    /** One that has read the catalog is told of changes, and can work on for a while. */
    private boolean isUnfitWithoutStore() {
        return agent.storeFailingMillis() >= FailureTimers.STANDARD.silence()
                && (controller == null || !controller.knowsCatalog() || catalog.isTooOld());
    }

    private boolean anotherWouldDoBetter() {
        Layout layout = agent.layout();
        Map<String, Registration> registered = membership.registered();
        if (controller != null && registered == null) return false;
        Set<String> writers = new HashSet<>();
        layout.shards().values().forEach(assignment -> writers.add(assignment.primary()));
        boolean unfit = isUnfitWithoutStore();
        if (!agent.isLeaving() && !unfit && !writers.contains(settings.name())) return false;
        return layout.nodes().values().stream()
                .filter(node -> node.alive() && !node.name().equals(settings.name()))
                .filter(node -> registered == null || registered.containsKey(node.name()))
                .filter(node -> agent.isLeaving() || controller == null || controller.reachesStore(node.name()))
                .anyMatch(node -> agent.isLeaving() || unfit || !writers.contains(node.name()));
    }
}
