package io.sluice.membership;

import io.sluice.binary.Encoder;
import io.sluice.blob.BlobException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Requests;
import io.sluice.format.Keys;
import io.sluice.format.Roll;
import io.sluice.runtime.Moment;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides when this node bids for the office. Any bid is safe. These rules keep a controller that works from being replaced, and the
 * two sides of a partition from taking the office in turns.
 *
 * <ul>
 *   <li>A node bids at once if the controller invites it and it can call half the live members.
 *   <li>It also does if more members miss the controller than may still follow it. Those that it has counted out do not follow it.
 *   <li>With less support it bids if the roll still counts it as alive, when any controller would have counted it out.
 *   <li>Otherwise it marks the roll, and bids if no controller removes the mark.
 * </ul>
 */
final class Candidacy implements Poller.Caller {
    /** So many successors are probed as often as writers, and stand first. */
    static final int DEPUTIES = 3;

    /** What a controller needs to store a verdict. */
    private static final long WRITE_MILLIS = 750;

    private static final long MARK_MILLIS = MembershipTimes.ROLL_CHECK_EVERY + 2_000;
    private static final long MOST_STORE_ALLOWANCE = 8_000;

    /** A candidate that has waited so long for the store stops canvassing, and so lets the next one stand. */
    private static final long STUCK_MILLIS = 4_000;

    private static final long LOTTERY_EVERY_MILLIS = 3_000;

    /** A bid that has won. Leases on the roll that it replaced date from before {@code leasedBefore}. */
    record Victory(Roll before, Roll roll, Moment at, long leasedBefore, Poller poller) {}

    private record Bid(Roll before, Roll roll, long markSeenAt) {}

    private final MemberContext node;
    private final FollowerState followerState;
    private final RollWatch watch;
    private final long startedAt;
    private @Nullable Poller poller;
    private long canvassedEpoch;
    private long drawnRound = -1;
    private @Nullable Bid bid;
    private boolean bidding;

    Candidacy(MemberContext node, FollowerState followerState, RollWatch watch) {
        this.node = node;
        this.followerState = followerState;
        this.watch = watch;
        this.startedAt = node.now();
    }

    /** Returns once this node has won. */
    Victory await() {
        while (true) {
            Victory victory = step();
            if (victory != null) {
                // If this machine is a clone, the original still runs. It stops once it has read the new roll.
                if (isLoneRestart(victory.before())) node.fibers().sleep(MembershipTimes.LONE_SUCCESSOR_WAIT);
                return victory;
            }
            node.fibers()
                    .sleep(
                            poller != null
                                    ? MembershipTimes.TICK
                                    : Math.clamp(
                                            turnAt() - node.now(), MembershipTimes.TICK, MembershipTimes.PROBE_EVERY));
        }
    }

    private @Nullable Victory step() {
        RollWatch.Sighting seen = watch.latest();
        Bid last = bid;
        if (last != null
                && seen != null
                && last.roll().equals(seen.roll())
                && followerState.highestEpoch() == last.roll().epoch())
            return victory(last, seen.found().at());
        boolean invited = followerState.isInvited();
        boolean stands = invited || (node.now() >= turnAt() && !followerState.hearsBetterCandidate(rank() + 1));
        if (stands) watch.want();
        if (!stands || seen == null || node.now() - seen.endedAt() > stuckMillis() || followerState.isLeaving()) {
            stopCanvassing();
            return null;
        }
        Roll roll = Objects.requireNonNullElse(seen.roll(), Roll.before(followerState.foundingLevel()));
        if (roll.office().level() > node.settings().highestLevel()) return null;
        if (roll.epoch() < followerState.highestEpoch()
                && seen.endedAt() - seen.tookMillis() <= followerState.epochLearnedAt()) return null;
        if (invited) return reachesEnough(roll) ? bid(seen, roll) : null;
        // Nodes that the roll does not name may be a thousand, and do not know of each other.
        boolean named = roll.entry(node.name()) != null;
        if (named) canvass(roll);
        else stopCanvassing();
        int processes = roll.processes().size();
        // A process has no say for its namesake, or two sets of them would depose each other for ever.
        Map<String, Roll.Entry> byName =
                roll.processes().stream().collect(Collectors.toMap(Roll.Entry::name, entry -> entry));
        Predicate<HeartbeatResponse> misses = response -> {
            Roll.Entry entry = byName.get(response.process().name());
            return !response.led() && entry != null && response.process().isOrSucceeds(entry);
        };
        long support = count(roll, misses);
        long silence = processes == 2 && followerState.wasProbedLate()
                ? FailureDetector.PAIR_PATIENCE
                : MembershipTimes.SILENCE;
        long dueAt = quietSince() + (isDead(roll) || isLoneRestart(roll) ? 0 : silence);
        if (processes == 0) return drawsLot(roll) ? bid(seen, roll) : null;
        if (outnumbers(roll, misses)) {
            // Rounds of Paxos that overlap undo each other, so each node backs only one candidate.
            boolean backed = outnumbers(roll, misses.and(HeartbeatResponse::backs));
            return (backed && node.now() >= dueAt) || hasWaited(dueAt, MARK_MILLIS) ? bid(seen, roll) : null;
        }
        if (count(roll, HeartbeatResponse::led) > 0) {
            watch.onControllerAtWork();
            return null;
        }
        if (isAliveIn(roll)) {
            long patience =
                    WRITE_MILLIS + (support < 2 || 2 * support < processes ? MembershipTimes.MINORITY_DELAY : 0);
            return hasWaited(dueAt, patience) ? bid(seen, roll) : null;
        }
        if (roll.challenge() != 0)
            return hasWaited(watch.markSeenAt(), MARK_MILLIS) && (named || drawsLot(roll)) ? bid(seen, roll) : null;
        if (node.now() >= quietSince() + MembershipTimes.SILENCE && (named || drawsLot(roll)))
            replace(seen, roll.challenged(node.fibers().random().nextLong() | 1));
        return null;
    }

