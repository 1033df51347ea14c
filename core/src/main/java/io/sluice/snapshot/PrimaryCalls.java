package io.sluice.snapshot;

import io.sluice.binary.Decoder;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.IndexMetadata;
import io.sluice.cluster.ClusterView;
import io.sluice.cluster.Layout;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.history.HistorySummary;
import io.sluice.history.RewindPlan;
import io.sluice.id.ShardId;
import io.sluice.runtime.Fibers;
import io.sluice.schema.Records;
import io.sluice.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks the primary of each shard, through failovers. A reply is an optional answer, which is absent if the
 * primary is not there. For fibers only.
 */
public record PrimaryCalls(Fibers fibers, Transport transport, ClusterView cluster, String id, BooleanSupplier wanted) {
    public static final Transport.Action PIN = new Transport.Action("snapshot.pin", Transport.Lane.CONTROL);
    public static final Transport.Action WAY_BACK = new Transport.Action("history.way", Transport.Lane.CONTROL);
    public static final Transport.Action RETROSPECT = new Transport.Action("history.writes", Transport.Lane.CONTROL);

    public record PinRequest(String id, ShardId shard) {}

    public record RewindRequest(String id, ShardId shard, long instantMillis) {}

    public record SummaryRequest(String id, ShardId shard, HistorySummary.Span span) {}

    /** The type of a failure that asking again will not mend. */
    public static final String DAMAGE = "corrupt_history_exception";

    private static final int AT_ONCE = 512;

    /** A primary that reads its chapters keeps a few in the heap. */
    private static final int READING_AT_ONCE = 8;
    /** A primary that needs longer is asked again, and goes on with what it has begun. */
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
    /** As long as a write waits for a primary. */
    private static final long WITHOUT_PRIMARY_MILLIS = 30_000;

    private static final long POLL_MILLIS = 200;

    /** The same, but it ends with a 404 once the index is deleted, in place of waiting for its primaries. */
    PrimaryCalls whileExists(IndexMetadata index, CatalogService catalogs) {
        return new PrimaryCalls(fibers, transport, cluster, id, () -> {
            if (catalogs.current().byUuid(index.uuid()) == null) throw SluiceException.indexNotFound(index.name());
            return wanted.getAsBoolean();
        });
    }

    /** Each index's shards, in order. The catalog lists the caller's job already. */
    Map<String, List<PinnedShard>> pin(List<IndexMetadata> indices) {
        return pin(indices, (_, failure) -> {
            throw failure;
        });
    }

    /** @param onFailure throws, or else the index is left out */
    Map<String, List<PinnedShard>> pin(
            List<IndexMetadata> indices, BiConsumer<IndexMetadata, SluiceException> onFailure) {
        Map<ShardId, IndexMetadata> owners = new LinkedHashMap<>();
        indices.forEach(index -> index.shardIds().forEach(shard -> owners.put(shard, index)));
        List<ShardId> shards = List.copyOf(owners.keySet());
        Set<String> leftOut = new HashSet<>();
        List<Optional<PinnedShard>> pinned = fibers.map(shards, AT_ONCE, shard -> {
            IndexMetadata index = Objects.requireNonNull(owners.get(shard));
            if (leftOut.contains(index.uuid())) return Optional.empty();
            try {
                return Optional.of(ask(index.name(), shard, PIN, new PinRequest(id, shard), PinnedShard.class));
            } catch (SluiceException e) {
                onFailure.accept(index, e);
                leftOut.add(index.uuid());
                return Optional.empty();
            }
        });
        Map<String, List<PinnedShard>> byUuid = new HashMap<>();
        for (int i = 0; i < shards.size(); i++) {
            String uuid = shards.get(i).indexUuid();
            if (!leftOut.contains(uuid))
                byUuid.computeIfAbsent(uuid, _ -> new ArrayList<>())
                        .add(pinned.get(i).orElseThrow());
        }
        return byUuid;
    }

    List<RewindPlan> waysBack(IndexMetadata index, long instantMillis) {
        return fibers.map(
                index.shardIds(),
                AT_ONCE,
                shard -> ask(
                        index.name(), shard, WAY_BACK, new RewindRequest(id, shard, instantMillis), RewindPlan.class));
    }

    List<HistorySummary> summaries(IndexMetadata index, HistorySummary.Span span) {
        return fibers.map(
                index.shardIds(),
                span.isInMinutes() ? AT_ONCE : READING_AT_ONCE,
                shard -> ask(
                        index.name(), shard, RETROSPECT, new SummaryRequest(id, shard, span), HistorySummary.class));
    }

    private <T> T ask(String index, ShardId shard, Transport.Action action, Record request, Class<T> answerType) {
        for (long workingAt = fibers.millis();
                fibers.millis() - workingAt < WITHOUT_PRIMARY_MILLIS;
                fibers.sleep(POLL_MILLIS)) {
            if (!wanted.getAsBoolean()) throw new CancellationException();
            String primary = primaryOf(shard);
            if (primary == null) continue;
            long askedAt = fibers.millis();
            CompletableFuture<byte[]> reply = transport.call(primary, action, Records.toBytes(request), CALL_TIMEOUT);
            while (!fibers.waitFor(reply, POLL_MILLIS)) {
                if (!primary.equals(primaryOf(shard))) reply.cancel(false);
            }
            if (!reply.isCompletedExceptionally()) {
                T answer = Decoder.message(reply.join()).optional(in -> Records.read(in, answerType));
                if (answer != null) return answer;
            } else if (!reply.isCancelled()
                    && Failures.unwrap(reply.exceptionNow()) instanceof SluiceException e
                    && (e.type().equals(DAMAGE) || e.status() == 409)) {
                throw e;
            } else if (fibers.millis() - askedAt >= CALL_TIMEOUT.toMillis() / 2) {
                workingAt = fibers.millis();
            }
        }
        throw SnapshotJobs.failure("[" + index + "][" + shard.number() + "] has had no active primary for "
                + WITHOUT_PRIMARY_MILLIS / 1000 + " s");
    }

    private @Nullable String primaryOf(ShardId shard) {
        Layout.Assignment assignment = cluster.layout().shards().get(shard);
        return assignment == null ? null : assignment.primary();
    }
}
