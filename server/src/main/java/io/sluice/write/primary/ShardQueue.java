package io.sluice.write.primary;

import io.sluice.catalog.Catalog;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.memory.MemoryClaim;
import io.sluice.runtime.Scheduler;
import io.sluice.write.InFlight;
import io.sluice.write.LeftBehindDelete;
import io.sluice.write.Operation;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import io.sluice.write.message.WriteEnvelope;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a primary its requests one at a time, and takes batches with new fields through the catalog. Thread-safe.
 *
 * <p>The oldest goes first, however it came. A bulk needs all its shards, so if each worked off a takeover's backlog in an order
 * of its own, hardly a bulk would be answered before the end.
 */
final class ShardQueue {
    private static final Logger LOG = LoggerFactory.getLogger(ShardQueue.class);

    /** A few seconds of work, so that one hot shard cannot take all of its node's allowance. */
    private static final long MAX_QUEUED_BYTES = 64 << 20;

    /**
     * On a slow node those bytes are minutes of work. Every request would then outwait its router, and be
     * applied with nobody left to acknowledge it to.
     */
    private static final Duration MAX_DELAY = Duration.ofSeconds(5);

    private final PrimaryShard primary;
    private final Mappings mappings;
    private final Scheduler scheduler;
    private final SendTimeClock postmarks;
    private final Pools pools;
    private final TurnQueue turns;
    private final TurnQueue merges;
    private final TurnQueue finds;
    private final InFlight queued = new InFlight(MAX_QUEUED_BYTES);
    private final AtomicReference<CompletableFuture<Void>> lastStep =
            new AtomicReference<>(CompletableFuture.completedFuture(null));
    private final AtomicInteger forcedMerges = new AtomicInteger();
    private @Nullable ShardChanges changes;
    /** The ids of batches whose new fields are on their way. Other writes to them wait, or those could end in a conflict after all. */
    private final Map<String, CompletableFuture<Void>> reserved = new ConcurrentHashMap<>();

    /** Large batches have fewer threads than there are cores. Neither they nor {@link WriteLoadDetector busy} shards take those of the small ones. */
    record Pools(Executor small, Executor large, Executor busy, Executor blocking) {}

    ShardQueue(PrimaryShard primary, Mappings mappings, Scheduler scheduler, SendTimeClock postmarks, Pools pools) {
        this.primary = primary;
        this.mappings = mappings;
        this.scheduler = scheduler;
        this.postmarks = postmarks;
        this.pools = pools;
        this.turns = new TurnQueue(scheduler, 1);
        this.merges = new TurnQueue(scheduler, 1);
        this.finds = new TurnQueue(scheduler, 1);
    }

    boolean serves(PrimaryShard candidate) {
        return primary == candidate;
    }

    boolean takes(ShardRequest request) {
        return primary.takes(request);
    }

    /** The future never fails. The documents that the request reads are added to {@code memory}. */
    CompletableFuture<ShardReply> handle(WriteEnvelope envelope, MemoryClaim memory) {
        CompletableFuture<ShardReply> reply = switch (envelope.request()) {
            case ShardRequest.Writes writes -> writes.step() == null ? write(envelope, writes) : step(envelope, writes);
            case ShardRequest.Reads reads -> read(envelope, reads, memory);
            case ShardRequest.Feed _ -> throw new IllegalArgumentException("a feed has no queue");
            case ShardRequest.AwaitVisible await -> primary.requests().awaitVisible(await.seqNo(), await.publishNow());
            case ShardRequest.Refresh _ -> primary.requests().refresh();
            case ShardRequest.Find find -> find(envelope, find, memory);
            case ShardRequest.Merge merge -> merge(merge);
            case ShardRequest.Barrier barrier -> barrier(envelope, barrier);
            case ShardRequest.Stats _ ->
                CompletableFuture.completedFuture(
                        new ShardReply.Counted(primary.requests().stats(forcedMerges.get())));
        };
        // The log confirms on a fiber, and what follows a reply may be the whole answer to a bulk.
        if (!reply.isDone() && primary.isBusy()) reply = reply.whenCompleteAsync((_, _) -> {}, pools.busy());
        return reply.exceptionally(failure -> {
            if (primary.isActive() && !(Failures.unwrap(failure) instanceof SluiceException)) {
                LOG.error("a request for {} failed", envelope.shard(), failure);
            }
            return ShardReply.of(failure);
        });
    }

    /** The same one each time. */
    synchronized ShardChanges changes() {
        if (changes == null) changes = new ShardChanges(primary, this, scheduler);
        return changes;
    }

