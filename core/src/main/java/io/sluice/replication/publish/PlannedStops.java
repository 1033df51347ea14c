package io.sluice.replication.publish;

import io.sluice.replication.message.Messages;
import io.sluice.replication.message.NodeContext;
import io.sluice.schema.OneField;
import java.util.List;

/**
 * Spares refreshes the wait for a node that stops as planned. Its word alone would not do, since its next process could prove a
 * checkpoint by a head that still lists it. So a head drops it first, and then it is asked whether it is still the only one with its name.
 */
public final class PlannedStops {
    private static final long POLL_MILLIS = 20;

    private PlannedStops() {}

    /** Returns whether the writer is done with that node, which may ask again if not. For fibers only. */
    public static boolean accept(NodeContext node, Writer writer, String stopping) {
        List<TrackedCopies> copiesByShard =
                writer.primaryTerms().stream().map(PrimaryTerm::trackedCopies).toList();
        copiesByShard.forEach(trackedCopies -> trackedCopies.onStopping(stopping));
        writer.publisher().reviewSoon();
        long deadline = node.now() + Messages.TIMEOUT.toMillis() / 2;
        while (copiesByShard.stream().anyMatch(trackedCopies -> trackedCopies.mayBeInHead(stopping))) {
            if (node.now() >= deadline) return false;
            node.fibers().sleep(POLL_MILLIS);
        }
        List<Runnable> excuses = copiesByShard.stream()
                .map(trackedCopies -> trackedCopies.excuseFor(stopping))
                .toList();
        byte[] reply = node.fibers()
                .await(node.transport().call(stopping, Messages.HAS_STOPPED, Messages.EMPTY, Messages.TIMEOUT));
        if (OneField.flag(reply)) excuses.forEach(Runnable::run);
        return true;
    }
}
