package io.sluice.write.rebuild;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Rebuild;
import io.sluice.error.Failures;
import io.sluice.id.ShardId;
import io.sluice.write.LastCopies;
import io.sluice.write.message.FeedState;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import io.sluice.write.route.WriteRouter;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Ends a rebuild at an instant when its target shows every write of its source. Any node may try that at any time, and may die at any
 * step. It blocks.
 *
 * @param change what else the catalog gets at that instant, such as moved aliases
 * @param acceptsLoss whether the target may lack the documents that it has refused
 * @param maxWait for how long a write may be held
 */
public record Switch(
        Feeds.Means means,
        long job,
        BiFunction<Catalog, RebuildIndices, Catalog> change,
        boolean acceptsLoss,
        Duration maxWait) {
    public static final Duration DEFAULT_MAX_WAIT = Duration.ofSeconds(1);

    /** Well below the time after which a write fails. */
    public static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

    private static final long POLL_MILLIS = 2;
    private static final long REFRESH_MILLIS = 5_000;

    /** What came of one try. */
    public enum Result {
        SWITCHED,
        /** It had been switched or cancelled already. */
        ENDED,
        /** Some feed has not caught up, or has no primary. */
        BEHIND,
        REFUSED_DOCUMENTS,
        /** The target did not show the last writes before the next had waited long enough. */
        TOO_SLOW
    }

    /** The refusals are complete only if the feeds had caught up. The last copies are known only if the target shows them. */
    public record Attempt(Result result, List<FeedState.Refusal> refused, LastCopies copies) {
        Attempt(Result result, List<FeedState.Refusal> refused) {
            this(result, refused, LastCopies.NONE);
        }
    }

    /** Throws what the catalog or the change throws. */
    public Attempt attempt() {
        RebuildIndices rebuildIndices = RebuildIndices.of(means.catalog().current(), job);
        if (rebuildIndices == null) return new Attempt(Result.ENDED, List.of());
        // The same steps without the hold show that all can answer, and leave little for the hold.
        Attempt rehearsal = level(rebuildIndices, ShardRequest.Feed.Aim.RETRY_REFUSED);
        if (rehearsal.result() != Result.SWITCHED) return rehearsal;
        try {
            RebuildIndices held = hold();
            if (held == null) return new Attempt(Result.TOO_SLOW, List.of());
            Attempt last = level(held, ShardRequest.Feed.Aim.CATCH_UP);
            return last.result() == Result.SWITCHED && commit(held.rebuild(), last.copies())
                    ? last
                    : new Attempt(Result.TOO_SLOW, List.of());
        } finally {
            if (holding() != null) store(catalog -> Rebuild.released(catalog, job), () -> holding() == null);
        }
    }

    /** Has the target show what the source has now. The result is {@code SWITCHED} if nothing stands in the way. */
    private Attempt level(RebuildIndices rebuildIndices, ShardRequest.Feed.Aim aim) {
        var request = new ShardRequest.Feed(job, rebuildIndices.catalogVersion(), aim, FeedState.START, 0);
        Collection<ShardReply.Fed> answers =
                rebuildIndices.ask(means.router(), _ -> request).values();
        List<FeedState.Refusal> refused =
                answers.stream().flatMap(fed -> fed.state().refused().stream()).toList();
        if (answers.stream().filter(ShardReply.Fed::caughtUp).count()
                < rebuildIndices.source().shards()) return new Attempt(Result.BEHIND, refused);
        // Only now that every feed has caught up is it certain which namesakes stay.
        if (aim == ShardRequest.Feed.Aim.CATCH_UP && refused.stream().anyMatch(FeedState.Refusal::collides))
            return level(rebuildIndices, ShardRequest.Feed.Aim.RETRY_COLLISIONS);
        if (!refused.isEmpty() && !acceptsLoss) return new Attempt(Result.REFUSED_DOCUMENTS, refused);
        Attempt tooSlow = new Attempt(Result.TOO_SLOW, refused);
        List<Long> fedUpTo = answers.stream().map(fed -> fed.state().cursor()).toList();
        CompletableFuture<Attempt> shown = show(rebuildIndices.target(), fedUpTo)
                .handle((copies, failure) -> failure == null ? new Attempt(Result.SWITCHED, refused, copies) : tooSlow);
        return means.scheduler()
                .completeOnTimeout(shown, tooSlow, Math.max(REFRESH_MILLIS, maxWait.toMillis()))
                .join();
    }

    private CompletableFuture<LastCopies> show(IndexMetadata target, List<Long> fedUpTo) {
        Map<ShardId, List<ShardRequest.Refresh>> requests = new LinkedHashMap<>();
        target.shardIds().forEach(shard -> requests.put(shard, List.of(new ShardRequest.Refresh())));
        List<CompletableFuture<ShardReply>> replies = new TreeMap<>(
                        means.router().send(target, requests, WriteRouter.MAX_WAIT))
                .values().stream().map(List::getFirst).toList();
        return CompletableFuture.allOf(replies.toArray(CompletableFuture[]::new))
                .thenApply(_ -> new LastCopies(
                        replies.stream()
                                .map(reply -> ((ShardReply.Done) reply.join()).maxSeqNo())
                                .toList(),
                        fedUpTo,
                        -1));
    }

    /** Null if the hold is over already. */
    private @Nullable RebuildIndices hold() {
        store(
                catalog -> {
                    Rebuild rebuild = catalog.rebuild(job);
                    return rebuild != null && rebuild.stage() == Rebuild.Stage.BUILDING
                            ? catalog.with(rebuild.holding(maxWait.toMillis()))
                            : catalog;
                },
                () -> holding() != null);
        return holding();
    }

    private @Nullable RebuildIndices holding() {
        RebuildIndices rebuildIndices = RebuildIndices.of(means.catalog().current(), job);
        return rebuildIndices != null && rebuildIndices.rebuild().stage() == Rebuild.Stage.HOLDING
                ? rebuildIndices
                : null;
    }

    /** Under a later hold than that one, the source may have taken more writes. */
    private boolean commit(Rebuild held, LastCopies copies) {
        Rebuild switched = held.at(Rebuild.Stage.SWITCHED);
        AtomicBoolean applied = new AtomicBoolean();
        BooleanSupplier isStored =
                () -> switched.equals(means.catalog().current().rebuild(job));
        return store(
                        catalog -> {
                            applied.set(held.equals(catalog.rebuild(job)));
                            if (!applied.get()) return catalog;
                            Catalog noted = catalog.with(copies.after(catalog)
                                    .notedIn(
                                            RebuildIndices.require(catalog, job).target()));
                            return change.apply(noted.with(switched), RebuildIndices.require(noted, job));
                        },
                        isStored)
                || applied.get();
    }

    /**
     * Waits until a change has ended or is seen to be stored, and says whether it was seen. Its end waits for every node to hear of it,
     * which held writes need not.
     */
    private boolean store(UnaryOperator<Catalog> edit, BooleanSupplier isStored) {
        CompletableFuture<?> told = means.catalog().update(edit);
        while (!told.isDone()) {
            if (isStored.getAsBoolean()) return true;
            means.scheduler().pause(POLL_MILLIS);
        }
        Failures.await(told);
        return false;
    }
}
