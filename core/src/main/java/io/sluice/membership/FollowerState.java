package io.sluice.membership;

import io.sluice.cluster.BlurredStatus;
import io.sluice.cluster.Layout;
import io.sluice.cluster.LayoutDelta;
import io.sluice.cluster.LayoutVersion;
import io.sluice.cluster.NodeStatus;
import io.sluice.cluster.StatusDelta;
import io.sluice.runtime.Moment;
import io.sluice.schema.Records;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The side of every node that answers probes, and takes layouts from the latest controller. */
final class FollowerState {
    private static final Logger LOG = LoggerFactory.getLogger(FollowerState.class);
    private static final long LONG_AGO = Long.MIN_VALUE / 2;

    private final MemberContext node;
    private final Leases leases;
    private final BlurredStatus statusBlur = new BlurredStatus();
    private final ControllerCalls controllerCalls;
    private final List<Consumer<Layout>> listeners = new CopyOnWriteArrayList<>();
    private final AtomicBoolean nudged = new AtomicBoolean();
    private volatile Layout layout = Layout.NONE;
    private volatile long ledAt = LONG_AGO;
    private volatile boolean leaving;
    private long probeLateAt = LONG_AGO;
    private long highestEpoch;
    private long epochLearnedAt;
    private long responses;
    private @Nullable HeartbeatResponse lastResponse;
    private Moment answeredAt;
    private int rank = -1;
    private boolean invited;
    private boolean hasReadRoll;
    private int rivalRank;
    private String rival = "";
    private long canvassedAt = PeerContact.NEVER;
    private long rivalHeardAt = LONG_AGO;

    FollowerState(MemberContext node, Leases leases) {
        this.node = node;
        this.leases = leases;
        this.controllerCalls = new ControllerCalls(node);
        this.responses = node.self().incarnation();
        this.answeredAt = Moment.now(node.fibers());
    }

    void start() {
        node.serve(MemberContext.PROBE, (from, request) -> answer(from, Records.fromBytes(request, Heartbeat.class)));
        node.serve(
                MemberContext.FETCH_LAYOUT, (_, _) -> LayoutDelta.whole(layout).toBytes());
        node.transport().register(MemberContext.HOLD, (_, _) -> new CompletableFuture<>());
    }

    /** Any thread may ask. */
    Layout layout() {
        return layout;
    }

    /** Any thread may call it. */
    void onChange(Consumer<Layout> listener) {
        listeners.add(listener);
    }

    /** When a controller last showed that it hears this node. Any thread may ask. */
    long ledAt() {
        return ledAt;
    }

    /** Any thread may ask. */
    boolean isLed() {
        return node.now() - ledAt < MembershipTimes.MISSED;
    }

    boolean wasProbedLate() {
        return node.now() - probeLateAt < FailureDetector.PAIR_MEMORY;
    }

    boolean isInvited() {
        return invited && isLed();
    }

    /** As the last controller gave it, or -1. */
    int rank() {
        return rank;
    }

    /** Whether a candidate that comes before this node, with that rank, is canvassing. */
    boolean hearsBetterCandidate(int ownRank) {
        return isRivalAtWork() && !rival.equals(node.name()) && comesFirst(rivalRank, rival, ownRank, node.name());
    }

    /** The least level of a roll that this node begins. If the last was lost, a new one must not raise the level. */
    int foundingLevel() {
        return leases.level();
    }

    long highestEpoch() {
        return highestEpoch;
    }

    /** A read of the roll that began before then may be out of date. */
    long epochLearnedAt() {
        return epochLearnedAt;
    }

    void onRollRead(long epoch) {
        learnOfEpoch(epoch);
        hasReadRoll = true;
    }

    /** From now on it obeys no earlier controller. */
    void learnOfEpoch(long epoch) {
        if (epoch <= highestEpoch) return;
        highestEpoch = epoch;
        epochLearnedAt = node.now();
        invited = false;
        leases.onNewController();
    }

    boolean isLeaving() {
        return leaving;
    }

    /** Any thread may call it. */
    void beginLeaving() {
        leaving = true;
        nudgeController();
    }

    /** One nudge covers every change until the next response. If it is lost, a probe is due soon anyway. Any thread may call it. */
    void nudgeController() {
        if (!nudged.getAndSet(true) && layout.epoch() > 0) {
            var _ = node.call(layout.controller(), MemberContext.NUDGE, MemberContext.EMPTY);
        }
    }

