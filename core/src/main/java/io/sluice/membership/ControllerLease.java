package io.sluice.membership;

import io.sluice.format.Roll;
import io.sluice.runtime.Moment;
import io.sluice.runtime.SafetyTimes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a controller may vouch, which no two may do at once. It needs a lease on the roll, and recent answers from most
 * live members. So its successor can make sure of being alone in either of two ways: slowly by the bucket, or quickly by hearing half
 * of those members. {@code model/office.pml} checks the rules.
 */
final class ControllerLease {
    private final MemberContext node;
    private final Roll before;
    private final long epoch;
    private final Poller poller;
    private final RollUpdater roll;
    private long aloneAt;
    private @Nullable Moment foundAt;

    ControllerLease(MemberContext node, Candidacy.Victory victory, RollUpdater roll) {
        this.node = node;
        this.before = victory.before();
        this.epoch = victory.roll().epoch();
        this.poller = victory.poller();
        this.roll = roll;
        this.aloneAt =
                victory.leasedBefore() + SafetyTimes.outlasting(SafetyTimes.ROLL_LEASE + SafetyTimes.CATALOG_LEASE);
    }

    /** Whether nobody relies on the word of an earlier controller any more. */
    boolean isAlone() {
        return node.now() >= aloneAt;
    }

    boolean mayVouch() {
        return foundAt != null && foundAt.ageMillis() <= SafetyTimes.FINDING_LASTS;
    }

    /** Call it at each tick. */
    void review() {
        // If the last controller was unsure of its own predecessor, that one's members may be others.
        if (!isAlone() && !before.office().rivalled()) {
            List<Roll.Entry> live = before.liveEntries();
            // A process that has just lost its name may still rely on a vouch, and cannot be asked.
            if (before.entries().stream().allMatch(entry -> !entry.contested() && hasLeftPredecessor(entry)))
                aloneAt = node.now();
            else if (2 * live.stream().filter(this::hasLeftPredecessor).count() >= Math.max(1, live.size()))
                aloneAt = Math.min(
                        aloneAt,
                        node.now() + SafetyTimes.outlasting(SafetyTimes.ANSWER_LEASE + SafetyTimes.CATALOG_LEASE));
        }
        Moment now = Moment.now(node.fibers());
        foundAt = isAlone() && roll.holdsLease() && roll.possible().stream().allMatch(this::hearsMostOf) ? now : null;
    }

    private boolean hasLeftPredecessor(Roll.Entry entry) {
        PeerContact contact = poller.contact(entry.name());
        HeartbeatResponse response = contact == null ? null : contact.obeying(epoch);
        return response != null && response.process().isOrSucceeds(entry);
    }

    /** Whether enough members are out of its hearing to have elected another, which only a read of the roll would show. */
    boolean isOutnumbered() {
        if (mayVouch()) return false;
        List<Roll.Entry> live = roll.stored().liveEntries();
        return 2 * live.stream().filter(this::isSilent).count() > live.size();
    }

    /** One that refuses calls has ended, and elects nobody. */
    private boolean isSilent(Roll.Entry entry) {
        PeerContact contact = poller.contact(entry.name());
        return contact != null
                && !contact.refuses()
                && contact.askedAt != null
                && contact.askedAt.ageMillis() >= SafetyTimes.ANSWER_LEASE;
    }

    private boolean hearsMostOf(Roll members) {
        List<Roll.Entry> live = members.liveEntries();
        return 2 * live.stream().filter(this::hasAnsweredLately).count() > live.size();
    }

    private boolean hasAnsweredLately(Roll.Entry entry) {
        PeerContact contact = poller.contact(entry.name());
        if (contact == null || contact.askedAt == null) return false;
        HeartbeatResponse response = contact.obeying(epoch);
        return response != null && response.speaksFor(entry) && contact.askedAt.ageMillis() < SafetyTimes.ANSWER_LEASE;
    }
}