    /** Runs short work in a turn. No limit applies. */
    <T> CompletableFuture<T> call(Callable<T> work) {
        CompletableFuture<T> result = new CompletableFuture<>();
        turns.submit(pools.small(), () -> complete(result, work));
        return result;
    }

    /** Such a batch could no longer be sent to another index. */
    boolean isAddingFields() {
        return !reserved.isEmpty();
    }

    /** Under a hold the switch may have happened already, and the target have newer writes. */
    private CompletableFuture<ShardReply> read(WriteEnvelope envelope, ShardRequest.Reads reads, MemoryClaim memory) {
        return inTurn(envelope, () -> {
            Catalog catalog = mappings.forWrites();
            if (reads.addressing().aliases().isEmpty() && !mappings.mayBeFenced())
                return primary.requests().read(reads.operations(), memory);
            if (catalog == null) return mappings.refresh().thenCompose(_ -> read(envelope, reads, memory));
            CompletableFuture<Void> switched = primary.hold().endUnder(catalog);
            if (switched != null) return switched.thenCompose(_ -> read(envelope, reads, memory));
            SluiceException moved = reads.addressing().readRefusalBy(catalog, mappings.indexUuid());
            if (moved == null || reads.operations().stream().allMatch(LeftBehindDelete::isAskedBy))
                return primary.requests().read(reads.operations(), memory);
            return CompletableFuture.completedFuture(ShardReply.Done.refusing(reads.operations(), moved));
        });
    }

    void expire() {
        turns.submit(pools.small(), primary::expire);
    }

    long docsInShard() {
        return primary.docsInShard();
    }

    long indexedBytes() {
        return primary.indexedBytes();
    }

    long delayMillis() {
        return turns.delay().toMillis();
    }

    /** Jobs' steps queue for a turn one at a time, so that other writes never wait for more than one of them. */
    private CompletableFuture<ShardReply> step(WriteEnvelope envelope, ShardRequest.Writes writes) {
        CompletableFuture<Void> over = new CompletableFuture<>();
        return lastStep.getAndSet(over).thenCompose(_ -> {
            try {
                return write(envelope, writes);
            } finally {
                turns.submit(pools.small(), () -> over.complete(null));
            }
        });
    }

    private CompletableFuture<ShardReply> write(WriteEnvelope envelope, ShardRequest.Writes writes) {
        long arrivedMillis = scheduler.millis();
        return inTurn(envelope, () -> {
            CompletableFuture<Void> ahead = reservationOf(writes);
            if (ahead != null) return ahead.thenCompose(_ -> write(envelope, writes));
            return switch (attempt(envelope, writes, Map.of(), LogRoom.Inseparable.NONE)) {
                case Turn.Answered answered -> answered.reply();
                case Turn.NeedsMapping needed -> writeAfterMapping(envelope, writes, needed);
                // It gives up its turn meanwhile, so that gets go on.
                case Turn.NeedsRoom full -> full.room().thenCompose(_ -> write(older(envelope, arrivedMillis), writes));
            };
        });
    }

    private Turn attempt(
            WriteEnvelope envelope,
            ShardRequest.Writes writes,
            Map<Integer, SluiceException> failed,
            LogRoom.Inseparable inseparable)
            throws IOException {
        // Its client may have written something newer since.
        if (isGivenUp(envelope)) return Turn.answered(new ShardReply.NotHere());
        return primary.write(
                writes, envelope.inDoubt(), envelope.waitedMillis() < MAX_DELAY.toMillis(), failed, inseparable);
    }

    private boolean isGivenUp(WriteEnvelope envelope) {
        return postmarks.deadlineOf(envelope).hasPassed();
    }

    private WriteEnvelope older(WriteEnvelope envelope, long sinceMillis) {
        return envelope.afterWaiting(scheduler.millis() - sinceMillis);
    }

    private @Nullable CompletableFuture<Void> reservationOf(ShardRequest.Writes writes) {
        if (reserved.isEmpty()) return null;
        for (Operation operation : writes.operations()) {
            CompletableFuture<Void> ahead = reserved.get(operation.id());
            if (ahead != null) return ahead;
        }
        return null;
    }

    private CompletableFuture<ShardReply> writeAfterMapping(
            WriteEnvelope envelope, ShardRequest.Writes writes, Turn.NeedsMapping needed) {
        CompletableFuture<Void> over = new CompletableFuture<>();
        writes.operations().forEach(operation -> reserved.put(operation.id(), over));
        NewFields fields = new NewFields(mappings, scheduler, writes.operations());
        return learnAndTryAgain(envelope, writes, fields, needed)
                .whenComplete((_, _) -> {
                    writes.operations().forEach(operation -> reserved.remove(operation.id()));
                    over.complete(null);
                })
                .thenCompose(Turn.Answered::reply)
                .handle((reply, failure) -> fields.amend(failure == null ? reply : ShardReply.of(failure)));
    }