    /** A successor that can be called but cannot call would count every other node out. */
    private boolean reachesEnough(Roll roll) {
        canvass(roll);
        long others = count(roll, response -> !response.process().name().equals(node.name()));
        return others > 0 && 2 * (others + 1) >= roll.liveEntries().size();
    }

    /** Whether the members that answer so are more than the live ones that do not. */
    private boolean outnumbers(Roll roll, Predicate<HeartbeatResponse> answer) {
        return count(roll, answer)
                > roll.liveEntries().stream()
                        .filter(entry -> !says(entry, answer))
                        .count();
    }

    private long quietSince() {
        return Math.max(startedAt, Math.max(followerState.ledAt(), watch.controllerSeenAt()));
    }

    /** Later ranks wait longer, and so mostly hear of a better candidate first. */
    private long turnAt() {
        RollWatch.Sighting seen = watch.latest();
        if (seen != null && seen.roll() == null && followerState.highestEpoch() == 0) return startedAt;
        if (seen != null && isLoneRestart(seen.roll())) return startedAt;
        int rank = rank();
        long delay = rank < DEPUTIES
                ? MembershipTimes.PROBE_EVERY + (5 + 3L * rank) * MembershipTimes.TICK
                : MembershipTimes.MISSED
                        + 5 * MembershipTimes.TICK * (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(rank));
        // When an outage of the store ends, it ends for all.
        RollWatch.Sighting slowest = watch.slowest();
        return delay
                + (slowest != null && slowest.tookMillis() > STUCK_MILLIS
                        ? Math.max(quietSince(), slowest.endedAt())
                        : quietSince());
    }

    private int rank() {
        if (followerState.rank() >= 0) return followerState.rank();
        RollWatch.Sighting seen = watch.latest();
        Roll roll = seen == null ? null : seen.roll();
        Roll.Entry own = roll == null ? null : roll.entry(node.name());
        return roll == null || own == null ? DEPUTIES : roll.entries().indexOf(own);
    }

    /** A store that was slow for this node may have kept the controller from writing. */
    private boolean hasWaited(long since, long patience) {
        RollWatch.Sighting slowest = watch.slowest();
        return node.now() >= since + patience
                && (slowest == null
                        || node.now()
                                >= slowest.endedAt()
                                        + patience
                                        + Math.min(MOST_STORE_ALLOWANCE, 4 * slowest.tookMillis()));
    }

    /** Whether the roll names only an earlier run in this node's folder. There is then nobody to hear from before a bid. */
    private boolean isLoneRestart(@Nullable Roll roll) {
        if (roll == null) return false;
        Roll.Entry own = roll.entry(node.name());
        return roll.processes().size() == 1
                && own != null
                && own.incarnation() != node.self().incarnation()
                && node.self().isOrSucceeds(own);
    }

    private boolean isAliveIn(Roll roll) {
        Roll.Entry own = roll.entry(node.name());
        return own != null && own.alive() && node.self().isOrSucceeds(own);
    }

    /** A winner whose reply is late does not lead yet, and does not know of its epoch. */
    private boolean isDead(Roll roll) {
        String controller = roll.office().controller();
        PeerContact contact = poller == null ? null : poller.contact(controller);
        if (controller.equals(node.name())) return false;
        return contact == null
                ? controller.isEmpty()
                : contact.refuses()
                        || says(contact, response -> !response.led() && response.highestEpoch() != roll.epoch() - 1);
    }

    private long count(Roll roll, Predicate<HeartbeatResponse> answer) {
        return roll.processes().stream().filter(entry -> says(entry, answer)).count();
    }

