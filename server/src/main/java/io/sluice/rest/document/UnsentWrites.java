package io.sluice.rest.document;

import io.sluice.error.SluiceException;
import io.sluice.indices.IndexTarget;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The items of a bulk that this node has refused for now, before their shards were known. Those behind them are refused too, or they would
 * overtake the client's retry. The router does the same for each shard, once they are on their way.
 */
final class UnsentWrites {
    private final Map<String, SluiceException> byIndexUuid = new HashMap<>();

    /** Of those whose names could not be looked up, and so may stand for any index. */
    private final Map<@Nullable String, SluiceException> byId = new HashMap<>();

    static boolean isPassing(SluiceException failure) {
        return failure.status() == 429 || failure.status() >= 500;
    }

    /** @param target what its name stands for, if that was found */
    void add(WriteRequest write, CompletableFuture<IndexTarget> target, SluiceException refusal) {
        if (!target.isCompletedExceptionally())
            byIndexUuid.putIfAbsent(target.join().index().uuid(), refusal);
        // A look-up gets a 429 only for an index that is yet to be created.
        else if (refusal.status() != 429) byId.putIfAbsent(write.id, refusal);
    }

    /** Throws the refusal of an earlier item that this one must not pass. */
    void requireNoneBefore(DocumentRequest write, IndexTarget target) {
        SluiceException earlier = byIndexUuid.getOrDefault(target.index().uuid(), byId.get(write.id));
        if (earlier != null) throw earlier;
    }
}
