package io.sluice.control;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Keeps an order that was held up on its way from undoing a later one. Its sender first draws a ticket from the controller, and
 * the order is turned away once one with a later ticket has been applied to the same node or shard. Any thread may call.
 */
final class OrderTickets {
    /** It is good only in its epoch, since this controller does not know what others have applied. */
    record Ticket(long epoch, long number) {
        static Ticket readFrom(Decoder in) {
            return new Ticket(in.number(), in.number());
        }

        Encoder writeTo(Encoder out) {
            return out.number(epoch).number(number);
        }
    }

    private final LongSupplier epoch;
    private final Map<Object, Ticket> lastApplied = new HashMap<>();
    private long drawn;

    OrderTickets(LongSupplier epoch) {
        this.epoch = epoch;
    }

    synchronized Ticket draw() {
        return new Ticket(epoch.getAsLong(), ++drawn);
    }

    /** Applies an order for those nodes or shards. Throws a 503 if it is overtaken, on which a sender that still waits tries again. */
    synchronized void redeem(Ticket ticket, List<?> subjects, Runnable order) {
        long present = epoch.getAsLong();
        lastApplied.values().removeIf(last -> last.epoch() != present);
        boolean overtaken = subjects.stream()
                .anyMatch(subject -> lastApplied.getOrDefault(subject, ticket).number() > ticket.number());
        if (overtaken || ticket.epoch() != present)
            throw AdminClient.noController("a later order or controller has overtaken this order");
        order.run();
        subjects.forEach(subject -> lastApplied.put(subject, ticket));
    }
}
