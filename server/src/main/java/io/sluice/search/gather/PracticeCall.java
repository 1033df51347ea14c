package io.sluice.search.gather;

import io.sluice.load.ExpectedWait;
import io.sluice.search.message.NodeQuery;
import java.util.concurrent.CompletableFuture;

/**
 * The copy of a call that a primary is sent now and then, and whose answer nobody waits for. A primary must take over a lost
 * replica's searches at once, and would otherwise meet them with code that is not compiled and caches that are empty.
 */
record PracticeCall(CompletableFuture<?> reply) implements Peers.Listener {
    /** Six a second for each group at the standard traffic. */
    static final int ONE_IN = 64;

    /**
     * While searches take this much of a node's processors, the last replica of a group could not wait for its primary's caches to fill.
     * With one call in 64, a search of a large shard costs the primary twice what it costs a replica (journal/the-peak.md).
     */
    static final double BUSY_SHARE = 0.25;

    static final int ONE_IN_WHILE_BUSY = 8;

    /** A primary that has anything better to do declines. */
    static void send(Peers peers, Peer primary, NodeQuery query, long deadlineNanos) {
        CompletableFuture<?> reply = primary.host.query(query, ExpectedWait.NOTICEABLE_NANOS);
        peers.watch(primary, reply, peers.paceOf(1, true), deadlineNanos, new PracticeCall(reply));
    }

    @Override
    public void slow() {}

    @Override
    public void silent() {
        reply.cancel(false);
    }

    @Override
    public void expired() {
        reply.cancel(false);
    }
}
