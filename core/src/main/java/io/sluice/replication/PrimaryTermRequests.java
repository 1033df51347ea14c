package io.sluice.replication;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Encoder;
import io.sluice.blob.BlobException;
import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import io.sluice.replication.message.NodeContext;
import io.sluice.replication.publish.HistoryAnswers;
import io.sluice.replication.publish.PrimaryTerm;
import io.sluice.runtime.Fibers;
import io.sluice.schema.Records;
import io.sluice.snapshot.PrimaryCalls;
import io.sluice.snapshot.PrimaryCalls.PinRequest;
import io.sluice.snapshot.PrimaryCalls.RewindRequest;
import io.sluice.snapshot.PrimaryCalls.SummaryRequest;
import io.sluice.transport.Transport;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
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
        answer(PrimaryCalls.PIN, PinRequest.class, PinRequest::shard, (primaryTerm, _) -> primaryTerm.pin());
        answer(PrimaryCalls.WAY_BACK, RewindRequest.class, RewindRequest::shard, (primaryTerm, request) ->
                (Record) new HistoryAnswers(node, primaryTerm).rewindPlan(request.instantMillis()));
        answer(
                PrimaryCalls.RETROSPECT,
                SummaryRequest.class,
                SummaryRequest::shard,
                (primaryTerm, request) -> new HistoryAnswers(node, primaryTerm).summary(request.span()));
    }

    /** A request that is sent again joins the work that the first began. */
    private <R> void answer(
            Transport.Action action,
            Class<R> type,
            Function<R, ShardId> shardOf,
            BiFunction<PrimaryTerm, R, Record> work) {
        Fibers fibers = node.fibers();
        Map<R, CompletableFuture<byte[]>> underWay = new HashMap<>();
        node.transport()
                .register(
                        action,
                        (_, message) -> fibers.supply(() -> {
                            R request = Records.fromBytes(message, type);
                            Supplier<byte[]> reply = () -> {
                                try {
                                    Record answer = attempt(
                                            shardOf.apply(request), primaryTerm -> work.apply(primaryTerm, request));
                                    return Encoder.message()
                                            .optional(answer, Records::write)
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
