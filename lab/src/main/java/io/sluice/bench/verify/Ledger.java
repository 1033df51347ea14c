package io.sluice.bench.verify;

import io.sluice.bench.traffic.Marketplace;
import io.sluice.bench.traffic.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What each written item must look like in the end. Writes to one item overlap, so the sequence numbers in the
 * acknowledgments decide their order. A write whose outcome is unknown may have landed at any point, or never.
 */
public final class Ledger {
    private static final long NONE = -1;

    /** The last acknowledged write to one group of fields. */
    private static final class Latest {
        long revision = NONE;
        long sequenceNumber = NONE;

        void offer(Write write, long number) {
            if (number <= sequenceNumber) return;
            revision = write.revision();
            sequenceNumber = number;
        }
    }

    private static final class History {
        /** Set by whole writes and deletes. */
        final Latest edition = new Latest();

        final Latest price = new Latest();
        final Latest stock = new Latest();
        List<Write> unknown = List.of();
    }

    private final Map<Integer, History> items = new HashMap<>();

    public synchronized void acknowledged(Write write, long sequenceNumber) {
        History history = items.computeIfAbsent(write.item(), _ -> new History());
        boolean wholeItem = write.kind() == Write.Kind.WHOLE || write.kind() == Write.Kind.DELETE;
        if (wholeItem) history.edition.offer(write, sequenceNumber);
        if (wholeItem || write.kind() == Write.Kind.PRICE) history.price.offer(write, sequenceNumber);
        if (wholeItem || write.kind() == Write.Kind.STOCK) history.stock.offer(write, sequenceNumber);
    }

    public synchronized void outcomeUnknown(Write write) {
        History history = items.computeIfAbsent(write.item(), _ -> new History());
        if (history.unknown.isEmpty()) history.unknown = new ArrayList<>();
        history.unknown.add(write);
    }

    synchronized List<Integer> items() {
        return List.copyOf(items.keySet());
    }

    /** @param shown what a copy has for a written item; null if it does not have it */
    synchronized void check(int item, CheckedAnswer.@Nullable Source shown) throws WrongAnswer {
        History history = Objects.requireNonNull(items.get(item));
        if (shown == null) {
            boolean deleted = Stream.concat(
                            history.unknown.stream(), Stream.of(new Write(item, history.edition.revision)))
                    .anyMatch(write -> write.revision() != NONE && write.kind() == Write.Kind.DELETE);
            boolean neverSurelyCreated = history.edition.revision == NONE && Marketplace.isSecondHand(item);
            if (!deleted && !neverSurelyCreated) throw new WrongAnswer("item " + item + " is missing");
            return;
        }
        checkField(item, "edition", history.edition, shown.edition(), history);
        checkField(item, "price", history.price, shown.priceRevision(), history);
        checkField(item, "stock", history.stock, shown.stockRevision(), history);
    }

    private static void checkField(int item, String field, Latest latest, long shown, History history)
            throws WrongAnswer {
        if (latest.revision == NONE || latest.revision == shown || history.unknown.contains(new Write(item, shown)))
            return;
        throw new WrongAnswer(
                "item %d lost an acknowledged %s write (sequence number %d): its %s is of revision %d, not %d"
                        .formatted(
                                item,
                                new Write(item, latest.revision).kind(),
                                latest.sequenceNumber,
                                field,
                                shown,
                                latest.revision));
    }
}
