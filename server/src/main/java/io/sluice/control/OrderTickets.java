package io.sluice.control;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Keeps an order that was held up on its way from undoing a later one. Its sender first draws a ticket from the controller, and
 * the order is turned away once one with a later ticket has been applied to the same node or shard. An order whose client left
 * before it had a ticket must also be known to be younger than the last one applied. Any thread may call.
 */
final class OrderTickets {
    /**
     * It is good only in its epoch, since this controller does not know what others have applied. Its times are on the
     * controller's clock.
     *
     * @param wantedAtMillis a time at which the order's client had not yet left
     * @param givenByMillis a time by which the order had been given
     */
    record Ticket(long epoch, long number, long wantedAtMillis, long givenByMillis) {
        /** The client outstayed the drawing, so the number alone decides. */
        private static final long STILL_WANTED = Long.MAX_VALUE;

        static Ticket readFrom(Decoder in) {
            return new Ticket(in.number(), in.number(), in.fixedLong(), in.fixedLong());
        }

        Encoder writeTo(Encoder out) {
            return out.number(epoch).number(number).fixedLong(wantedAtMillis).fixedLong(givenByMillis);
        }

        /** For an order whose client may have left, and whose age at the drawing lay within those bounds. */
        Ticket backdated(long leastAgeMillis, long mostAgeMillis) {
            return new Ticket(epoch, number, givenByMillis - mostAgeMillis, givenByMillis - leastAgeMillis);
        }

        boolean mayPrecede(Ticket other) {
            return number < other.number || wantedAtMillis <= other.givenByMillis;
        }
    }

    private final LongSupplier epoch;
    private final LongSupplier millis;
    private final Map<Object, Ticket> lastApplied = new HashMap<>();
    private long drawn;

    /** Stands for whatever earlier controllers have applied. */
    private Ticket startOfEpoch;

    OrderTickets(LongSupplier epoch, LongSupplier millis) {
        this.epoch = epoch;
        this.millis = millis;
        this.startOfEpoch = issue(epoch.getAsLong());
    }

    synchronized void noticeEpoch() {
        long present = epoch.getAsLong();
        if (present == startOfEpoch.epoch()) return;
        lastApplied.clear();
        startOfEpoch = issue(present);
    }

    synchronized Ticket draw() {
        noticeEpoch();
        return issue(startOfEpoch.epoch());
    }

    /** Applies an order for those nodes or shards. Throws a 503 if it may be overtaken, on which its sender tries again. */
    synchronized void redeem(Ticket ticket, List<?> subjects, Runnable order) {
        noticeEpoch();
        boolean overtaken = subjects.stream()
                .anyMatch(subject -> ticket.mayPrecede(lastApplied.getOrDefault(subject, startOfEpoch)));
        if (overtaken || ticket.epoch() != startOfEpoch.epoch())
            throw AdminClient.noController("a later order or controller has overtaken this order");
        order.run();
        subjects.forEach(subject -> lastApplied.put(subject, ticket));
    }

    private Ticket issue(long inEpoch) {
        return new Ticket(inEpoch, ++drawn, Ticket.STILL_WANTED, millis.getAsLong());
    }
}
