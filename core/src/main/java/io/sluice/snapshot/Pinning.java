package io.sluice.snapshot;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.catalog.IndexMetadata;
import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.id.ShardId;
import io.sluice.runtime.Fibers;
import io.sluice.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Has the primary of each shard make a checkpoint for one snapshot, which the catalog lists already. For fibers only. */
record Pinning(Fibers fibers, Transport transport, ClusterView cluster, String snapshotUuid, BooleanSupplier wanted) {
    private static final int AT_ONCE = 512;
    /** A primary that needs longer is asked again, and goes on with what it has begun. */
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
    /** As long as a write waits for a primary. */
    private static final long WITHOUT_PRIMARY_MILLIS = 30_000;

    private static final long POLL_MILLIS = 200;

    /** Each index's shards, in order. */
    Map<String, List<PinnedShard>> pin(List<IndexMetadata> indices) {
        Map<ShardId, String> names = new LinkedHashMap<>();
        indices.forEach(index -> index.shardIds().forEach(shard -> names.put(shard, index.name())));
        List<ShardId> shards = List.copyOf(names.keySet());
        List<PinnedShard> pinned =
                fibers.map(shards, AT_ONCE, shard -> pin(shard, "[" + names.get(shard) + "][" + shard.number() + "]"));
        Map<String, List<PinnedShard>> byUuid = new HashMap<>();
        for (int i = 0; i < shards.size(); i++)
            byUuid.computeIfAbsent(shards.get(i).indexUuid(), _ -> new ArrayList<>())
                    .add(pinned.get(i));
        return byUuid;
    }

    private PinnedShard pin(ShardId shard, String name) {
        Encoder request = new Encoder().string(snapshotUuid);
        shard.writeTo(request);
        for (long workingAt = fibers.millis();
                fibers.millis() - workingAt < WITHOUT_PRIMARY_MILLIS;
                fibers.sleep(POLL_MILLIS)) {
            if (!wanted.getAsBoolean()) throw new CancellationException();
            String primary = primaryOf(shard);
            if (primary == null) continue;
            long askedAt = fibers.millis();
            CompletableFuture<byte[]> reply = transport.call(primary, PinnedShard.PIN, request.toBytes(), CALL_TIMEOUT);
            while (!fibers.waitFor(reply, POLL_MILLIS)) {
                if (!primary.equals(primaryOf(shard))) reply.cancel(false);
            }
            if (!reply.isCompletedExceptionally()) {
                PinnedShard pinned = new Decoder(reply.join()).optional(PinnedShard::readFrom);
                if (pinned != null) return pinned;
            } else if (fibers.millis() - askedAt >= CALL_TIMEOUT.toMillis() / 2) {
                workingAt = fibers.millis();
            }
        }
        throw Jobs.failure(name + " has had no active primary for " + WITHOUT_PRIMARY_MILLIS / 1000 + " s");
    }

    private @Nullable String primaryOf(ShardId shard) {
        Layout.Assignment assignment = cluster.layout().shards().get(shard);
        return assignment == null ? null : assignment.primary();
    }
}
