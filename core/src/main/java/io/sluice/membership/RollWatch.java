package io.sluice.membership;

import io.sluice.format.Roll;
import io.sluice.roll.StoredRoll;
import io.sluice.runtime.SafetyTimes;
import io.sluice.runtime.Signal;
import io.sluice.schema.Records;
import org.jspecify.annotations.Nullable;

/** Reads the roll while no controller vouches for this node, and asks to be let in while none leads it. */
final class RollWatch {
    private static final long FIRST_GAP_MILLIS = 250;
    private static final long CANDIDATE_GAP_MILLIS = 500;
    private static final long LONGEST_GAP_MILLIS = SafetyTimes.NAME_LEASE / 2;
    private static final long SLOW_READ_MILLIS = 500;

    /** Longer than any wait that a slow read adds to, so that a store which stays slow ends those waits too. */
    private static final long SLOW_READ_KEPT_MILLIS = 20_000;

    /** A namesake that still runs so long after this process first saw it is not merely ending. */
    private static final long NAME_CONFLICT_MILLIS = 6_000;

    /** What a read found, when it ended and how long it took. */
    record Sighting(StoredRoll.Found found, long endedAt, long tookMillis) {
        @Nullable
        Roll roll() {
            return found.roll();
        }
    }

    private final MemberContext node;
    private final Leases leases;
    private final FollowerState followerState;
    private final Signal wake;
    private @Nullable Sighting latest;
    private @Nullable Sighting slowest;
    private long readAt = Long.MIN_VALUE / 2;
    private long wantedUntil = Long.MIN_VALUE;
    private long controllerSeenAt = Long.MIN_VALUE / 2;
    private long markSeenAt;
    private long namesake;
    private long namesakeSeenAt;

    RollWatch(MemberContext node, Leases leases, FollowerState followerState) {
        this.node = node;
        this.leases = leases;
        this.followerState = followerState;
        this.wake = new Signal(node.fibers());
    }

    @Nullable
    Sighting latest() {
        return latest;
    }

    /** The slowest read of late, if one was slow. */
    @Nullable
    Sighting slowest() {
        return slowest == null || node.now() - slowest.endedAt() > SLOW_READ_KEPT_MILLIS ? null : slowest;
    }

    /** When a controller last showed that it is at work, other than by a probe. */
    long controllerSeenAt() {
        return controllerSeenAt;
    }

    /** When the mark that the latest roll has was first seen. */
    long markSeenAt() {
        return markSeenAt;
    }

    /** Keeps the roll fresh for a moment, for a candidate. */
    void want() {
        wantedUntil = node.now() + CANDIDATE_GAP_MILLIS;
        wake.raise();
    }

    void onControllerAtWork() {
        controllerSeenAt = node.now();
    }

    void run() {
        // Spread out, since all the nodes lose their controller at once.
        long patience = SafetyTimes.CATALOG_LEASE + node.fibers().random().nextLong(MembershipTimes.LONGEST_PROBE_GAP);
        long gap = FIRST_GAP_MILLIS;
        while (true) {
            boolean wanted = node.now() < wantedUntil && !node.bucket().budget().underPressure();
            long vouchedFor = node.now() < wantedUntil ? 0 : Math.max(0, patience - leases.unvouchedMillis());
            long wait =
                    Math.max(vouchedFor, readAt + (wanted ? Math.min(gap, CANDIDATE_GAP_MILLIS) : gap) - node.now());
            if (wait > 0) {
                wake.await(wait);
            } else {
                read();
                gap = leases.isOutside() ? Math.min(2 * gap, LONGEST_GAP_MILLIS) : LONGEST_GAP_MILLIS;
                // It has little time to get back in before its copies refuse.
                if (leases.isOutside() && leases.holdsItsName()) gap = FIRST_GAP_MILLIS;
            }
        }
    }

    void read() {
        long startedAt = node.now();
        readAt = startedAt;
        StoredRoll.Found found = node.readRoll();
        Sighting before = latest;
        if (found == null
                || (before != null && found.at().millis() < before.found().at().millis())) return;
        Sighting sighting = new Sighting(found, node.now(), node.now() - startedAt);
        latest = sighting;
        Sighting slow = slowest();
        if (sighting.tookMillis() > (slow == null ? SLOW_READ_MILLIS : slow.tookMillis())) slowest = sighting;
        Roll roll = found.roll();
        leases.onRoll(roll, found.at());
        if (roll == null) return;
        followerState.onRollRead(roll.epoch());
        Roll last = before == null ? null : before.roll();
        if (last == null || roll.challenge() != last.challenge()) markSeenAt = node.now();
        // Only a controller changes the version, and an old sighting does not say when it did.
        boolean recent = before != null && startedAt - before.endedAt() <= 2 * LONGEST_GAP_MILLIS;
        if (recent && (last == null || roll.epoch() != last.epoch() || roll.version() != last.version()))
            onControllerAtWork();
        if (followerState.isLed() || !requireFit(roll)) return;
        join(roll);
    }

    private boolean requireFit(Roll roll) {
        MemberSettings settings = node.settings();
        if (roll.office().level() > settings.highestLevel()) {
            node.memberHost()
                    .onExpelled("the cluster is at feature level "
                            + roll.office().level() + ", and this release works up to " + settings.highestLevel()
                            + ". Run a release that has that level.");
            return false;
        }
        return true;
    }

    /** The entry of a process that has this one's name at another address, if the roll counts it as alive. */
    private Roll.@Nullable Entry noteNamesake(Roll roll) {
        Roll.Entry own = roll.entry(node.name());
        long other =
                own == null || !own.alive() || own.incarnation() == node.self().incarnation() ? 0 : own.incarnation();
        if (other != namesake) namesakeSeenAt = node.now();
        namesake = other;
        return own == null || other == 0 || own.address().equals(node.self().transportAddress()) ? null : own;
    }

    /** An entry outlives its process. So this one gives way only to a namesake that has answered a probe, or worked as controller. */
    private void join(Roll roll) {
        Roll.Entry rival = noteNamesake(roll);
        long settledAt = namesakeSeenAt + NAME_CONFLICT_MILLIS;
        Roll.Entry controller = roll.entry(roll.office().controller());
        if (controller == null) return;
        if (controller.name().equals(node.name())) {
            // A slow read may show work from long before.
            if (rival != null && controllerSeenAt >= settledAt + (slowest() == null ? 0 : SLOW_READ_KEPT_MILLIS))
                giveWayTo(rival);
            return;
        }
        node.redirect(controller.name(), controller.address());

        boolean settled = node.now() >= settledAt;
        var _ = node.call(controller.name(), MemberContext.JOIN, Records.toBytes(node.self()))
                .thenApply(JoinReply::fromBytes)
                .thenAcceptAsync(
                        reply -> {
                            if (reply.hearsEnough()) onControllerAtWork();
                            if (rival != null && settled && reply.nameInUse()) giveWayTo(rival);
                        },
                        node.fibers()::start);
    }

    private void giveWayTo(Roll.Entry rival) {
        node.memberHost()
                .onExpelled("a running node at " + rival.address() + " is already named [" + node.name() + "]");
    }
}
