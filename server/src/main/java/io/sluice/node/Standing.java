package io.sluice.node;

import io.sluice.catalog.CatalogService;
import io.sluice.catalog.SharedCatalog;
import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.cluster.Registration;
import io.sluice.cluster.Stamp;
import io.sluice.format.Roll;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Moment;
import io.sluice.transport.FailureTimers;
import org.jspecify.annotations.Nullable;

/**
 * Whether this node is a member, by what it last heard. Its own layout cannot say: a node that is paused or cut off never
 * gets the one that counts it out. So it goes by the controller's probes, and without those by the {@link Roll}. Any thread may
 * ask.
 */
final class Standing implements SharedCatalog.Footing {
    enum State {
        /** It has never had a layout. */
        JOINING,
        /** A controller has just heard from it, and counts it as alive. */
        MEMBER,
        /** No controller calls, and none has counted it out. */
        UNLED,
        /** No controller calls, and it has not been able to read the roll lately. */
        UNSURE,
        ABSENT,
        /** Another process has its name. */
        REPLACED
    }

    /** The coordinator keeps a silent node's name for this long. */
    static final long NAME_KEPT_MILLIS = FailureTimers.STANDARD.session();

    private record Reading(@Nullable Roll roll, Moment sentAt) {}

    private final Clock clock;
    private final ClusterView cluster;
    private final Registration self;
    private final Runnable onReturn;
    private volatile @Nullable Moment heardAt;
    private volatile @Nullable Moment backedAt;
    private volatile @Nullable Moment vouchedAt;
    private volatile @Nullable Reading reading;
    private volatile @Nullable Moment laterEpochSince;

    // Only the thread that takes probes changes these.
    private @Nullable Moment answeredAt;
    private volatile boolean wasAlive;

    /** {@code onReturn} runs each time before {@link #isLiveMember} becomes true. */
    Standing(Clock clock, ClusterView cluster, Registration self, Runnable onReturn) {
        this.clock = clock;
        this.cluster = cluster;
        this.self = self;
        this.onReturn = onReturn;
    }

    /** A probe may have waited out a pause in a buffer, so it vouches only for the time of the answer that it confirms. Only an
     * unrivalled controller can promise that this node is told of changes, since another's nodes would count it as absent. Only one that
     * holds the roll can promise that no other cluster has this node's name. */
    void onProbe(boolean confirmsLast, boolean unrivalled, boolean holdsRoll) {
        Moment previous = answeredAt;
        answeredAt = Moment.now(clock);
        boolean alive = cluster.layout().isAlive(self.name());
        if (!alive) wasAlive = false;
        if (!confirmsLast || previous == null) return;
        heardAt = previous;
        if (holdsRoll) backedAt = previous;
        if (!unrivalled) return;
        if (alive && (!wasAlive || !isWithinLease(vouchedAt))) onReturn.run();
        wasAlive = alive;
        vouchedAt = previous;
    }

    /** On the thread that takes probes. */
    void onCountedOut() {
        wasAlive = false;
    }

    /** The roll is null if the bucket has none. */
    void onRoll(@Nullable Roll roll, Moment sentAt) {
        Reading before = reading;
        if (roll == null || roll.epoch() <= cluster.layout().epoch()) laterEpochSince = null;
        else if (laterEpochSince == null || before == null || !isRecent(before.sentAt())) laterEpochSince = sentAt;
        reading = new Reading(roll, sentAt);
    }

    /** Whether a controller that holds the roll calls, so that this node need not read it. */
    boolean isBacked() {
        return isWithinLease(backedAt);
    }

    private static boolean isWithinLease(@Nullable Moment moment) {
        return moment != null && moment.ageMillis() < CatalogService.LEASE_MILLIS;
    }

    /** Whether that roll has this very process as a live member. */
    boolean isLiveIn(Roll roll) {
        Roll.Entry own = roll.entry(self.name());
        return own != null && own.alive() && own.incarnation() == self.incarnation();
    }

