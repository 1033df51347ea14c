package io.sluice.cluster.control;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.IndexMetadata;
import io.sluice.cluster.Layout;
import io.sluice.cluster.LayoutDelta;
import io.sluice.cluster.Stamp;
import io.sluice.cluster.plan.Planner;
import io.sluice.common.ShardId;
import io.sluice.coordinator.Membership;
import io.sluice.coordinator.Registration;
import io.sluice.transport.AddressBook;
import io.sluice.transport.Transport;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term of office as controller: it finds the newest layout, then feeds the {@link Planner} and sends out what it decides.
 * It needs the coordinator only to learn of new nodes, and carries on without it until a successor appears. Everything here
 * runs on the one thread that it is given.
 */
final class Controller implements Prober.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(Controller.class);
    /** How long the first plan waits for nodes that do not answer. */
    private static final long GATHER_MILLIS = 700;

    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(2);
    private static final long CATALOG_RETRY_MILLIS = 1_000;
    /** A larger cluster has more news, and gathers more of it into each plan. */
    private static final int NODES_PER_MILLI_BETWEEN_PLANS = 10;

    enum Outcome {
        /** Another controller has a higher epoch. */
        OUTRANKED,
        /** It cannot reach most of the nodes, though the coordinator can. */
        CUT_OFF,
        STOPPED
    }

    private final ClusterSettings settings;
    private final Transport transport;
    private final CatalogService catalog;
    private final Membership membership;
    private final ScheduledExecutorService scheduler;
    private final ControllerClock clock = new ControllerClock(System::nanoTime);
    private final Prober prober;

    private Layout inherited;
    private boolean fetching;
    private long gatherUntilMillis = GATHER_MILLIS;
    private @Nullable Planner planner;
    private long epoch;
    private @Nullable Outcome outcome;
    private boolean planScheduled;
    private long plannedAtMillis;
    /** An older catalog than the last controller's would drop the shards of a new index, so it is read afresh first. */
    private boolean catalogIsFresh;

    private long catalogRetryAtMillis;
    private long catalogVersion = -1;
    private Map<String, Registration> lastRegistered = Map.of();
    /** The nodes that have reported since they were last gone, with the run of their process that did. */
    private final Map<String, Long> incarnations = new HashMap<>();

    Controller(
            ClusterSettings settings,
            Layout known,
            Transport transport,
            AddressBook addresses,
            CatalogService catalog,
            Membership membership,
            ScheduledExecutorService scheduler) {
        this.settings = settings;
        this.transport = transport;
        this.catalog = catalog;
        this.membership = membership;
        this.scheduler = scheduler;
        this.prober = new Prober(transport, addresses, clock, this::execute, this);
        this.inherited = known;
        prober.add(settings.name(), settings.transportAddress(), true);
        watchMembersOf(known);
    }

    /** Null while it is in office. */
    @Nullable
    Outcome outcome() {
        return outcome;
    }

    boolean isPlanning() {
        return planner != null && outcome == null;
    }

    void stop() {
        end(Outcome.STOPPED);
    }

    void tick() {
        if (outcome != null) return;
        watchRegistered();
        refreshCatalog();
        prober.probeThoseDue();
        if (planner == null) gather();
        else plan();
    }

    void onNudge(String node) {
        if (outcome == null) prober.probeNow(node);
    }

    /** Applies an operator's order, and sends out the result. */
    void order(Consumer<Planner> order) {
        order.accept(Objects.requireNonNull(planner));
        plan();
    }

    @Override
    public void onReport(Report report, @Nullable Report previous) {
        if (planner == null) {
            gather();
        } else if (report.layout().epoch() > epoch) {
            end(Outcome.OUTRANKED);
        } else if (feed(planner, report)) {
            plan();
        } else if (previous == null || report.isNewsAfter(previous) || prober.detector.hasSuspects()) {
            planSoon();
        }
    }

    @Override
    public void onRefusal() {
        if (planner == null) gather();
        else if (prober.detector.hasSuspects()) planSoon();
    }

    @Override
    public double requestShare(String node) {
        return planner == null ? 0 : planner.requestShare(node, clock.nowMillis());
    }

    private void execute(Runnable task) {
        scheduler.execute(() -> runInOffice(task));
    }

    private void runInOffice(Runnable task) {
        try {
            if (outcome == null) task.run();
        } catch (RuntimeException e) {
            LOG.error("the controller failed", e);
            end(Outcome.STOPPED);
        }
    }

    private void end(Outcome reason) {
        if (outcome != null) return;
        outcome = reason;
        LOG.info("no longer the controller: {}", reason);
    }

    private void watchMembersOf(Layout layout) {
        for (Layout.Member member : layout.nodes().values()) {
            if (!prober.knows(member.name())) prober.add(member.name(), member.transportAddress(), member.alive());
        }
    }

    @SuppressWarnings("ReferenceEquality") // Each change makes a new map, so this skips the work when there is none.
    private void watchRegistered() {
        Map<String, Registration> registered = membership.registered();
        if (registered == null || registered == lastRegistered) return;
        lastRegistered = registered;
        registered.values().forEach(node -> prober.add(node.name(), node.transportAddress(), true));
        forgetStrangers();
    }

    private void forgetStrangers() {
        if (planner == null) return;
        Layout layout = planner.layout();
        prober.retain(node ->
                layout.nodes().containsKey(node) || lastRegistered.containsKey(node) || node.equals(settings.name()));
    }

    private void refreshCatalog() {
        if (catalogIsFresh || clock.nowMillis() < catalogRetryAtMillis) return;
        catalogRetryAtMillis = clock.nowMillis() + CATALOG_RETRY_MILLIS;
        catalog.refresh()
                .thenRunAsync(
                        () -> {
                            catalogIsFresh = true;
                            tick();
                        },
                        this::execute);
    }

    private void gather() {
        boolean waiting = !prober.hasTriedAll() && clock.nowMillis() < gatherUntilMillis;
        if (fetching || waiting) return;
        if (lastRegistered.isEmpty()) {
            if (!membership.leads()) stop();
            gatherUntilMillis = clock.nowMillis() + GATHER_MILLIS;
            return;
        }
        Report newest = null;
        for (Report report : prober.reports()) {
            if (report.layout().isAfter(newest == null ? Stamp.of(inherited) : newest.layout())) newest = report;
        }
        if (newest == null) takeOffice();
        else fetchLayoutOf(newest.registration().name());
    }

    private void fetchLayoutOf(String node) {
        fetching = true;
        transport
                .call(node, Actions.FETCH_LAYOUT, Actions.EMPTY, FETCH_TIMEOUT)
                .whenCompleteAsync(
                        (bytes, failure) -> {
                            if (failure == null)
                                inherited = LayoutDelta.fromBytes(bytes).applyTo(inherited);
                            watchMembersOf(inherited);
                            takeOffice();
                        },
                        this::execute);
    }

    /** The wall clock only makes it likely that this epoch also outranks the nodes that did not answer. */
    private void takeOffice() {
        List<Report> reports = prober.reports();
        long highest =
                reports.stream().mapToLong(report -> report.layout().epoch()).reduce(inherited.epoch(), Math::max);
        epoch = Math.max(highest + 1, System.currentTimeMillis());
        LOG.info("taking office as controller in epoch {}, with {} nodes answering", epoch, reports.size());
        Planner fresh = new Planner(
                settings.name(), epoch, inherited, settings.storeRps(), settings.replaceAfter(), clock.nowMillis());
        reports.forEach(report -> feed(fresh, report));
        planner = fresh;
        plan();
    }

    /** Returns whether the node has joined, returned or restarted, which the layout must say before the node sees it. */
    private boolean feed(Planner target, Report report) {
        Registration node = report.registration();
        long now = clock.nowMillis();
        Long before = incarnations.put(node.name(), node.incarnation());
        boolean arrived = before == null || before != node.incarnation();
        if (arrived && before != null) target.onGone(node.name(), now);
        if (arrived && !report.leaving()) target.onAlive(node, now);
        if (report.leaving()) target.onLeaving(node.name());
        target.onStatus(node.name(), report.status(), now);
        target.onComplaints(node.name(), report.unreachable());
        return arrived && (before != null || !target.layout().isAlive(node.name()));
    }

    private void planSoon() {
        if (planScheduled) return;
        planScheduled = true;
        long waitMillis = plannedAtMillis + incarnations.size() / NODES_PER_MILLI_BETWEEN_PLANS - clock.nowMillis();
        scheduler.schedule(
                () -> runInOffice(() -> {
                    planScheduled = false;
                    plan();
                }),
                waitMillis,
                TimeUnit.MILLISECONDS);
    }

    private void plan() {
        Planner current = Objects.requireNonNull(planner);
        long now = clock.nowMillis();
        plannedAtMillis = now;
        Map<String, Registration> registered = membership.registered();
        if (registered == null && !prober.detector.hearsMajority(now)) return;
        if (registered != null && prober.detector.isCutOff(now)) {
            end(Outcome.CUT_OFF);
            return;
        }
        for (String node : prober.detector.convict(registered == null ? null : registered.keySet(), now)) {
            LOG.info("node [{}] is gone", node);
            incarnations.remove(node);
            current.onGone(node, now);
        }
        feedCatalog(current);
        Layout before = current.layout();
        LayoutDelta delta = current.plan(now);
        if (delta == null) return;
        prober.publish(delta, before, current.layout());
        if (delta.nodes().containsValue(Optional.empty())) forgetStrangers();
    }

    private void feedCatalog(Planner target) {
        Catalog current = catalog.current();
        if (!catalogIsFresh || current.version() == catalogVersion) return;
        catalogVersion = current.version();
        SortedMap<ShardId, Integer> replicas = new TreeMap<>();
        for (IndexMetadata index : current.indices().values())
            index.shardIds().forEach(id -> replicas.put(id, index.replicas()));
        target.onCatalog(replicas);
    }
}
