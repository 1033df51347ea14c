package io.sluice.membership;

import io.sluice.cluster.Layout;
import io.sluice.cluster.Registration;
import io.sluice.cluster.Stamp;
import io.sluice.cluster.plan.Planner;
import io.sluice.format.Roll;
import io.sluice.runtime.Signal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One term of office as controller. It admits processes to the roll, counts them out, and vouches for them while it may. */
final class Presidency implements Poller.Caller {
    private static final Logger LOG = LoggerFactory.getLogger(Presidency.class);
    private static final long GAP_MILLIS_PER_NODE = 2;

    /** A larger cluster has more news, and gathers more of it into each plan. */
    private static final int NODES_PER_MILLI_BETWEEN_PLANS = 20;

    private final MemberContext node;
    private final Subordinate subordinate;
    private final Candidacy.Victory victory;
    private final long epoch;
    private final Poller poller;
    private final RollKeeping roll;
    private final Mandate mandate;
    private final Heirs heirs;
    private final Signal news;
    private @Nullable Steering steering;
    private boolean strays = true;
    private boolean failed;

    Presidency(MemberContext node, Subordinate subordinate, Candidacy.Victory victory) {
        this.node = node;
        this.subordinate = subordinate;
        this.victory = victory;
        this.epoch = victory.roll().epoch();
        this.poller = victory.poller();
        this.news = new Signal(node.fibers());
        this.roll = new RollKeeping(node, victory, this::isInOffice, this::probeThoseWaiting);
        this.mandate = new Mandate(node, victory, roll);
        this.heirs = new Heirs(node, poller);
    }

    /** Returns once the term is over. */
    void run() {
        LOG.info("taking office as controller in epoch {}", epoch);
        poller.callFor(this);
        roll.start();
        poller.contacts().stream().filter(contact -> contact.answering).forEach(poller::probeNow);
        node.fibers()
                .start(() -> safely(() -> {
                    Steering begun = Steering.begin(node, victory, roll, subordinate.layout(), this::isInOffice);
                    steering = begun;
                    if (begun != null) poller.contacts().forEach(contact -> feed(begun, contact));
                    news.raise();
                }));
        while (isInOffice()) {
            safely(this::tick);
            long gap = Math.min(Timing.TICK, poller.contacts().size() / NODES_PER_MILLI_BETWEEN_PLANS);
            if (gap > 0) node.fibers().sleep(gap);
            news.await(Timing.TICK - gap);
        }
        poller.callFor(null);
        roll.flush();
        LOG.info("no longer the controller of epoch {}", epoch);
    }

    boolean isInOffice() {
        return !failed && !roll.isDeposed() && subordinate.highestEpoch() == epoch;
    }

    RollKeeping roll() {
        return roll;
    }

    /** Null until it has published a layout. */
    @Nullable
    Planner planner() {
        return steering == null || steering.planner().layout().epoch() != epoch ? null : steering.planner();
    }

    void publish() {
        if (steering != null && isInOffice()) {
            steering.publish(this::drop);
            // Its own node confirms changes of the catalog, and so must know of every node that it vouches for.
            subordinate.accept(steering.history().since(Stamp.of(subordinate.layout())));
        }
        roll.flush();
    }

    void onNudge(String name) {
        Contact contact = poller.contact(name);
        if (contact == null) return;
        contact.nudgedAt = poller.now();
        poller.probeNow(contact);
    }

    /** A name that is in use stays with its process. */
    Reception onJoin(Registration process) {
        long heard = poller.contacts().stream().filter(Contact::answersNow).count();
        boolean hearsEnough = 2 * heard >= roll.stored().processes().size();
        Contact known = poller.contact(process.name());
        if (known != null && !known.gone && !known.address.equals(process.transportAddress()))
            return new Reception(hearsEnough, known.answersNow());
        poller.probeNow(poller.add(process.name(), process.transportAddress(), false));
        return new Reception(hearsEnough, false);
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
        for (Contact contact : Verdicts.convict(poller.contacts(), poller.now())) {
            LOG.info("node [{}] is gone", contact.name);
            roll.entries.setAlive(contact.name, false);
            if (steering != null) steering.onGone(contact.name);
        }
        boolean vouched = mandate.mayVouch();
        mandate.review();
        if (mandate.isAlone()) {
            roll.entries.endContests(node.now());
            roll.onAlone();
        }
        if (subordinate.wasCanvassedLately()) heirs.onCalled();
        heirs.review(subordinate.isLeaving(), !roll.stored().office().rivalled(), roll.failingMillis());
        publish();
        if (steering != null) forgetUnlisted(steering.planner().layout());
        if (!vouched && mandate.mayVouch()) poller.probeAFew();
    }

    /** The planner gives up the nodes that it knows. These are from before a restart of the whole cluster, or never came in. */
    private void forgetUnlisted(Layout layout) {
        long now = poller.now();
        long patience = Math.max(Timing.SILENCE, node.settings().replaceAfter().toMillis());
        poller.contacts().stream()
                .filter(contact ->
                        contact.gone && contact.waitingSince != Contact.NEVER && now - contact.waitingSince > patience)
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
    public void onResponse(Contact contact, Response response, @Nullable Response previous) {
        safely(() -> take(contact, response, previous));
    }

    private void take(Contact contact, Response response, @Nullable Response previous) {
        subordinate.learnOfEpoch(response.highestEpoch());
        if (!isInOffice()) return;
        // The answer to a canvass, or to a first probe, calls for another at once.
        contact.wanted |= response.follows() != epoch || previous == null || previous.follows() != epoch;
        if (response.follows() != epoch) return;
        Registration process = response.process();
        if (!roll.entries.has(process)) {
            if (steering != null) steering.onGone(process.name());
            // One that has not read that it is out may still take its name to be uncontested.
            if (!response.outside() || response.highestLevel() < roll.level()) return;
            strays = true;
        }
        roll.entries.admit(process, response.highestLevel());
        roll.letInheritIfOverdue(response);
        if ((steering != null && feed(steering, contact)) || response.isNewsAfter(previous)) news.raise();
    }

    private boolean feed(Steering target, Contact contact) {
        Response response = contact.obeying(epoch);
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
    public Summons summon(Contact contact) {
        Response known = contact.obeying(epoch);
        long number = contact.response == null ? 0 : contact.response.number();
        boolean member = known != null && isInOffice() && roll.entries.hasStored(known.process());
        Planner planner = planner();
        if (steering == null || planner == null || known == null || !member)
            return new Summons(epoch, contact.rank, number, null, false, 0, List.of());
        Roll.Entry entry = Objects.requireNonNull(roll.entries.get(contact.name));
        boolean listed = planner.layout().nodes().containsKey(contact.name);
        return new Summons(
                epoch,
                contact.rank,
                number,
                listed && mandate.mayVouch()
                        ? new Summons.Vouch(
                                entry.contested(),
                                strays,
                                planner.layout().version(),
                                roll.stored().office().level())
                        : null,
                heirs.isInvited(contact),
                planner.requestShare(contact.name, poller.now()),
                steering.history().since(known.layout()));
    }

    @Override
    public long gapMillis(Contact contact) {
        Response last = contact.obeying(epoch);
        boolean quiet = last != null
                && !contact.holdsPrimaries()
                && contact.rank >= Candidacy.DEPUTIES
                && !(steering != null && steering.history().isAheadOf(last.layout()));
        return quiet || contact.gone
                ? Math.clamp(
                        poller.contacts().size() * GAP_MILLIS_PER_NODE, Timing.PROBE_EVERY, Timing.LONGEST_PROBE_GAP)
                : Timing.PROBE_EVERY;
    }
}
