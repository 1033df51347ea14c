package io.sluice.write.rebuild;

import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import io.sluice.write.Document;
import io.sluice.write.Lineage;
import io.sluice.write.MarkerKey;
import io.sluice.write.MarkerScope;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.Routing;
import io.sluice.write.WriteCondition;
import io.sluice.write.message.Addressing;
import io.sluice.write.message.BatchStamp;
import io.sluice.write.message.CopyStep;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import io.sluice.write.primary.ChangeRun;
import io.sluice.write.route.WriteRouter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Makes a rebuild's target agree with runs of one source shard's changes, through any overload or failover. Thread-safe, and no call blocks. */
final class Copier {
    /** A step is one turn of its shard. */
    private static final long STEP_BYTES = 3 << 20;

    private static final long FIRST_PAUSE_MILLIS = 20;
    private static final long MAX_PAUSE_MILLIS = 1_000;

    private final Feeds.Means means;
    private final long job;
    private final int sourceShard;
    private final Routing.Spread sourceSpread;
    private final Lineage lineage;
    private final boolean carriesMarkers;

    /** Whether a marker in the target may be that of another shard of the source. */
    private final boolean mixesMarkers;

    private final RetryCause retryCause;
    private final BooleanSupplier wanted;
    private final long catalogVersion;
    private final IndexMetadata target;

    /** The target's shards in which this shard's documents can lie. */
    private final int[] reach;

    Copier(Feeds.Means means, long job, int sourceShard, BooleanSupplier wanted, RetryCause retryCause) {
        this.means = means;
        this.job = job;
        this.sourceShard = sourceShard;
        this.wanted = wanted;
        this.retryCause = retryCause;
        RebuildIndices rebuildIndices = RebuildIndices.require(means.catalog().current(), job);
        catalogVersion = rebuildIndices.catalogVersion();
        target = rebuildIndices.target();
        sourceSpread = Routing.Spread.of(rebuildIndices.source());
        lineage = Lineage.of(target);
        carriesMarkers = lineage.carriesMarkersOf(rebuildIndices.source());
        mixesMarkers = !carriesMarkers && Routing.bringsShardsTogether(rebuildIndices.source(), target);
        reach = Routing.shardsSharingKeys(rebuildIndices.source(), sourceShard, target);
    }

    int sourceShards() {
        return sourceSpread.shards();
    }

    /** Completes with the reason for each id that was refused. The target then has no older state of those either. */
    CompletableFuture<Map<String, SluiceException>> send(ChangeRun run) {
        Map<String, SluiceException> reasons = new ConcurrentHashMap<>();
        Map<Integer, Map<MarkerKey, Operation>> copies = new TreeMap<>();
        run.changes().forEach(change -> place(change, copies));
        return deliver(copies, run.asOfSeqNo(), reasons, FIRST_PAUSE_MILLIS)
                .thenCompose(_ -> {
                    Map<Integer, Map<MarkerKey, Operation>> evictions = new TreeMap<>();
                    for (ChangeRun.Change change : run.changes()) {
                        MarkerKey key = change.key();
                        Document refused = key.isDocument() && reasons.containsKey(key.id()) ? change.document() : null;
                        if (refused != null) leaveOut(refused, evictions);
                    }
                    return deliver(evictions, run.asOfSeqNo(), reasons, FIRST_PAUSE_MILLIS);
                })
                .thenApply(_ -> reasons);
    }

    private void leaveOut(Document refused, Map<Integer, Map<MarkerKey, Operation>> into) {
        // It spares the document itself, which a later try may have brought in before this arrives again.
        WriteCondition outdated = WriteCondition.outdatedBy(refused);
        if (mixesMarkers)
            add(homeOf(refused), eviction(MarkerKey.ofDocument(refused.id()), outdated.sparingMarkers()), into);
        else outdateEverywhere(refused, outdated, into);
        // Older writes are stopped, and the document itself can be mended and sent again after the switch.
        long older = refused.revision().version() - 1;
        if (older <= 0) return;
        MarkerKey key = carried(new MarkerKey(MarkerScope.LEFT_OUT, refused.id()));
        for (int shard : reach) add(shard, eviction(key, WriteCondition.copied(older)), into);
    }

    /** The source had the document after any delete that was copied, so no marker that its key leads to may count as later. */
    private void outdateEverywhere(
            Document refused, WriteCondition outdated, Map<Integer, Map<MarkerKey, Operation>> into) {
        String key = Objects.requireNonNullElse(refused.routing(), refused.id());
        for (int shard : reach) {
            add(shard, eviction(MarkerKey.ofDocument(refused.id()), outdated), into);
            for (Routing.Spread spread : lineage.merged())
                add(
                        shard,
                        eviction(
                                new MarkerKey(
                                        MarkerScope.DOCUMENT.carriedFrom(spread, spread.shardOf(key)), refused.id()),
                                outdated),
                        into);
        }
    }

    private void place(ChangeRun.Change change, Map<Integer, Map<MarkerKey, Operation>> into) {
        Document document = change.document();
        byte[] source = document == null ? null : document.source();
        int home = -1;
        if (document != null && source != null) {
            home = homeOf(document);
            var version = WriteCondition.copied(document.revision().version());
            add(home, new Operation(document.id(), document.routing(), version, new Operation.Index(source)), into);
        }
        if (!change.mayHaveLeft()) return;
        for (Operation operation : absenceOf(change.key(), document)) {
            for (int shard : reach) {
                if (shard != home) add(shard, operation, into);
            }
        }
    }

