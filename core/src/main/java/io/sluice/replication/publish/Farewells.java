package io.sluice.replication.publish;

import io.sluice.binary.Decoder;
import io.sluice.replication.message.Messages;
import io.sluice.replication.message.NodeContext;
import java.util.List;

/**
 * Spares refreshes the wait for a node that stops as planned. Its word alone would not do, since its next process could prove a
 * checkpoint by a head that still lists it. So a head drops it first, and then it is asked whether it is still the only one with its name.
 */
public final class Farewells {
    private static final long POLL_MILLIS = 20;

    private Farewells() {}

    /** Returns whether the writer is done with that node, which may ask again if not. For fibers only. */
    public static boolean accept(NodeContext node, Writer writer, String stopping) {
        List<Roster> rosters = writer.tenures().stream().map(Tenure::roster).toList();
        rosters.forEach(roster -> roster.onStopping(stopping));
        writer.publisher().wake();
        long deadline = node.now() + Messages.TIMEOUT.toMillis() / 2;
        while (rosters.stream().anyMatch(roster -> roster.mayBeInHead(stopping))) {
            if (node.now() >= deadline) return false;
            node.fibers().sleep(POLL_MILLIS);
        }
        List<Runnable> excuses =
                rosters.stream().map(roster -> roster.excuseFor(stopping)).toList();
        byte[] reply = node.fibers()
                .await(node.transport().call(stopping, Messages.HAS_STOPPED, Messages.EMPTY, Messages.TIMEOUT));
        if (new Decoder(reply).flag()) excuses.forEach(Runnable::run);
        return true;
    }
}
