package io.sluice.indices.metadata;

import io.sluice.catalog.AlreadyExistsException;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogRules;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.ChangeTerms;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Rebuild;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Deadline;
import io.sluice.runtime.Moment;
import io.sluice.runtime.SafetyTimes;
import io.sluice.write.route.WriteRouter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Stores an operator's change to the catalog, and sees to it that indices which the change removes stop taking writes. */
public final class CatalogEditor {
    public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

    private static final Executor BEFORE_TELLING_AGAIN = CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS);
    private static final Executor AFTER_A_LEASE =
            CompletableFuture.delayedExecutor(SafetyTimes.CATALOG_LEASE, TimeUnit.MILLISECONDS);

    private final CatalogService catalogs;
    private final WriteRouter writes;
    private final Judge judge;

    /** Throws if a change is not to be stored. If it cannot tell yet it says when it can, and otherwise it returns null. */
    public interface Judge {
        @Nullable
        CompletableFuture<?> judge(Catalog before, Catalog after);
    }

    /** Takes a change out of its batch, which must not wait. */
    private static final class UndecidedException extends RuntimeException {
        final transient CompletableFuture<?> decidable;

        UndecidedException(CompletableFuture<?> decidable) {
            this.decidable = decidable;
        }
    }

    /** A change in the bucket, and the indices that may still be taking writes which it forbids. */
    public record Stored(CatalogService.Change change, List<IndexMetadata> narrowed) {}

    /** For changes that make no index name a set of synonyms. */
    public CatalogEditor(CatalogService catalogs, WriteRouter writes) {
        this(catalogs, writes, (_, _) -> null);
    }

    public CatalogEditor(CatalogService catalogs, WriteRouter writes, Judge judge) {
        this.judge = judge;
        this.catalogs = catalogs;
        this.writes = writes;
    }

    /** Throws a 403 for an index whose definition may not change. */
    public static IndexMetadata changeable(IndexMetadata index) {
        if (!isReadOnly(index)) return index;
        throw new SluiceException(
                403,
                "cluster_block_exception",
                "index [" + index.name() + "] blocked by: [FORBIDDEN/5/index read-only (api)];");
    }

    /** The catalog without the index. The target of its rebuild may be all that is left of it, and so is closed but not deleted. */
    public static Catalog withDeleted(Catalog catalog, IndexMetadata index) {
        Rebuild rebuild = catalog.rebuildFrom(index.uuid());
        // The block of a follower or a fenced index cannot be lifted here.
        boolean ownsBlock = index.region() == null || index.region().leads();
        return (rebuild == null ? catalog : rebuild.closeTarget(catalog))
                .without(ownsBlock ? changeable(index) : index);
    }

    /** One whose definition is damaged can still be deleted. A change to that fails where it reads it. */
    public static boolean isReadOnly(IndexMetadata index) {
        return index.definition().damage() == null
                && index.settings().path("blocks").path("read_only").asBoolean();
    }

    /** Stores the change, retires the shards that it removes, and completes with its {@link #acknowledgment}. */
    public CompletableFuture<Boolean> edit(Narrowing change, ChangeTerms terms, Duration timeout) {
        List<ShardId> removed = new CopyOnWriteArrayList<>();
        UnaryOperator<Catalog> notingRemovals = before -> {
            Catalog after = change.apply(before);
            Set<ShardId> removedEarlier = Set.copyOf(before.deleted());
            removed.clear();
            removed.addAll(after.deleted().stream()
                    .filter(shard -> !removedEarlier.contains(shard))
                    .toList());
            return after;
        };
        return update(notingRemovals, terms)
                .thenCompose(stored -> retire(removed, timeout)
                        .thenCombine(
                                acknowledgment(new Stored(stored, change.indices()), timeout), Boolean::logicalAnd));
    }

    public CatalogRules rules() {
        return catalogs.rules();
    }

    /** Runs the check that comes before a job. It may block, since "already exists" holds only once no earlier change can land. */
    public void checkAhead(ChangeTerms terms, Catalog seen, Consumer<Catalog> check) {
        try {
            check.accept(seen);
        } catch (AlreadyExistsException _) {
            UnaryOperator<Catalog> again = latest -> {
                check.accept(latest);
                return latest;
            };
            Failures.await(update(again, terms));
        }
    }

    public CompletableFuture<Stored> store(Narrowing change, ChangeTerms terms) {
        return update(change, terms).thenApply(stored -> new Stored(stored, change.indices()));
    }

    /** For a step of a job, which has a time of its own. */
    public CompletableFuture<Stored> store(Narrowing change, Duration timeout) {
        return store(change, within(timeout));
    }

    private static ChangeTerms within(Duration timeout) {
        return ChangeTerms.onTheWay(Deadline.after(Moment.now(Clock.SYSTEM), timeout));
    }

    private CompletableFuture<CatalogService.Change> update(UnaryOperator<Catalog> change, ChangeTerms terms) {
        long leftMillis = Math.max(0, terms.deadline().leftMillis());
        return updateOnceJudged(change, terms)
                .exceptionallyCompose(this::afterFinishingEarlierTry)
                .orTimeout(leftMillis, TimeUnit.MILLISECONDS)
                .exceptionally(failure -> {
                    Throwable cause = Failures.unwrap(failure);
                    if (cause instanceof SluiceException refusal) throw refusal;
                    throw new SluiceException(
                            503,
                            Deadline.TIMED_OUT,
                            "the change was not confirmed by the blob store, and may or may not take effect: "
                                    + (cause instanceof TimeoutException
                                            ? "it gave no answer in " + leftMillis + " ms"
                                            : cause.getMessage()));
                });
    }

    private CompletableFuture<CatalogService.Change> updateOnceJudged(
            UnaryOperator<Catalog> change, ChangeTerms terms) {
        UnaryOperator<Catalog> judged = before -> {
            Catalog after = change.apply(before);
            CompletableFuture<?> decidable = judge.judge(before, after);
            if (decidable != null) throw new UndecidedException(decidable);
            return after;
        };
        return catalogs.update(judged, terms)
                .exceptionallyCompose(failure -> Failures.unwrap(failure) instanceof UndecidedException undecided
                        ? undecided.decidable.thenCompose(_ -> updateOnceJudged(change, terms))
                        : CompletableFuture.failedFuture(failure));
    }

    /**
     * For a change that a job will store later, by other means. It fails if the judge would refuse it now. Whatever else is wrong with
     * the change is left to the job, which has the latest catalog.
     */
    public CompletableFuture<?> judgeAhead(UnaryOperator<Catalog> change) {
        Catalog before = catalogs.current();
        Catalog after;
        try {
            after = change.apply(before);
        } catch (SluiceException _) {
            after = before;
        }
        return Objects.requireNonNullElse(judge.judge(before, after), CompletableFuture.completedFuture(true));
    }

    /**
     * To a client that sends a change again, "not found" and "exists" say that its first try is done. The node that stored that one
     * may have died before it told anybody.
     */
    private CompletableFuture<CatalogService.Change> afterFinishingEarlierTry(Throwable failure) {
        CompletableFuture<CatalogService.Change> refused = CompletableFuture.failedFuture(failure);
        if (!(Failures.unwrap(failure) instanceof SluiceException refusal) || !ChangeTerms.findsItDone(refusal))
            return refused;
        List<ShardId> deleted = catalogs.current().deleted();
        return catalogs.update(UnaryOperator.identity()).thenCompose(told -> {
            boolean knownToAll = told.acknowledged() && !told.missesAbsent() && catalogs.knowsMembers();
            if (knownToAll || deleted.isEmpty() || refusal.status() != 404) return refused;
            return catalogs.retire(deleted).thenCompose(_ -> refused);
        });
    }

    /**
     * Whether, in time, every live node has the change and no write that it forbids can land. A node that was slow is told
     * again, until it answers or is no longer live.
     */
    public CompletableFuture<Boolean> acknowledgment(Stored stored, Duration timeout) {
        CompletableFuture<Boolean> known = new CompletableFuture<>();
        tellUntil(known, stored.change());
        return known.completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
                .thenCombine(writes.settle(stored.narrowed(), timeout), Boolean::logicalAnd);
    }

    /** The same for a change that this node has stored by other means. */
    public CompletableFuture<Boolean> acknowledgment(Duration timeout) {
        return update(UnaryOperator.identity(), within(timeout))
                .thenCompose(told -> acknowledgment(new Stored(told, List.of()), timeout))
                .exceptionally(_ -> false);
    }

    private void tellUntil(CompletableFuture<Boolean> acknowledged, CatalogService.Change last) {
        if (last.acknowledged() && last.missesAbsent()) {
            // A lease runs from the controller's last word to that node, which may have come long after the change was
            // stored.
            AFTER_A_LEASE.execute(() -> tellUntil(acknowledged, new CatalogService.Change(true)));
        } else if (last.acknowledged() && catalogs.knowsMembers()) {
            acknowledged.complete(true);
        } else if (!acknowledged.isDone()) {
            BEFORE_TELLING_AGAIN.execute(() -> catalogs.update(UnaryOperator.identity())
                    .whenComplete((next, failure) ->
                            tellUntil(acknowledged, failure == null ? next : new CatalogService.Change(false))));
        }
    }

    private CompletableFuture<Boolean> retire(List<ShardId> shards, Duration timeout) {
        if (shards.isEmpty()) return CompletableFuture.completedFuture(true);
        return catalogs.retire(List.copyOf(shards))
                .handle((_, failure) -> failure == null)
                .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** The catalog with each of the indices changed, or the same catalog if none of them is. */
    public static Catalog changeEach(
            Catalog catalog, List<IndexMetadata> indices, UnaryOperator<IndexMetadata> change) {
        List<IndexMetadata> changed = new ArrayList<>();
        for (IndexMetadata index : indices) {
            IndexMetadata next = change.apply(index);
            if (!next.equals(index)) changed.add(next);
        }
        return catalog.withAll(changed);
    }
}
