package io.sluice.membership;

import io.sluice.cluster.Layout;
import io.sluice.cluster.LayoutVersion;
import io.sluice.cluster.Registration;
import io.sluice.format.Roll;
import io.sluice.runtime.Signal;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One term of office as controller. It admits processes to the roll, counts them out, and vouches for them while it may. */
final class LeaderState implements Poller.Caller {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderState.class);
    private static final long GAP_MILLIS_PER_NODE = 2;

    /** A larger cluster has more news, and gathers more of it into each plan. */
    private static final int NODES_PER_MILLI_BETWEEN_PLANS = 20;

    private final MemberContext node;
    private final FollowerState followerState;
    private final Candidacy.Victory victory;
    private final long epoch;
    private final Poller poller;
    private final RollUpdater roll;
    private final ControllerLease controllerLease;
    private final Successors successors;
    private final Signal news;
    /** Those that answered while a plan was being made. */
    private final Set<PeerContact> unfed = new LinkedHashSet<>();

    private @Nullable PlannerDriver plannerDriver;
    private boolean strays = true;
    private boolean failed;

    LeaderState(MemberContext node, FollowerState followerState, Candidacy.Victory victory) {
        this.node = node;
        this.followerState = followerState;
        this.victory = victory;
        this.epoch = victory.roll().epoch();
        this.poller = victory.poller();
        this.news = new Signal(node.fibers());
        this.roll = new RollUpdater(node, victory, this::isInOffice, this::probeThoseWaiting);
        this.controllerLease = new ControllerLease(node, victory, roll);
        this.successors = new Successors(node, poller);
    }

    /** Returns once the term is over. */
    void run() {
        LOG.info("taking office as controller in epoch {}", epoch);
        poller.callFor(this);
        roll.start();
        poller.contacts().stream().filter(contact -> contact.answering).forEach(poller::probeNow);
        node.fibers()
                .start(() -> safely(() -> {
                    PlannerDriver begun =
                            PlannerDriver.begin(node, victory, roll, followerState.layout(), this::isInOffice);
                    plannerDriver = begun;
                    if (begun != null) poller.contacts().forEach(contact -> feed(begun, contact));
                    news.raise();
                }));
        while (isInOffice()) {
            safely(this::tick);
            long gap = Math.min(MembershipTimes.TICK, poller.contacts().size() / NODES_PER_MILLI_BETWEEN_PLANS);
            if (gap > 0) node.fibers().sleep(gap);
            news.await(MembershipTimes.TICK - gap);
        }
        poller.callFor(null);
        roll.flush();
        LOG.info("no longer the controller of epoch {}", epoch);
    }

    boolean isInOffice() {
        return !failed && !roll.isDeposed() && followerState.highestEpoch() == epoch;
    }

    RollUpdater roll() {
        return roll;
    }

    /** Null until it has published a layout. */
    @Nullable
    PlannerDriver plannerDriver() {
        return plannerDriver == null || plannerDriver.layout().epoch() != epoch ? null : plannerDriver;
    }

    void publish() {
        PlannerDriver driver = plannerDriver;
        if (driver != null && !driver.isPlanning() && isInOffice()) {
            driver.publish(this::drop);
            if (!unfed.isEmpty()) news.raise();
            unfed.forEach(contact -> feed(driver, contact));
            unfed.clear();
            // Its own node confirms changes of the catalog, and so must know of every node that it vouches for.
            if (isInOffice()) followerState.accept(ordersSince(driver, LayoutVersion.of(followerState.layout())));
        }
        roll.flush();
    }

    /**
     * None while it may have a successor, or it would take shards to nodes which that cannot reach. It goes on once the roll has its
     * verdicts, or takes no write, and so no bid either.
     */
    private List<byte[]> ordersSince(PlannerDriver driver, LayoutVersion known) {
        List<byte[]> deltas = driver.history().since(known);
        boolean withheld =
                !deltas.isEmpty() && controllerLease.isOutnumbered() && roll.failingMillis() < MembershipTimes.SILENCE;
        return withheld ? List.of() : deltas;
    }

    void onNudge(String name) {
        PeerContact contact = poller.contact(name);
        if (contact == null) return;
        contact.nudgedAt = poller.now();
        poller.probeNow(contact);
    }

    /** A name that is in use stays with its process. */
    JoinReply onJoin(Registration process) {
        long heard = poller.contacts().stream().filter(PeerContact::answersNow).count();
        boolean hearsEnough = 2 * heard >= roll.stored().processes().size();
        PeerContact known = poller.contact(process.name());
        if (known != null && !known.gone && !known.address.equals(process.transportAddress()))
            return new JoinReply(hearsEnough, known.answersNow());
        poller.probeNow(poller.add(process.name(), process.transportAddress(), false));
        return new JoinReply(hearsEnough, false);
    }

    /** A bug in the planner ends the term and not the process, or it would end every successor's too. */
    private void safely(Runnable work) {
        try {
            work.run();
        } catch (RuntimeException e) {
            LOG.error("the controller failed", e);
            failed = true;
        }
    }

    private void tick() {
        poller.probeThoseDue();
        List<PeerContact> convicted = FailureDetector.convict(poller.contacts(), poller.now());
        if (!convicted.isEmpty()
                && 2
                                * poller.contacts().stream()
                                        .filter(contact -> contact.gone)
                                        .count()
                        >= poller.contacts().size()) roll.watchForSuccessor();
        for (PeerContact contact : convicted) {
            LOG.info("node [{}] is gone", contact.name);
            roll.entries.setAlive(contact.name, false);
            if (plannerDriver != null) plannerDriver.onGone(contact.name);
        }
        boolean vouched = controllerLease.mayVouch();
        controllerLease.review();
        if (controllerLease.isAlone()) {
            roll.entries.endScoreStates(node.now());
            roll.onAlone();
        }
        if (followerState.wasCanvassedLately()) successors.onCalled();
        successors.review(followerState.isLeaving(), !roll.stored().office().rivalled(), roll.failingMillis());
        if (plannerDriver != null && plannerDriver.plansOnWorker())
            node.fibers().start(() -> safely(this::publish));
        else publish();
        if (plannerDriver != null && !plannerDriver.isPlanning()) forgetUnlisted(plannerDriver.layout());
        if (!vouched && controllerLease.mayVouch()) poller.probeAFew();
    }

    /** The planner gives up the nodes that it knows. These are from before a restart of the whole cluster, or never came in. */
    private void forgetUnlisted(Layout layout) {
        long now = poller.now();
        long patience =
                Math.max(MembershipTimes.SILENCE, node.settings().replaceAfter().toMillis());
        poller.contacts().stream()
                .filter(contact -> contact.gone
                        && contact.waitingSince != PeerContact.NEVER
                        && now - contact.waitingSince > patience)
                .map(contact -> contact.name)
                .filter(name -> !layout.nodes().containsKey(name))
                .toList()
                .forEach(this::drop);
        strays = roll.entries.all().stream()
                .anyMatch(entry -> entry.contested() || !layout.nodes().containsKey(entry.name()));
    }

    private void drop(String name) {
        strays = true;
        // A node that has left in good order may still answer, and so may this one.
        if (name.equals(node.name())) return;
        roll.entries.drop(name);
        poller.forget(name);
    }

    @Override
    public void onResponse(PeerContact contact, HeartbeatResponse response, @Nullable HeartbeatResponse previous) {
        safely(() -> take(contact, response, previous));
    }

    private void take(PeerContact contact, HeartbeatResponse response, @Nullable HeartbeatResponse previous) {
        followerState.learnOfEpoch(response.highestEpoch());
        if (!isInOffice()) return;
        // The answer to a canvass, or to a first probe, calls for another at once.
        contact.wanted |= response.follows() != epoch || previous == null || previous.follows() != epoch;
        if (response.follows() != epoch) return;
        Registration process = response.process();
        if (!roll.entries.has(process)) {
            if (plannerDriver != null) plannerDriver.onGone(process.name());
            // One that has not read that it is out may still take its name to be uncontested.
            if (!response.outside() || response.highestLevel() < roll.level()) return;
            strays = true;
        }
        roll.entries.admit(process, response.highestLevel());
        roll.letInheritIfOverdue(response);
        if ((plannerDriver != null && feed(plannerDriver, contact)) || response.isNewsAfter(previous)) news.raise();
    }

    private boolean feed(PlannerDriver target, PeerContact contact) {
        if (target.isPlanning()) {
            unfed.add(contact);
            return false;
        }
        HeartbeatResponse response = contact.obeying(epoch);
        return response != null && !contact.gone && roll.entries.hasStored(response.process()) && target.feed(response);
    }

    private void probeThoseWaiting() {
        poller.contacts().stream()
                .filter(contact -> contact.answering && contact.response != null && contact.response.outside())
                .forEach(poller::probeNow);
    }

    @Override
    public void onRefusal() {
        news.raise();
    }

    @Override
    public Heartbeat summon(PeerContact contact) {
        HeartbeatResponse known = contact.obeying(epoch);
        long number = contact.response == null ? 0 : contact.response.number();
        boolean member = known != null && isInOffice() && roll.entries.hasStored(known.process());
        PlannerDriver driver = plannerDriver();
        if (driver == null || known == null || !member)
            return new Heartbeat(epoch, contact.rank, number, null, false, 0, List.of());
        Roll.Entry entry = Objects.requireNonNull(roll.entries.get(contact.name));
        boolean listed = driver.layout().nodes().containsKey(contact.name);
        return new Heartbeat(
                epoch,
                contact.rank,
                number,
                listed && controllerLease.mayVouch()
                        ? new Heartbeat.Vouch(
                                entry.contested(),
                                strays,
                                driver.layout().version(),
                                roll.stored().office().level())
                        : null,
                successors.isInvited(contact),
                driver.requestShare(contact.name),
                ordersSince(driver, known.layout()));
    }

    @Override
    public long gapMillis(PeerContact contact) {
        HeartbeatResponse last = contact.obeying(epoch);
        boolean quiet = last != null
                && !contact.holdsPrimaries()
                && contact.rank >= Candidacy.DEPUTIES
                && !(plannerDriver != null && plannerDriver.history().isAheadOf(last.layout()));
        return quiet || contact.gone
                ? Math.clamp(
                        poller.contacts().size() * GAP_MILLIS_PER_NODE,
                        MembershipTimes.PROBE_EVERY,
                        MembershipTimes.LONGEST_PROBE_GAP)
                : MembershipTimes.PROBE_EVERY;
    }
}
