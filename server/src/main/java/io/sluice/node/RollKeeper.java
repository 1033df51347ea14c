package io.sluice.node;

import io.sluice.blob.BlobException;
import io.sluice.cluster.Layout;
import io.sluice.cluster.Registration;
import io.sluice.cluster.Stamp;
import io.sluice.cluster.StoredOrders;
import io.sluice.control.Attendance;
import io.sluice.format.Orders;
import io.sluice.format.Roll;
import io.sluice.roll.StoredRoll;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Moment;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link Roll} while this node is the controller. The roll is also a lease on the bucket: a controller that has not
 * found its own there for as long as a {@linkplain RollCall#challenge challenge} takes may have been succeeded by another
 * cluster, and is a newcomer to whatever it finds. For fibers only, unless a method says otherwise.
 */
final class RollKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(RollKeeper.class);

    /** Less than a challenge, for clocks that run at different rates. */
    static final long LEASE_MILLIS = RollCall.CHALLENGE_MILLIS - 200;

    /** So often that a store outage ends the copies' proofs before it ends the nodes' names. */
    private static final long CHECK_MILLIS = 2_000;

    /** This node's roll, which was in the bucket {@code at} some moment, and without a lapse {@code since} another. */
    private record Lease(Roll roll, Moment since, Moment at) {
        boolean lasts() {
            return isWithinLease(at);
        }

        /** Any earlier holder's has run out, so no two are ever established. */
        boolean isEstablished() {
            return lasts() && at.millis() - since.millis() >= RollCall.CHALLENGE_MILLIS;
        }
    }

    private final Fibers fibers;
    private final RollCall call;
    private final Registration self;
    private volatile @Nullable Lease lease;
    private volatile Stamp storedLayout = Stamp.NONE;
    private volatile Orders lastClustersOrders = Orders.NONE;
    private volatile Map<String, String> survivors = Map.of();

    /** Another cluster's, which this node may replace as long as it stays just so. */
    private volatile @Nullable Roll abandoned;

    private volatile long vouchesFrom = Long.MIN_VALUE;

    /** The live nodes of a roll that this one replaced, if its layout lacks them. They may not have read that yet. */
    private final Set<String> leftOut = new HashSet<>();

    /** When this node last found its cluster's roll while it could not replace that. */
    private volatile @Nullable Moment excusedAt;

    private boolean mayHaveChanged;
    private long contestedEpoch;
    private long laterEpoch;

    RollKeeper(RollCall call, Registration self) {
        this.fibers = call.fibers();
        this.call = call;
        this.self = self;
    }

    /** The newest layout whose members and orders are stored. Any thread may ask. */
    Stamp storedLayout() {
        return storedLayout;
    }

    /** Those that {@link #rivals} found. Any thread may ask. */
    Orders lastClustersOrders() {
        return lastClustersOrders;
    }

    /**
     * The addresses of the nodes that {@link #rivals} found with no controller. It has none from a roll that nobody answered for:
     * the bucket may be a copy, and those nodes the original's. Any thread may ask.
     */
    Map<String, String> survivors() {
        return survivors;
    }

    /** Whether no other cluster can have taken the bucket from this node's controller of that epoch. Any thread may ask. */
    boolean holdsRoll(long epoch) {
        Lease last = lease;
        return isWithinLease(excusedAt) || (last != null && last.roll().epoch() == epoch && last.lasts());
    }

    /** False while a node that this one's controller does not know of may take itself for a member. Any thread may ask. */
    boolean knowsEveryMember() {
        return abandoned == null && fibers.millis() >= vouchesFrom && !isOnlyExcused();
    }

    /** So may a controller on the other side of a partition be, and the nodes that this one drops cannot read of that. */
    private boolean isOnlyExcused() {
        Lease last = lease;
        return isWithinLease(excusedAt) && (last == null || !last.lasts());
    }

    /**
     * The members of a cluster that runs on this bucket under another coordinator, or none. Unless this node can see one of the
     * last cluster's nodes, or all of those are known to have ended, that takes some seconds to rule out. A node of that cluster
     * waits for as long as it has a controller, which may only be out of reach.
     *
     * @param usedDisk whether this node's folder has been part of this bucket's cluster
     * @param registered the nodes that this node's coordinator lists
     */
    List<Roll.Entry> rivals(boolean usedDisk, Supplier<Map<String, Registration>> registered) {
        Predicate<Roll> isOfThisNode = roll -> usedDisk && hasThisAddress(roll);
        Predicate<Roll> needsNoChallenge = roll -> {
            Map<String, Registration> listed = registered.get();
            return (isOfThisNode.test(roll) && haveAllRestarted(roll, listed))
                    || roll.sharesProcess(listed.values().stream()
                            .collect(Collectors.toMap(Registration::name, Registration::incarnation)));
        };
        RollCall.Verdict verdict = call.challenge(RollCall.Asked.ANY_NODE, needsNoChallenge);
        while (verdict.answered() && usedDisk && mayHaveDroppedThisNode(Objects.requireNonNull(verdict.roll()))) {
            LOG.error(
                    "the cluster on this bucket has dropped this node, which waits until that cluster reaches its coordinator");
            verdict = call.challenge(RollCall.Asked.ANY_NODE, needsNoChallenge);
        }
        boolean runsOnThisBucket = verdict.answered();
        while (verdict.answered() && isOfThisNode.test(Objects.requireNonNull(verdict.roll()))) {
            LOG.error("this node's cluster is running, but its coordinator lists none of the other nodes."
                    + " They are cut off from it or have another --coordinator, or this machine is a clone");
            // Nodes without the coordinator can elect nobody, so it would be no use to wait for them.
            verdict = call.challenge(RollCall.Asked.CONTROLLER, needsNoChallenge);
        }
        Roll roll = verdict.roll();
        if (roll == null) return List.of();
        if (runsOnThisBucket)
            survivors = live(roll).stream().collect(Collectors.toMap(Roll.Entry::name, Roll.Entry::address));
        lastClustersOrders = roll.orders();
        if (verdict.answered()) return roll.entries();
        abandoned = roll;
        return List.of();
    }

    /** Stores each change of the members or orders while this node is the controller, and undoes what others write. */
    void keep(Supplier<@Nullable Attendance> office) {
        while (true) {
            fibers.sleep(RollCall.LOOK_MILLIS);
            Attendance attendance = office.get();
            if (attendance == null) continue;
            leftOut.removeAll(attendance.layout().nodes().keySet());
            if (leftOut.isEmpty()) vouchesFrom = Long.MIN_VALUE;
            Roll due = rollOf(attendance);
            Lease last = lease;
            boolean stored = last != null && !mayHaveChanged && saysTheSame(last.roll(), due);
            if (stored) storedLayout = Stamp.of(attendance.layout());
            boolean calm = attendance.unrivalled() && due.beat() == 0;
            if (last != null && stored && last.at().ageMillis() < (calm ? CHECK_MILLIS : RollCall.READ_MILLIS))
                continue;
            // A later term of this node may hear the roll's nodes again.
            Predicate<Roll> ours = roll -> isOurs(roll, Objects.requireNonNullElse(office.get(), attendance));
            renew(attendance, due, ours);
        }
    }

    private void renew(Attendance attendance, Roll due, Predicate<Roll> ours) {
        try {
            StoredRoll.Found found = call.read();
            Roll present = found.roll();
            Lease last = lease;
            if (last != null && due.beat() == 0 && last.roll().equals(present) && saysTheSame(last.roll(), due)) {
                hold(last.roll(), found.at());
                return;
            }
            mayHaveChanged = true;
            if (present != null && !ours.test(present) && !present.equals(abandoned)) {
                if (last == null || !last.isEstablished()) {
                    giveWayTo(present, ours);
                    return;
                }
                // Its writer has won no challenge. The beat sends it away even if it takes this roll for its own.
                contestedEpoch = due.epoch();
            }
            if (present != null && present.epoch() > Math.max(due.epoch(), laterEpoch)) {
                // A controller that has just woken hears from its nodes meanwhile that it has a successor.
                laterEpoch = present.epoch();
                fibers.sleep(RollCall.READ_MILLIS);
                return;
            }
            if (!replace(found, due, ours)) return;
            if (present != null) noteLeftOut(present, due);
            hold(due, found.at());
            storedLayout = Stamp.of(attendance.layout());
            // A cluster that starts has news all the time.
            fibers.sleep(2 * RollCall.LOOK_MILLIS);
        } catch (CancellationException | BlobException _) {
            fibers.sleep(RollCall.READ_MILLIS);
        }
    }

    private void hold(Roll roll, Moment at) {
        Lease last = lease;
        lease = new Lease(roll, last != null && last.lasts() ? last.since() : at, at);
        mayHaveChanged = false;
        abandoned = null;
    }

    /** A store that takes no writes must not stop searches. No other cluster can start while the roll stays unmarked. */
    private boolean replace(StoredRoll.Found found, Roll due, Predicate<Roll> ours) {
        CompletableFuture<Boolean> write = fibers.supply(() -> call.replace(found, due));
        while (!fibers.waitFor(write, RollCall.READ_MILLIS)) {
            StoredRoll.Found again = call.read();
            Roll present = again.roll();
            if (present != null && present.challenge() == 0 && present.epoch() <= due.epoch() && ours.test(present))
                excusedAt = again.at();
        }
        return fibers.await(write);
    }

    private static boolean isWithinLease(@Nullable Moment moment) {
        return moment != null && moment.ageMillis() < LEASE_MILLIS;
    }

    /** Returns once that roll's cluster has taken this node in, or has stopped and its nodes have lost their names. */
    private void giveWayTo(Roll theirs, Predicate<Roll> ours) {
        lease = null;
        excusedAt = null;
        call.incumbent().setOutsider(true);
        LOG.error(
                "this node does not act as controller, since the bucket is in use by nodes that it does not hear: {}."
                        + " If those are another cluster, stop one of the two",
                theirs.entries().stream().map(Roll.Entry::address).limit(3).toList());
        RollCall.Verdict verdict = call.challenge(RollCall.Asked.ANY_NODE, ours);
        while (verdict.answered()) verdict = call.challenge(RollCall.Asked.ANY_NODE, ours);
        Roll last = verdict.roll();
        if (last != null && !ours.test(last)) {
            fibers.sleep(Standing.NAME_KEPT_MILLIS + RollCall.LOOK_MILLIS);
            abandoned = last;
        }
        call.incumbent().setOutsider(false);
    }

    private void noteLeftOut(Roll before, Roll after) {
        Set<String> names = after.entries().stream().map(Roll.Entry::name).collect(Collectors.toSet());
        for (Roll.Entry entry : before.entries()) {
            if (!entry.alive() || names.contains(entry.name())) continue;
            leftOut.add(entry.name());
            vouchesFrom = fibers.millis() + Standing.NAME_KEPT_MILLIS + RollCall.LOOK_MILLIS;
        }
    }

    private static List<Roll.Entry> live(Roll roll) {
        return roll.entries().stream().filter(Roll.Entry::alive).toList();
    }

    /** Whether the process of each of its live nodes has left its folder to a new one. */
    private boolean haveAllRestarted(Roll roll, Map<String, Registration> listed) {
        return live(roll).stream().allMatch(entry -> {
            Registration node = entry.name().equals(self.name()) ? self : listed.get(entry.name());
            return node != null && Incarnations.hasEnded(entry.incarnation(), node.incarnation());
        });
    }

    /** A roll beats while its controller lacks the coordinator, which may then be this node's. */
    private boolean mayHaveDroppedThisNode(Roll roll) {
        return roll.entry(self.name()) == null && roll.beat() != 0;
    }

    private boolean hasThisAddress(Roll roll) {
        Roll.Entry own = roll.entry(self.name());
        return own != null && own.address().equals(self.transportAddress());
    }

    /** A controller that was paused still counts the nodes that it last heard, so a later roll must have its own. */
    private boolean isOurs(Roll roll, Attendance attendance) {
        if (hasThisAddress(roll) && roll.mayMean(self.name(), self.incarnation())) return true;
        return roll.epoch() <= attendance.layout().epoch() && roll.sharesProcess(attendance.incarnations());
    }

    private static boolean saysTheSame(Roll one, Roll other) {
        return one.epoch() == other.epoch()
                && one.entries().equals(other.entries())
                && one.orders().equals(other.orders())
                && (one.beat() == 0) == (other.beat() == 0);
    }

    /** It beats while the coordinator may elect another, and for the rest of a term in which a stranger has replaced it. */
    private Roll rollOf(Attendance attendance) {
        Layout layout = attendance.layout();
        List<Roll.Entry> entries = layout.nodes().values().stream()
                .map(node -> new Roll.Entry(
                        node.name(),
                        node.transportAddress(),
                        node.alive(),
                        attendance.incarnations().getOrDefault(node.name(), 0L)))
                .toList();
        boolean beats = !attendance.elected() || layout.epoch() == contestedEpoch;
        long beat = beats ? fibers.random().nextLong() | 1 : 0;
        return new Roll(layout.epoch(), layout.version(), entries, 0, beat, StoredOrders.of(layout));
    }
}