    private byte[] answer(String from, Heartbeat heartbeat) {
        if (heartbeat.epoch() == 0) noteCandidate(from, heartbeat);
        if (heartbeat.epoch() == 0 || heartbeat.epoch() < highestEpoch)
            return respond(from, 0, StatusDelta.NOTHING).toBytes(null);
        learnOfEpoch(heartbeat.epoch());
        accept(heartbeat.deltas());
        restoreAddresses();
        if (heartbeat.requestShare() > 0) node.memberHost().onShare(heartbeat.requestShare());
        rank = heartbeat.rank();
        invited = heartbeat.invites();
        HeartbeatResponse base =
                lastResponse != null && lastResponse.number() == heartbeat.knownResponse() ? lastResponse : null;
        if (base != null) {
            long gap = node.now() - ledAt;
            if (gap > MembershipTimes.MISSED && gap < FailureDetector.PAIR_PATIENCE) probeLateAt = node.now();
            ledAt = node.now();
            if (heartbeat.vouch() != null) leases.onVouch(heartbeat.vouch(), answeredAt, layout);
            if (layout.epoch() == heartbeat.epoch()) controllerCalls.onProbe(from, rank);
        }
        nudged.set(false);
        answeredAt = Moment.now(node.fibers());
        lastResponse =
                respond(from, heartbeat.epoch(), statusBlur.of(node.memberHost().status()));
        return lastResponse.toBytes(base);
    }

    /** One that hears no answers must not keep others from standing. */
    private void noteCandidate(String from, Heartbeat heartbeat) {
        canvassedAt = node.now();
        if (heartbeat.knownResponse() == 0) return;
        if (isRivalAtWork() && !rival.equals(from) && comesFirst(rivalRank, rival, heartbeat.rank(), from)) return;
        rival = from;
        rivalRank = heartbeat.rank();
        rivalHeardAt = node.now();
    }

    boolean wasCanvassedLately() {
        return node.now() - canvassedAt < 2 * MembershipTimes.SILENCE;
    }

    private boolean isRivalAtWork() {
        return node.now() - rivalHeardAt < MembershipTimes.MISSED;
    }

    private static boolean comesFirst(int rank, String name, int otherRank, String other) {
        return rank != otherRank ? rank < otherRank : name.compareTo(other) < 0;
    }

    private HeartbeatResponse respond(String to, long follows, NodeStatus status) {
        return new HeartbeatResponse(
                ++responses,
                node.self(),
                node.settings().highestLevel(),
                LayoutVersion.of(layout),
                follows,
                highestEpoch,
                isLed(),
                isRivalAtWork() && rival.equals(to),
                leases.isOutside(),
                leaving,
                controllerCalls.complaints(),
                status,
                hasReadRoll);
    }

    private void restoreAddresses() {
        for (String name : node.redirected()) {
            Layout.Member member = layout.nodes().get(name);
            if (member != null) node.addresses().put(name, member.transportAddress());
        }
        node.redirected().clear();
    }

    void accept(List<byte[]> deltas) {
        Layout next = layout;
        boolean membersChange = false;
        for (byte[] encoded : deltas) {
            LayoutDelta delta = LayoutDelta.fromBytes(encoded);
            next = delta.applyTo(next);
            if (!LayoutVersion.of(next).equals(delta.to())) continue;
            membersChange |= !delta.nodes().isEmpty();
            // A whole layout does not say what came before it.
            if (delta.from().equals(LayoutVersion.NONE) || !next.isAlive(node.name())) leases.onCountedOut();
            delta.nodes()
                    .forEach((name, change) ->
                            change.ifPresent(member -> node.addresses().put(name, member.transportAddress())));
        }
        if (!LayoutVersion.of(next).isAfter(LayoutVersion.of(layout))) return;
        if (next.epoch() != layout.epoch())
            LOG.info("the controller is [{}], in epoch {}", next.controller(), next.epoch());
        if (membersChange && !next.nodes().keySet().containsAll(layout.nodes().keySet())) leases.onNodeUnlisted();
        if (membersChange) leases.onMembers(next);
        layout = next;
        for (Consumer<Layout> listener : listeners) {
            try {
                listener.accept(next);
            } catch (RuntimeException e) {
                LOG.error("a listener failed on a new layout", e);
            }
        }
    }
}