    /**
     * For the shards where an id's document is not. They get its version even if it lives on under another key, since the source refuses
     * an older write under any key of this shard.
     */
    private List<Operation> absenceOf(MarkerKey key, @Nullable Document latest) {
        Operation anyCopy = eviction(key, WriteCondition.outdatedBy(null));
        if (latest == null) return List.of(anyCopy);
        var version = WriteCondition.copied(latest.revision().version());
        MarkerKey carried = carried(key);
        return carried.equals(key) ? List.of(eviction(key, version)) : List.of(anyCopy, eviction(carried, version));
    }

    /** The key in the target of a marker of this shard. One that was carried here keeps its origin. */
    private MarkerKey carried(MarkerKey key) {
        if (!carriesMarkers || key.scope().origin() != null) return key;
        return new MarkerKey(key.scope().carriedFrom(sourceSpread, sourceShard), key.id());
    }

    private static Operation eviction(MarkerKey key, WriteCondition condition) {
        return new Operation(key.id(), null, condition, new Operation.Delete(key.scope()));
    }

    private static void add(int shard, Operation operation, Map<Integer, Map<MarkerKey, Operation>> into) {
        into.computeIfAbsent(shard, _ -> new LinkedHashMap<>()).put(operation.key(), operation);
    }

    private int homeOf(Document document) {
        return Routing.shardOf(target, Objects.requireNonNullElse(document.routing(), document.id()));
    }

    /** Each shard's operations are by key. Those that are done with are taken out. */
    private CompletableFuture<Void> deliver(
            Map<Integer, Map<MarkerKey, Operation>> left,
            long asOfSeqNo,
            Map<String, SluiceException> reasons,
            long pauseMillis) {
        if (left.isEmpty()) return CompletableFuture.completedFuture(null);
        if (!wanted.getAsBoolean()) return CompletableFuture.failedFuture(new CancellationException());
        Addressing addressing = Addressing.of(catalogVersion, new CopyStep(job, sourceShard, asOfSeqNo));
        Map<ShardId, List<ShardRequest.Writes>> steps = new LinkedHashMap<>();
        left.forEach((shard, own) -> steps.put(target.shard(shard), stepsOf(own.values(), addressing)));
        Map<ShardId, List<CompletableFuture<ShardReply>>> replies =
                means.router().send(target, steps, WriteRouter.MAX_WAIT);
        return CompletableFuture.allOf(
                        replies.values().stream().flatMap(List::stream).toArray(CompletableFuture[]::new))
                .exceptionally(_ -> null)
                .thenCompose(_ -> {
                    steps.forEach((shard, own) -> {
                        for (int i = 0; i < own.size(); i++) {
                            ShardReply reply = Objects.requireNonNull(replies.get(shard))
                                    .get(i)
                                    .exceptionally(ShardReply::of)
                                    .join();
                            String failure = switch (reply) {
                                case ShardReply.Done done ->
                                    note(
                                            own.get(i).operations(),
                                            done.outcomes(),
                                            Objects.requireNonNull(left.get(shard.number())),
                                            reasons);
                                case ShardReply.Refused refused -> refused.reason();
                                case ShardReply.Unknown unknown -> unknown.reason();
                                default -> "it has no primary";
                            };
                            if (failure != null)
                                retryCause.onFailure("shard " + shard.number() + " of [" + target.name()
                                        + "] takes no copies: " + failure);
                        }
                    });
                    left.values().removeIf(Map::isEmpty);
                    if (left.isEmpty()) return CompletableFuture.completedFuture(null);
                    return means.scheduler()
                            .completeOnTimeout(new CompletableFuture<>(), true, pauseMillis)
                            .thenCompose(_ ->
                                    deliver(left, asOfSeqNo, reasons, Math.min(2 * pauseMillis, MAX_PAUSE_MILLIS)));
                });
    }

    /** Gives the reason why some are to be sent again, if it is a failure. */
    private static @Nullable String note(
            List<Operation> sent,
            List<Outcome> outcomes,
            Map<MarkerKey, Operation> left,
            Map<String, SluiceException> reasons) {
        String failure = null;
        for (int i = 0; i < outcomes.size(); i++) {
            Operation operation = sent.get(i);
            if (outcomes.get(i) instanceof Outcome.Failed(SluiceException cause)) {
                if (cause.status() == 429 || cause.status() >= 500 || operation.action() instanceof Operation.Delete) {
                    if (failure == null) failure = cause.reason();
                    continue;
                }
                reasons.put(operation.id(), cause);
            }
            left.remove(operation.key());
        }
        return failure;
    }

    private List<ShardRequest.Writes> stepsOf(Collection<Operation> operations, Addressing addressing) {
        // The fields that the source has gained for these documents are in the target's latest mapping.
        long mappingVersion = Objects.requireNonNullElse(
                        means.catalog().current().byUuid(target.uuid()), target)
                .mappingVersion();
        List<ShardRequest.Writes> steps = new ArrayList<>();
        for (Iterator<Operation> rest = operations.iterator(); rest.hasNext(); ) {
            List<Operation> step = new ArrayList<>();
            for (long bytes = 0;
                    bytes < STEP_BYTES && rest.hasNext();
                    bytes += step.getLast().costBytes()) step.add(rest.next());
            steps.add(new ShardRequest.Writes(BatchStamp.NONE, mappingVersion, addressing, step));
        }
        return steps;
    }
}
