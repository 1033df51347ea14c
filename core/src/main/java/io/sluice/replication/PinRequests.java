package io.sluice.replication;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.blob.BlobException;
import io.sluice.id.ShardId;
import io.sluice.replication.publish.Tenure;
import io.sluice.runtime.Fibers;
import io.sluice.snapshot.PinnedShard;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the nodes that take snapshots of this node's primaries. For fibers only. */
final class PinRequests {
    private static final Logger LOG = LoggerFactory.getLogger(PinRequests.class);

    private final Fibers fibers;
    private final Function<ShardId, @Nullable Tenure> tenures;
    /** A request that is sent again joins the upload that the first began. */
    private final Map<Request, CompletableFuture<byte[]>> underWay = new HashMap<>();

    private record Request(String snapshotUuid, ShardId shard) {}

    PinRequests(Fibers fibers, Function<ShardId, @Nullable Tenure> tenures) {
        this.fibers = fibers;
        this.tenures = tenures;
    }

    byte[] answer(byte[] message) {
        Decoder in = new Decoder(message);
        Request request = new Request(in.string(), ShardId.readFrom(in));
        return fibers.await(underWay.computeIfAbsent(
                request,
                _ -> fibers.supply(() -> {
                    try {
                        return new Encoder()
                                .optional(pin(request.shard()), PinnedShard::writeTo)
                                .toBytes();
                    } finally {
                        underWay.remove(request);
                    }
                })));
    }

    private @Nullable PinnedShard pin(ShardId shard) {
        Tenure tenure = tenures.apply(shard);
        try {
            return tenure == null ? null : tenure.pin();
        } catch (CancellationException _) {
            return null;
        } catch (BlobException e) {
            LOG.warn("could not store {} for a snapshot: {}", shard, e.getMessage());
            return null;
        }
    }
}
