package io.sluice.replication;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.blob.BlobException;
import io.sluice.error.SluiceException;
import io.sluice.history.HistorySummary;
import io.sluice.history.RewindPlan;
import io.sluice.id.ShardId;
import io.sluice.replication.message.NodeContext;
import io.sluice.replication.publish.HistoryAnswers;
import io.sluice.replication.publish.PrimaryTerm;
import io.sluice.runtime.Fibers;
import io.sluice.snapshot.PinnedShard;
import io.sluice.snapshot.PrimaryCalls;
import io.sluice.transport.Transport;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers {@link PrimaryCalls} for this node's primaries. For fibers only. */
final class PrimaryTermRequests {
    private static final Logger LOG = LoggerFactory.getLogger(PrimaryTermRequests.class);

    private final NodeContext node;
    private final Function<ShardId, @Nullable PrimaryTerm> primaryTerms;

    PrimaryTermRequests(NodeContext node, Function<ShardId, @Nullable PrimaryTerm> primaryTerms) {
        this.node = node;
        this.primaryTerms = primaryTerms;
    }

    void register() {
        answer(PrimaryCalls.PIN, (primaryTerm, _) -> primaryTerm.pin(), PinnedShard::writeTo);
        answer(
                PrimaryCalls.WAY_BACK,
                (primaryTerm, in) -> new HistoryAnswers(node, primaryTerm).rewindPlan(in.number()),
                RewindPlan::writeTo);
        answer(
                PrimaryCalls.RETROSPECT,
                (primaryTerm, in) -> new HistoryAnswers(node, primaryTerm).summary(HistorySummary.Span.readFrom(in)),
                HistorySummary::writeTo);
    }

    private record Request(String id, ShardId shard) {}

    /** A request that is sent again joins the work that the first began. */
    private <T> void answer(
            Transport.Action action, BiFunction<PrimaryTerm, Decoder, T> work, BiConsumer<T, Encoder> writer) {
        Fibers fibers = node.fibers();
        Map<Request, CompletableFuture<byte[]>> underWay = new HashMap<>();
        node.transport()
                .register(
                        action,
                        (_, message) -> fibers.supply(() -> {
                            Decoder in = new Decoder(message);
                            Request request = new Request(in.string(), ShardId.readFrom(in));
                            Supplier<byte[]> reply = () -> {
                                try {
                                    return new Encoder()
                                            .optional(
                                                    attempt(
                                                            request.shard(),
                                                            primaryTerm -> work.apply(primaryTerm, in)),
                                                    writer)
                                            .toBytes();
                                } finally {
                                    underWay.remove(request);
                                }
                            };
                            return fibers.await(underWay.computeIfAbsent(request, _ -> fibers.supply(reply)));
                        }));
    }

    private <T> @Nullable T attempt(ShardId shard, Function<PrimaryTerm, T> work) {
        PrimaryTerm primaryTerm = primaryTerms.apply(shard);
        try {
            return primaryTerm == null ? null : work.apply(primaryTerm);
        } catch (CancellationException _) {
            return null;
        } catch (BlobException e) {
            LOG.warn("could not answer for {}: {}", shard, e.getMessage());
            return null;
        } catch (CorruptDataException e) {
            throw new SluiceException(500, PrimaryCalls.DAMAGE, String.valueOf(e.getMessage()));
        }
    }
}