    State state() {
        Layout layout = cluster.layout();
        if (layout.epoch() == 0) return State.JOINING;
        if (isWithinLease(heardAt)) return layout.isAlive(self.name()) ? State.MEMBER : State.ABSENT;
        Roll roll = newerRoll();
        if (roll != null) {
            Roll.Entry own = roll.entry(self.name());
            if (own == null || !own.alive()) return State.ABSENT;
            if (own.incarnation() != 0 && own.incarnation() != self.incarnation()) return State.REPLACED;
        }
        if (!layout.isAlive(self.name())) return State.ABSENT;
        return isRecent(heardAt) || hasNews() ? State.UNLED : State.UNSURE;
    }

    @Override
    public boolean isLiveMember() {
        return wasAlive && isWithinLease(vouchedAt) && state() == State.MEMBER && !hasLostItsName();
    }

    @Override
    public boolean isKnown() {
        return isMember() && holdsItsName();
    }

    /** As far as it has heard. An outage of the store alone does not change that. */
    boolean isMember() {
        return switch (state()) {
            case MEMBER, UNLED -> true;
            case JOINING, UNSURE, ABSENT, REPLACED -> false;
        };
    }

    /** A roll that was read within the lease was read after any change that has waited the lease out. */
    @Override
    public boolean knowsMembers() {
        if (isBacked()) return true;
        Reading last = reading;
        return last != null && isWithinLease(last.sentAt()) && newerRoll() == null;
    }

    /** Whether its layout comes from a short term of office, beside a controller that has worked on since. */
    boolean isOverruled() {
        Roll roll = lastRoll();
        return roll != null
                && roll.beat() != 0
                && roll.epoch() < cluster.layout().epoch();
    }

    /** That of a roll which has dropped this node, or 0. */
    long droppedInEpoch() {
        Roll roll = newerRoll();
        return roll != null && roll.entry(self.name()) == null ? roll.epoch() : 0;
    }

    /** Whether a later controller than its own has kept the roll for so long that its own must be unable to read that. */
    boolean isSuperseded() {
        Reading last = reading;
        Moment since = laterEpochSince;
        Roll roll = lastRoll();
        return last != null
                && since != null
                && roll != null
                && roll.epoch() > cluster.layout().epoch()
                && last.sentAt().millis() - since.millis() >= RollKeeper.LEASE_MILLIS;
    }

    /** The last one that it read, unless a controller that holds a later one has called since. */
    private @Nullable Roll lastRoll() {
        Reading last = reading;
        Moment backed = backedAt;
        return last == null
                        || (backed != null && backed.millis() > last.sentAt().millis())
                ? null
                : last.roll();
    }

    /** That roll, if it comes from a layout which has not reached this node, another controller that is at work, or another cluster. */
    private @Nullable Roll newerRoll() {
        Roll roll = lastRoll();
        if (roll == null) return null;
        Stamp own = Stamp.of(cluster.layout());
        boolean rival =
                roll.epoch() != own.epoch() && (roll.beat() != 0 || !roll.mayMean(self.name(), self.incarnation()));
        return rival || new Stamp(roll.epoch(), roll.version()).isAfter(own) ? roll : null;
    }

    /** Refreshes wait for copies by their node's name, so a process that may have lost it may miss them. */
    boolean holdsItsName() {
        return isBacked() || (hasNews() && !hasLostItsName());
    }

    /** A name that the roll has dropped is free, so the next process to take it waits for nobody. */
    private boolean hasLostItsName() {
        Roll roll = isBacked() ? null : newerRoll();
        return roll != null && !roll.mayMean(self.name(), self.incarnation());
    }

    private boolean hasNews() {
        Reading last = reading;
        return isRecent(backedAt) || (last != null && isRecent(last.sentAt()));
    }

    private static boolean isRecent(@Nullable Moment moment) {
        return moment != null && moment.ageMillis() < NAME_KEPT_MILLIS;
    }
}
