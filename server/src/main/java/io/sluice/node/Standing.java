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
    private volatile @Nullable Moment vouchedAt;
    private volatile @Nullable Reading reading;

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
     * unrivalled controller can promise that this node is told of changes, since another's nodes would count it as absent. */
    void onProbe(boolean confirmsLast, boolean unrivalled) {
        Moment previous = answeredAt;
        answeredAt = Moment.now(clock);
        boolean alive = cluster.layout().isAlive(self.name());
        if (!alive) wasAlive = false;
        if (!confirmsLast || previous == null) return;
        heardAt = previous;
        if (!unrivalled) return;
        if (alive && (!wasAlive || !isWithinLease(vouchedAt))) onReturn.run();
        wasAlive = alive;
        vouchedAt = previous;
    }

    /** The roll is null if the bucket has none. */
    void onRoll(@Nullable Roll roll, Moment sentAt) {
        reading = new Reading(roll, sentAt);
    }

    boolean isProbed() {
        return isWithinLease(heardAt);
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
        if (isProbed()) return layout.isAlive(self.name()) ? State.MEMBER : State.ABSENT;
        Roll roll = newerRoll();
        if (roll != null) {
            Roll.Entry own = roll.entry(self.name());
            if (own == null || !own.alive()) return State.ABSENT;
            if (own.incarnation() != 0 && own.incarnation() != self.incarnation()) return State.REPLACED;
        }
        if (!layout.isAlive(self.name())) return State.ABSENT;
        return hasNews() ? State.UNLED : State.UNSURE;
    }

    @Override
    public boolean isLiveMember() {
        return wasAlive && isWithinLease(vouchedAt) && state() == State.MEMBER;
    }

    @Override
    public boolean isKnown() {
        return switch (state()) {
            case MEMBER, UNLED -> true;
            case JOINING, UNSURE, ABSENT, REPLACED -> false;
        };
    }

    /** A roll that was read within the lease was read after any change that has waited the lease out. */
    @Override
    public boolean knowsMembers() {
        if (isProbed()) return true;
        Reading last = reading;
        return last != null && isWithinLease(last.sentAt()) && newerRoll() == null;
    }

    /** The last one that it read, if that comes from a layout which has not reached this node, or from another controller that is at work. */
    private @Nullable Roll newerRoll() {
        Reading last = reading;
        Roll roll = last == null ? null : last.roll();
        if (roll == null) return null;
        Stamp own = Stamp.of(cluster.layout());
        return new Stamp(roll.epoch(), roll.version()).isAfter(own) || (roll.beat() != 0 && roll.epoch() != own.epoch())
                ? roll
                : null;
    }

    /** Refreshes wait for copies by their node's name, so a process that may have lost it may miss them. */
    boolean holdsItsName() {
        if (isProbed()) return true;
        // A name that the roll has dropped is free, so the next process to take it waits for nobody.
        Roll roll = newerRoll();
        return hasNews() && state() != State.REPLACED && (roll == null || roll.entry(self.name()) != null);
    }

    private boolean hasNews() {
        Moment probed = heardAt;
        Reading last = reading;
        return (probed != null && probed.ageMillis() < NAME_KEPT_MILLIS)
                || (last != null && last.sentAt().ageMillis() < NAME_KEPT_MILLIS);
    }
}