    private boolean says(Roll.Entry entry, Predicate<HeartbeatResponse> answer) {
        PeerContact contact = poller == null ? null : poller.contact(entry.name());
        return contact != null && says(contact, answer);
    }

    private static boolean says(PeerContact contact, Predicate<HeartbeatResponse> answer) {
        return contact.answersNow() && contact.response != null && answer.test(contact.response);
    }

    private void canvass(Roll roll) {
        if (poller == null || canvassedEpoch != roll.epoch()) {
            stopCanvassing();
            poller = new Poller(node);
            poller.addAll(roll, followerState.layout());
            poller.callFor(this);
            canvassedEpoch = roll.epoch();
        }
        poller.probeThoseDue();
    }

    private void stopCanvassing() {
        if (poller != null) poller.callFor(null);
        poller = null;
    }

    /** Only about one of the nodes that ask within a few seconds wins. Paxos would not end among a thousand. */
    private boolean drawsLot(Roll roll) {
        long round = node.fibers().wallMillis() / LOTTERY_EVERY_MILLIS;
        if (round == drawnRound) return false;
        drawnRound = round;
        byte[] ticket =
                new Encoder().fixedLong(node.fibers().random().nextLong()).toBytes();
        try {
            return node.requests(() -> true)
                            .write(Keys.lot(roll.epoch(), roll.challenge(), round), ticket, BlobStore.Condition.ABSENT)
                    instanceof Requests.Outcome.Won;
        } catch (CancellationException | BlobException _) {
            return false;
        }
    }

    private @Nullable Victory bid(RollWatch.Sighting seen, Roll roll) {
        long epoch = Math.max(roll.epoch(), followerState.highestEpoch()) + 1;
        Entries entries = new Entries(roll);
        entries.admit(node.self(), node.settings().highestLevel());
        // Or the side that it has outnumbered would outnumber it in turn, until its first write.
        for (Roll.Entry entry : roll.processes()) {
            if (says(entry, response -> response.process().incarnation() == entry.incarnation()))
                entries.setAlive(entry.name(), true);
        }
        // A roll that has been lost says nothing of the controller that this node knows of.
        Roll before = roll.epoch() < followerState.highestEpoch() ? roll.rivalled() : roll;
        // A start on an old bucket, or a copied snapshot, raises the level of the catalog and not that of the roll.
        int level = Math.max(roll.office().level(), followerState.foundingLevel());
        Roll.Office office = new Roll.Office(node.name(), true, level);
        Bid next = new Bid(before, new Roll(epoch, 0, entries.list(), 0, roll.orders(), office), watch.markSeenAt());
        bid = next;
        return replace(seen, next.roll()) ? victory(next, seen.found().at()) : null;
    }

    private boolean replace(RollWatch.Sighting seen, Roll next) {
        long waitingSince = node.now();
        bidding = true;
        long epoch = followerState.highestEpoch();
        CompletableFuture<Boolean> write = node.fibers()
                .supply(() ->
                        node.replaceRoll(seen.found(), next, () -> followerState.highestEpoch() == epoch) != null);
        boolean won = whileCanvassing(write, waitingSince);
        if (!won || next.challenge() != 0) whileCanvassing(node.fibers().run(watch::read), waitingSince);
        bidding = false;
        return won;
    }

    private <T> T whileCanvassing(CompletableFuture<T> work, long since) {
        while (!node.fibers().waitFor(work, MembershipTimes.TICK)) {
            if (poller != null && node.now() - since < stuckMillis()) poller.probeThoseDue();
        }
        return node.fibers().await(work);
    }

    /** Under throttling the next candidate would be no quicker, and would only get in the way. */
    private long stuckMillis() {
        return node.bucket().budget().wasRefusedLately() ? MembershipTimes.THROTTLED_PATIENCE : STUCK_MILLIS;
    }

    private Victory victory(Bid won, Moment at) {
        Poller current = poller == null ? new Poller(node) : poller;
        current.addAll(won.roll(), followerState.layout());
        poller = null;
        bid = null;
        followerState.learnOfEpoch(won.roll().epoch());
        return new Victory(
                won.before(), won.roll(), at, won.before().challenge() == 0 ? node.now() : won.markSeenAt(), current);
    }

    @Override
    public Heartbeat summon(PeerContact contact) {
        return Heartbeat.canvass(
                bidding ? 0 : rank() + 1,
                contact.answering && contact.response != null ? contact.response.number() : 0);
    }

    @Override
    public long gapMillis(PeerContact contact) {
        return MembershipTimes.PROBE_EVERY;
    }

    @Override
    public void onResponse(PeerContact contact, HeartbeatResponse response, @Nullable HeartbeatResponse previous) {
        contact.wanted |= previous == null;
        followerState.learnOfEpoch(response.highestEpoch());
    }

    @Override
    public void onRefusal() {}
}
