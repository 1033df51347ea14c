package io.sluice.write.primary;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.runtime.Scheduler;
import io.sluice.write.InFlight;
import io.sluice.write.message.Envelope;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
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

    private static final int MAX_MAPPING_ROUNDS = 8;
    private static final long MAPPING_TIMEOUT_MILLIS = 10_000;

    private final PrimaryShard primary;
    private final Mappings mappings;
    private final Scheduler scheduler;
    private final Pools pools;
    private final TurnQueue turns;
    private final TurnQueue merges;
    private final TurnQueue finds;
    private final InFlight queued = new InFlight(MAX_QUEUED_BYTES);
    private final AtomicInteger forcedMerges = new AtomicInteger();

    /** Large batches have fewer threads than there are cores, and none of those of the small ones. */
    record Pools(Executor small, Executor large, Executor blocking) {}

    ShardQueue(PrimaryShard primary, Mappings mappings, Scheduler scheduler, Pools pools) {
        this.primary = primary;
        this.mappings = mappings;
        this.scheduler = scheduler;
        this.pools = pools;
        this.turns = new TurnQueue(scheduler, 1);
        this.merges = new TurnQueue(scheduler, 1);
        this.finds = new TurnQueue(scheduler, 1);
    }

    boolean serves(PrimaryShard candidate) {
        return primary == candidate;
    }

    /** The future never fails. */
    CompletableFuture<ShardReply> handle(Envelope envelope) {
        CompletableFuture<ShardReply> reply = switch (envelope.request()) {
            case ShardRequest.Writes writes -> write(envelope, writes, Map.of(), 0);
            case ShardRequest.Reads reads -> inTurn(envelope, () -> primary.read(reads.operations()));
            case ShardRequest.AwaitVisible await -> primary.awaitVisible(await.seqNo(), await.publishNow());
            case ShardRequest.Refresh _ -> primary.refresh();
            case ShardRequest.Find find -> aside(finds, () -> primary.find(find));
            case ShardRequest.Merge merge -> merge(merge);
            case ShardRequest.Stats _ ->
                CompletableFuture.completedFuture(new ShardReply.Counted(primary.stats(forcedMerges.get())));
        };
        return reply.exceptionally(failure -> {
            if (primary.isActive() && !(Failures.unwrap(failure) instanceof SluiceException)) {
                LOG.error("a request for {} failed", envelope.shard(), failure);
            }
            return ShardReply.of(failure);
        });
    }

    void expire() {
        turns.submit(pools.small(), primary::expire);
    }

    private CompletableFuture<ShardReply> write(
            Envelope envelope, ShardRequest.Writes writes, Map<Integer, SluiceException> failed, int round) {
        long arrivedMillis = scheduler.millis();
        return inTurn(envelope, () -> {
            CompletableFuture<Void> room = primary.room();
            if (room.isDone() || envelope.waitedMillis() > MAX_DELAY.toMillis())
                return apply(envelope, writes, failed, round);
            // It gives up its turn meanwhile, so that gets go on.
            return room.thenCompose(
                    _ -> write(envelope.afterWaiting(scheduler.millis() - arrivedMillis), writes, failed, round));
        });
    }

    private CompletableFuture<ShardReply> apply(
            Envelope envelope, ShardRequest.Writes writes, Map<Integer, SluiceException> failed, int round)
            throws IOException {
        return switch (primary.write(writes, envelope.inDoubt(), failed)) {
            case PrimaryShard.Turn.Answered answered -> answered.reply();
            case PrimaryShard.Turn.NeedsMapping needed ->
                learnMapping(needed.additions(), round).thenCompose(refused -> {
                    Map<Integer, SluiceException> all = new HashMap<>(failed);
                    all.putAll(refused);
                    return write(envelope, writes, all, round + 1);
                });
        };
    }

    private CompletableFuture<Map<Integer, SluiceException>> learnMapping(
            Map<Integer, ObjectNode> additions, int round) {
        if (round == MAX_MAPPING_ROUNDS)
            throw SluiceException.rejected("the index's mapping keeps changing, or the index is being deleted");
        CompletableFuture<Map<Integer, SluiceException>> learned = additions.isEmpty()
                ? mappings.catalog().refresh().thenApply(_ -> Map.of())
                : mappings.extend(additions);
        return scheduler.orTimeout(learned, MAPPING_TIMEOUT_MILLIS).exceptionally(failure -> {
            throw SluiceException.rejected("the index's mapping could not be read or extended, so nothing was applied: "
                    + Failures.unwrap(failure));
        });
    }

    private CompletableFuture<ShardReply> inTurn(Envelope envelope, Callable<CompletableFuture<ShardReply>> work) {
        if (turns.delay().compareTo(MAX_DELAY) > 0) {
            return CompletableFuture.completedFuture(new ShardReply.Refused(
                    "the shard's primary is over " + MAX_DELAY.toSeconds() + " s behind with its requests"));
        }
        long cost = envelope.request().costBytes();
        if (!queued.tryAcquire(cost))
            return CompletableFuture.completedFuture(new ShardReply.Refused(queued.refusal("the shard's queue")));
        CompletableFuture<CompletableFuture<ShardReply>> result = new CompletableFuture<>();
        Executor pool = cost > InFlight.SMALL_REQUEST_BYTES ? pools.large() : pools.small();
        turns.submit(pool, Duration.ofMillis(envelope.waitedMillis()), () -> {
            queued.release(cost);
            complete(result, work);
            primary.relieveMemory();
        });
        return result.thenCompose(Function.identity());
    }

    private CompletableFuture<ShardReply> merge(ShardRequest.Merge merge) {
        forcedMerges.incrementAndGet();
        return aside(merges, () -> primary.merge(merge)).whenComplete((_, _) -> forcedMerges.decrementAndGet());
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
