package io.sluice.control;

import io.sluice.cluster.Layout;
import io.sluice.cluster.Stamp;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Keeps an order that was held up on its way from undoing a later one. Its sender first draws a {@link Ticket} from the controller,
 * and the order is turned away once one with a later ticket has been applied to the same node or shard. An order whose client left
 * before it had a ticket must also be younger than the last one applied. Every node notes when it heard of each order, in case it
 * becomes the controller. Any thread may call.
 */
final class OrderTickets {
    private final LongSupplier millis;
    private final long startedAtMillis;

    /** By subject, a time by which the last order in the layout had been given. */
    private final Map<String, Long> heardAtMillis = new HashMap<>();

    /** Those times as this epoch began. They stand for whatever earlier controllers have applied. */
    private Map<String, Long> inheritedMillis = Map.of();

    // Apart, so that an order which wins a doubt against an abandoned one is still held against the one before that.
    private final Map<String, Ticket> lastAnswerable = new HashMap<>();
    private final Map<String, Ticket> lastAbandoned = new HashMap<>();

    private Layout known = Layout.NONE;
    private long drawn;

    OrderTickets(LongSupplier millis) {
        this.millis = millis;
        this.startedAtMillis = millis.getAsLong();
    }

    synchronized void notice(Layout layout) {
        if (!Stamp.of(layout).isAfter(Stamp.of(known))) return;
        if (!layout.lastOrders().equals(known.lastOrders())) {
            long now = millis.getAsLong();
            heardAtMillis.keySet().retainAll(layout.lastOrders().keySet());
            layout.lastOrders().forEach((subject, taken) -> {
                if (!taken.equals(known.lastOrders().get(subject))) heardAtMillis.put(subject, now);
            });
        }
        if (layout.epoch() != known.epoch()) {
            inheritedMillis = Map.copyOf(heardAtMillis);
            lastAnswerable.clear();
            lastAbandoned.clear();
        }
        known = layout;
    }

    synchronized Ticket draw() {
        return Ticket.drawn(known.epoch(), ++drawn, millis.getAsLong());
    }

    /**
     * Applies an order for those {@linkplain Layout#subjectOf subjects}. Throws a 503 if it may be overtaken, on which its sender
     * tries again.
     *
     * @param planned the controller's layout, which its own node may not have yet
     */
    synchronized void redeem(Ticket ticket, Layout planned, List<String> subjects, Runnable order) {
        notice(planned);
        if (ticket.epoch() != known.epoch() || subjects.stream().anyMatch(subject -> isOvertaken(ticket, subject)))
            throw AdminClient.noController("a later order or controller has overtaken this order");
        order.run();
        Map<String, Ticket> last = ticket.abandoned() == null ? lastAnswerable : lastAbandoned;
        subjects.forEach(subject -> last.put(subject, ticket));
    }

    private boolean isOvertaken(Ticket ticket, String subject) {
        return ticket.wantedAtMillis() <= inheritedMillis.getOrDefault(subject, startedAtMillis)
                || Stream.of(lastAnswerable.get(subject), lastAbandoned.get(subject))
                        .filter(Objects::nonNull)
                        .anyMatch(ticket::givesWayTo);
    }
}
