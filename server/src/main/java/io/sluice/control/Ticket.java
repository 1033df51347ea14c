package io.sluice.control;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * An order's place among the others: see {@link OrderTickets}. It is good only in its epoch, since its times are on that
 * controller's clock.
 *
 * @param wantedAtMillis a time at which the order's client had not yet left
 * @param givenByMillis a time by which the order had been given
 * @param abandoned null unless its client is known to have left without an answer
 */
record Ticket(
        long epoch,
        long number,
        long wantedAtMillis,
        long givenByMillis,
        @Nullable Reading abandoned) {
    /** The client outstayed the drawing, so the number alone decides. */
    private static final long STILL_WANTED = Long.MAX_VALUE;

    /** Which node read the request, and when on its own clock. */
    record Reading(String node, long atNanos) {
        private static Reading readFrom(Decoder in) {
            return new Reading(in.string(), in.fixedLong());
        }

        private void writeTo(Encoder out) {
            out.string(node).fixedLong(atNanos);
        }
    }

    static Ticket drawn(long epoch, long number, long nowMillis) {
        return new Ticket(epoch, number, STILL_WANTED, nowMillis, null);
    }

    static Ticket readFrom(Decoder in) {
        return new Ticket(in.number(), in.number(), in.fixedLong(), in.fixedLong(), in.optional(Reading::readFrom));
    }

    Encoder writeTo(Encoder out) {
        return out.number(epoch)
                .number(number)
                .fixedLong(wantedAtMillis)
                .fixedLong(givenByMillis)
                .optional(abandoned, Reading::writeTo);
    }

    /** For an order whose client may have left, and whose age at the drawing lay within those bounds. */
    Ticket backdated(long leastAgeMillis, long mostAgeMillis, @Nullable Reading ifAbandoned) {
        return new Ticket(epoch, number, givenByMillis - mostAgeMillis, givenByMillis - leastAgeMillis, ifAbandoned);
    }

    /**
     * Whether it must leave an order that has been applied as it is. One that may have been acknowledged has the benefit of any
     * doubt. Between two that were not, a doubt goes to the one that was read last.
     */
    boolean givesWayTo(Ticket applied) {
        boolean mayBeOlder = wantedAtMillis <= applied.givenByMillis;
        Reading theirs = applied.abandoned;
        if (abandoned == null || theirs == null) return mayBeOlder || number < applied.number;
        boolean mayBeYounger = applied.wantedAtMillis <= givenByMillis;
        if (mayBeOlder && mayBeYounger && abandoned.node.equals(theirs.node))
            return abandoned.atNanos - theirs.atNanos <= 0;
        return givenByMillis <= applied.givenByMillis;
    }
}
