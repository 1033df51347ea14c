package io.sluice.search.message;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The copies of one node, this one or another. No call blocks, and cancelling a future stops its work. */
public interface ShardSearcher {
    CompletableFuture<NodeAnswer> query(NodeQuery query);

    CompletableFuture<List<byte[]>> fetch(NodeFetch fetch);

    /** Closes the views that a lease holds. */
    void release(String leaseId);
}