    private CompletableFuture<Turn.Answered> learnAndTryAgain(
            WriteEnvelope envelope, ShardRequest.Writes writes, NewFields fields, Turn.NeedsMapping needed) {
        return fields.learn(needed, writes.addressing(), postmarks.deadlineOf(envelope))
                .thenCompose(_ -> tryAgain(envelope, writes, fields));
    }

    /** The batch has been let in once, so the queue's limits do not apply again. */
    private CompletableFuture<Turn.Answered> tryAgain(
            WriteEnvelope envelope, ShardRequest.Writes writes, NewFields fields) {
        long sinceMillis = scheduler.millis();
        CompletableFuture<Turn> turn = new CompletableFuture<>();
        submit(envelope, () -> complete(turn, () -> attempt(envelope, writes, fields.refused(), fields.inseparable())));
        return turn.thenCompose(outcome -> switch (outcome) {
            case Turn.Answered answered -> CompletableFuture.completedFuture(answered);
            case Turn.NeedsMapping more -> learnAndTryAgain(envelope, writes, fields, more);
            case Turn.NeedsRoom full ->
                full.room().thenCompose(_ -> tryAgain(older(envelope, sinceMillis), writes, fields));
        });
    }

    private CompletableFuture<ShardReply> inTurn(WriteEnvelope envelope, Callable<CompletableFuture<ShardReply>> work) {
        if (turns.delay().compareTo(MAX_DELAY) > 0) {
            return CompletableFuture.completedFuture(new ShardReply.Refused(
                    "the shard's primary is over " + MAX_DELAY.toSeconds() + " s behind with its requests"));
        }
        long cost = envelope.request().costBytes();
        if (!queued.tryAcquire(cost))
            return CompletableFuture.completedFuture(new ShardReply.Refused(queued.refusal("the shard's queue")));
        CompletableFuture<CompletableFuture<ShardReply>> result = new CompletableFuture<>();
        submit(envelope, () -> {
            queued.release(cost);
            complete(result, work);
        });
        return result.thenCompose(Function.identity());
    }

    private void submit(WriteEnvelope envelope, Runnable turn) {
        boolean large = envelope.request().costBytes() > InFlight.SMALL_REQUEST_BYTES;
        Executor pool = primary.isBusy() ? pools.busy() : large ? pools.large() : pools.small();
        turns.submit(pool, Duration.ofMillis(envelope.waitedMillis()), () -> {
            turn.run();
            primary.relieveMemory();
        });
    }

    /** Each write is admitted in its own turn, so those of earlier turns are all that an older catalog let in. No limit applies. */
    private CompletableFuture<ShardReply> barrier(WriteEnvelope envelope, ShardRequest.Barrier barrier) {
        CompletableFuture<CompletableFuture<ShardReply>> result = new CompletableFuture<>();
        return mappings.learn(barrier.catalogVersion()).thenCompose(_ -> {
            submit(envelope, () -> complete(result, primary::confirm));
            return result.thenCompose(Function.identity());
        });
    }

    private CompletableFuture<ShardReply> find(WriteEnvelope envelope, ShardRequest.Find find, MemoryClaim memory) {
        // Time on the wire is in no age, so the request began no later than this.
        long begunMillis = scheduler.millis() - envelope.waitedMillis() + ShardReply.Chosen.ROUNDING_MILLIS;
        return aside(
                finds,
                () -> isGivenUp(envelope)
                        ? CompletableFuture.completedFuture(new ShardReply.NotHere())
                        : primary.requests().find(envelope.shard().number(), find, begunMillis, memory));
    }

    private CompletableFuture<ShardReply> merge(ShardRequest.Merge merge) {
        forcedMerges.incrementAndGet();
        return aside(merges, () -> primary.requests().merge(merge))
                .whenComplete((_, _) -> forcedMerges.decrementAndGet());
    }

    /** Runs slow work that needs no turn. */
    private CompletableFuture<ShardReply> aside(TurnQueue queue, Callable<CompletableFuture<ShardReply>> work) {
        CompletableFuture<CompletableFuture<ShardReply>> result = new CompletableFuture<>();
        queue.submit(pools.blocking(), () -> complete(result, work));
        return result.thenCompose(Function.identity());
    }

    private static <T> void complete(CompletableFuture<T> result, Callable<T> work) {
        try {
            result.complete(work.call());
        } catch (Exception | Error e) {
            result.completeExceptionally(e);
        }
    }
}
