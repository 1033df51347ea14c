package io.sluice.replication.takeover;

import io.sluice.blob.Requests;
import io.sluice.format.Head;
import io.sluice.format.Stored;
import io.sluice.runtime.Fibers;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Lets the takeovers of one writer's shards share their reads of its head, which grows with those shards. For fibers only. */
final class HeadReads {
    private final Fibers fibers;
    private final Requests requests;
    private final Map<String, CompletableFuture<Stored<Head>>> underWay = new HashMap<>();

    HeadReads(Fibers fibers, Requests requests) {
        this.fibers = fibers;
        this.requests = requests;
    }

    /** Returns once no read that was sent before this call is under way. */
    void awaitEarlier(String writer) {
        CompletableFuture<Stored<Head>> earlier = underWay.get(writer);
        if (earlier != null) fibers.waitFor(earlier, Fibers.FOREVER);
    }

    /** Call {@link #awaitEarlier} first, or the head may be older than the caller's last wait. */
    Stored<Head> read(String writer) {
        CompletableFuture<Stored<Head>> shared = underWay.get(writer);
        if (shared != null) return fibers.await(shared);
        CompletableFuture<Stored<Head>> own = new CompletableFuture<>();
        underWay.put(writer, own);
        try {
            own.complete(Stored.head(requests, writer));
        } catch (RuntimeException e) {
            own.completeExceptionally(e);
        } finally {
            underWay.remove(writer);
        }
        return fibers.await(own);
    }
}
