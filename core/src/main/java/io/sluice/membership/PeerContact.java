package io.sluice.membership;

import io.sluice.runtime.Moment;
import org.jspecify.annotations.Nullable;

/** What a controller or a candidate knows of one node. Its times are on the {@link Poller}'s clock. */
final class PeerContact {
    static final long NEVER = Long.MIN_VALUE / 2;

    final String name;
    String address;

    @Nullable
    HeartbeatResponse response;

    /** When the probe that got that response was sent, in real time. */
    @Nullable
    Moment askedAt;

    /** Whether it answered its last probe. */
    boolean answering;

    boolean gone;
    boolean tried;
    boolean inFlight;
    boolean wanted;
    boolean held;
    int rank;
    int refusals;
    long refusedAt;
    long sentAt = NEVER;

    /** When the first probe left that it has not answered, or {@link #NEVER}. */
    long waitingSince = NEVER;

    long heardAt = NEVER;
    long nudgedAt = NEVER;
    long answeredProbeSentAt = NEVER;

    /** The last wait for an answer that was long enough to count, and when it ended. */
    long lateBy;

    long lateAt = NEVER;

    PeerContact(String name, String address, boolean gone) {
        this.name = name;
        this.address = address;
        this.gone = gone;
    }

    /** One closed connection is not enough: the next attempt, which is made at once, tells whether it was the node. */
    boolean refuses() {
        return refusals >= 2;
    }

    /** Whether it answered its last probe, which left within a silence of real time. */
    boolean answersNow() {
        return answering && askedAt != null && askedAt.ageMillis() < MembershipTimes.SILENCE;
    }

    boolean holdsPrimaries() {
        return response != null && !response.status().primaries().isEmpty();
    }

    /** Its last response, if it still answers and then obeyed the controller of that epoch. */
    @Nullable
    HeartbeatResponse obeying(long epoch) {
        return answering && response != null && response.follows() == epoch ? response : null;
    }
}
