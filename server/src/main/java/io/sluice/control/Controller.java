package io.sluice.control;

import io.sluice.catalog.CatalogService;
import io.sluice.cluster.Election;
import io.sluice.cluster.Layout;
import io.sluice.cluster.LayoutDelta;
import io.sluice.cluster.Registration;
import io.sluice.cluster.Stamp;
import io.sluice.cluster.plan.Planner;
import io.sluice.error.SluiceException;
import io.sluice.transport.AddressBook;
import io.sluice.transport.FailureTimers;
import io.sluice.transport.Transport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term of office as controller: after its {@link Campaign}, it feeds the {@link Planner} and sends out what it decides.
 * It needs the coordinator only to learn of new nodes, and carries on without it until a successor appears. Everything here
 * runs on the one thread that it is given.
 */
final class Controller implements Prober.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(Controller.class);
    /** A larger cluster has more news, and gathers more of it into each plan. */
    private static final int NODES_PER_MILLI_BETWEEN_PLANS = 10;

    enum Outcome {
        /** Another controller has a higher epoch. */
        OUTRANKED,
        /** It cannot reach most of the nodes, though the coordinator or another controller can. */
        CUT_OFF,
        STOPPED
    }

    private final ClusterSettings settings;
    private final Agent agent;
    private final CatalogFeed catalog;
    private final Election election;
    private final ScheduledExecutorService scheduler;
    private final ControllerClock clock;
    private final Prober prober;
    private final Campaign campaign;
    private final PendingOrders pendingOrders;

    private @Nullable Planner planner;
    private @Nullable Outcome outcome;
    private boolean planScheduled;
    private boolean mayActLately;
    private boolean unrivalledLately;
    private long plannedAtMillis;
    private Map<String, Registration> lastRegistered = Map.of();
    /** The nodes that have reported since they were last gone, with the run of their process that did. */
    private final Map<String, Long> incarnations = new HashMap<>();

    Controller(
            ClusterSettings settings,
            Agent agent,
            Transport transport,
            AddressBook addresses,
            CatalogService catalog,
            Election election,
            ControllerClock clock,
            ScheduledExecutorService scheduler) {
        this.settings = settings;
        this.agent = agent;
        this.pendingOrders = new PendingOrders(agent.host()::hasStored);
        this.catalog = new CatalogFeed(catalog, this::execute, this::tick);
        this.election = election;
        this.clock = clock;
        this.scheduler = scheduler;
        this.prober = new Prober(transport, addresses, clock, this::execute, this);
        this.campaign = new Campaign(agent, transport, prober, clock, this::execute, this::takeOffice);
        if (agent.layout().epoch() == 0)
            agent.host().survivors().forEach((node, address) -> prober.add(node, address, true));
        prober.add(settings.name(), settings.transportAddress(), true);
        prober.probeNow(settings.name());
        watchMembersOf(agent.layout());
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
        catalog.refresh(clock.nowMillis());
        prober.probeThoseDue();
        pendingOrders.acknowledge();
        if (planner == null) gather();
        else plan();
    }

    void onNudge(String node) {
        if (outcome == null) prober.probeNow(node);
    }

    /** See {@link Readmission}. A name that is in use stays with its process, and the coordinator has the last word on it. */
    void readmit(Registration node, long meantEpoch) {
        if (isInOffice() && meantEpoch == epoch() && election.registered() == null)
            prober.addIfItAnswers(node.name(), node.transportAddress());
    }

    /**
     * Applies an operator's order, and completes once no later controller can miss it. It fails with a 503 if this term ends
     * first, and the successor may then have the order or not.
     */
    CompletableFuture<Void> order(Consumer<Planner> order) {
        // A successor would undo the order, and so send a primary that had begun to move back again.
        boolean hasSuccessor = agent.highestEpoch() > epoch();
        if (planner == null || outcome != null || hasSuccessor || !mayAct(election.registered()))
            return CompletableFuture.failedFuture(notInOffice());
        order.accept(planner);
        publish(planner, clock.nowMillis());
        prober.probeAllNow();
        return pendingOrders.add(planner.layout());
    }

    @Override
    public void onReport(Report report, @Nullable Report previous) {
        pendingOrders.onReport(report);
        if (isOutrankedIn(report)) {
            end(Outcome.OUTRANKED);
        } else if (planner == null) {
            gather();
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
    public long epoch() {
        return campaign.epoch();
    }

    @Override
    public boolean isInOffice() {
        return isPlanning() && mayActLately;
    }

    @Override
    public boolean isUnrivalled() {
        return unrivalledLately;
    }

    @Override
    public boolean holdsRoll() {
        return agent.host().holdsRoll(epoch());
    }

    /** Null unless it is in office. */
    @Nullable
    Attendance attendance() {
        return planner != null && isInOffice()
                ? new Attendance(planner.layout(), Map.copyOf(incarnations), unrivalledLately, election.leads())
                : null;
    }

    /** Whether it has read the catalog in this term, without which it places no shard. */
    boolean knowsCatalog() {
        return catalog.isFresh();
    }

    /** As far as it has heard. */
    boolean reachesStore(String node) {
        Report last = prober.lastReport(node);
        return last == null || last.status().storeFailingMillis() < FailureTimers.STANDARD.silence() / 2;
    }

    @Override
    public double requestShare(String node) {
        return planner == null ? 0 : planner.requestShare(node, clock.nowMillis());
    }

    /**
     * Of two campaigns, the one that has lost the election yields. A controller in office works on through a rival's campaign,
     * unless the election has come back to it: that campaign may then never end, and would hold up every order.
     */
    private boolean isOutrankedIn(Report report) {
        // Without the coordinator and the store, only its nodes can tell it.
        if (planner != null && report.superseded() && report.layout().epoch() == epoch() && !election.leads())
            return true;
        if (report.highestEpoch() <= epoch()) return false;
        return planner == null
                ? !election.leads()
                : election.leads() || report.layout().epoch() > epoch();
    }

    private SluiceException notInOffice() {
        return AdminClient.noController("[" + settings.name() + "] is not in office");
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
        pendingOrders.failAll(notInOffice());
        LOG.info("no longer the controller: {}", reason);
    }

    private void watchMembersOf(Layout layout) {
        for (Layout.Member member : layout.nodes().values()) {
            if (!prober.knows(member.name())) prober.add(member.name(), member.transportAddress(), member.alive());
            else if (member.alive()) prober.detector.presumeAlive(member.name());
        }
    }

    @SuppressWarnings("ReferenceEquality") // Each change makes a new map, so this skips the work when there is none.
    private void watchRegistered() {
        Map<String, Registration> registered = election.registered();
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

    private void gather() {
        if (!lastRegistered.isEmpty() && !facesIncumbent()) campaign.advance();
        else if (election.leads()) campaign.prolong();
        else stop();
    }

    private boolean facesIncumbent() {
        return agent.host().isOutsider(this::heard) || agent.host().knowsOfIncumbent(epoch(), this::heard);
    }

    private Map<String, Long> heard() {
        return prober.reports().stream()
                .map(Report::registration)
                .collect(Collectors.toMap(Registration::name, Registration::incarnation, (first, _) -> first));
    }

    private void takeOffice(Layout inherited) {
        watchMembersOf(inherited);
        List<Report> reports = prober.reports();
        LOG.info("taking office as controller in epoch {}, with {} nodes answering", epoch(), reports.size());
        Layout previous = inherited.epoch() == 0 ? agent.host().foundation() : inherited;
        Planner fresh = new Planner(
                settings.name(), epoch(), previous, settings.storeRps(), settings.replaceAfter(), clock.nowMillis());
        reports.forEach(report -> feed(fresh, report));
        planner = fresh;
        plan();
        forgetStrangers();
    }

    private static boolean isAnotherProcess(Report report, Layout.@Nullable Member listed) {
        return listed != null
                && (report.layout().equals(Stamp.NONE)
                        || !report.registration().transportAddress().equals(listed.transportAddress()));
    }

    /** Returns whether the node has joined, returned or restarted, which the layout must say before the node sees it. */
    private boolean feed(Planner target, Report report) {
        Registration node = report.registration();
        long now = clock.nowMillis();
        Long before = incarnations.put(node.name(), node.incarnation());
        boolean arrived = before == null || before != node.incarnation();
        // The process that had the name may have answered only an earlier controller.
        if (arrived && isAnotherProcess(report, target.layout().nodes().get(node.name())))
            prober.noteDisplacement(node.name());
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
        Map<String, Registration> registered = election.registered();
        mayActLately = mayAct(registered);
        unrivalledLately = registered != null
                && prober.detector.hasHeardHalf(now)
                && agent.host().knowsEveryMember();
        if (!mayActLately) return;
        if (registered == null
                ? agent.host().isOutsider(this::heard)
                : prober.detector.isCutOff(now) || facesIncumbent()) {
            end(Outcome.CUT_OFF);
            return;
        }
        for (String node :
                prober.detector.convict(registered == null ? null : registered.keySet(), election.isRefilling(), now)) {
            LOG.info("node [{}] is gone", node);
            incarnations.remove(node);
            current.onGone(node, now);
        }
        publish(current, now);
    }

    private boolean mayAct(@Nullable Map<String, Registration> registered) {
        return registered != null || prober.detector.hearsMajority(clock.nowMillis());
    }

    private void publish(Planner current, long now) {
        catalog.feed(current);
        Layout before = current.layout();
        LayoutDelta delta = current.plan(now);
        if (delta == null) return;
        prober.publish(delta, before, current.layout());
        pendingOrders.onLayout(current.layout());
        if (delta.nodes().containsValue(Optional.empty())) forgetStrangers();
    }
}
