package io.sluice.search.gather;

import io.sluice.load.Congestion;
import io.sluice.load.ExpectedWait;
import io.sluice.search.message.NodeAnswer;
import io.sluice.search.message.NodeFetch;
import io.sluice.search.message.NodeQuery;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A node as a gatherer calls it, this one or another. No call blocks, and cancelling a future stops its work. */
interface SearchHost {
    long ANY_WAIT = Long.MAX_VALUE;

    /**
     * What a node says to a call.
     *
     * @param expectedWait as of the call's arrival
     * @param answer null if the node declined, and did nothing
     * @param congestion as of the answer
     */
    record Reply(ExpectedWait expectedWait, @Nullable NodeAnswer answer, Congestion congestion) {}

    /** The node declines if it expects the search to wait longer than that. Only it knows its queue of this instant. */
    CompletableFuture<Reply> query(NodeQuery query, long longestWaitNanos);

    CompletableFuture<List<byte[]>> fetch(NodeFetch fetch);

    void release(String leaseId);
}
