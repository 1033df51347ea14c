package io.sluice.job.byquery;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import io.sluice.indices.DeletedIndexRetry;
import io.sluice.indices.IndexCreator;
import io.sluice.indices.IndexResolver;
import io.sluice.job.JobFence;
import io.sluice.job.JobRun;
import io.sluice.mapping.Schemas;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.runtime.Deadline;
import io.sluice.write.Outcome;
import io.sluice.write.message.ShardReply;
import io.sluice.write.route.HoldLimit;
import io.sluice.write.route.WriteRouter;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** What a job has from its node. */
public record JobMeans(
        WriteRouter router,
        IndexResolver resolver,
        IndexCreator creator,
        Function<UnaryOperator<UnaryOperator<Catalog>>, IndexCreator> fencedCreators,
        Schemas schemas,
        MemoryBudget memory) {
    static final long RETRY_MILLIS = 250;
    private static final int GETS_PER_REQUEST = 1_500;

    /** For a job that must end with its request. */
    JobMeans until(Deadline deadline) {
        return with((name, _) -> creator.createForWrite(name, deadline));
    }

    /** For a job that another node may take over. */
    JobMeans behind(JobFence fence) {
        return with(fencedCreators.apply(fence::around));
    }

    private JobMeans with(IndexCreator other) {
        return new JobMeans(router, resolver, other, fencedCreators, schemas, memory);
    }

    /** Null if it has been deleted. */
    @Nullable
    IndexMetadata indexOf(ShardId shard) {
        return resolver.cached().byUuid(shard.indexUuid());
    }

    /** Throws the failure of any of the gets. */
    List<Outcome> read(List<WriteRouter.Item> gets, MemoryClaim claim) {
        // A router sends one request's batches for a shard in turn, and each waits for the log.
        List<CompletableFuture<WriteRouter.Results>> sent = gets.stream()
                .gather(Gatherers.windowFixed(GETS_PER_REQUEST))
                .map(some -> router.execute(some, WriteRouter.Refresh.NO, HoldLimit.forReads(), claim))
                .toList();
        List<Outcome> found = sent.stream()
                .flatMap(results -> Failures.await(results).outcomes().stream())
                .toList();
        for (Outcome outcome : found) {
            if (outcome instanceof Outcome.Failed failed) throw failed.cause();
        }
        return found;
    }

    /** Throws the failure, or pauses and gives the number of matches with which to try again. */
    static int fewerAfter(SluiceException failure, int matches) {
        if (!passes(failure) && (failure.status() != 413 || matches == 1)) throw failure;
        JobRun.sleep(RETRY_MILLIS);
        return Math.max(1, matches / 4);
    }

    /** Refreshes what is left of the indices that a job has written to, if it was asked to. A job that has failed needs it too. */
    void refresh(QueryOrder order, JobProgress progress) {
        while (order.refresh()) {
            try {
                Failures.await(router.refresh(progress.shards.keySet().stream()
                        .map(ShardId::indexUuid)
                        .distinct()
                        .map(resolver.cached()::byUuid)
                        .filter(Objects::nonNull)
                        .toList()));
                return;
            } catch (SluiceException e) {
                if (!DeletedIndexRetry.lostAnIndex(e)) throw e;
            }
        }
    }

    /** Throws a 404 if an index that the job writes to by name is gone. */
    void requireNamedIndices(QueryOrder order, JobProgress progress) {
        Catalog catalog = resolver.cached();
        if (order.copy() == null) {
            var _ = order.indices().targets(catalog);
        }
        progress.destinations.uuids.forEach((name, uuid) -> {
            if (catalog.byUuid(uuid) == null) throw SluiceException.indexNotFound(name);
        });
    }

    /** Waits for a reply of that kind, and throws the failure that comes in its place. */
    static <T extends ShardReply> T reply(CompletableFuture<ShardReply> pending, Class<T> kind) {
        ShardReply reply = Failures.await(pending);
        if (reply instanceof ShardReply.Done done)
            throw ((Outcome.Failed) done.outcomes().getFirst()).cause();
        return kind.cast(reply);
    }

    /** Whether the same call may well succeed later. */
    static boolean passes(SluiceException failure) {
        return (failure.status() == 429
                        || failure.type().equals("unavailable_shards_exception")
                        || (failure.status() == 503 && failure.type().equals("cluster_block_exception")))
                && !WriteRouter.mayEndNodes(failure);
    }
}
