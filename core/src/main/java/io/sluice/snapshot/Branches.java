package io.sluice.snapshot;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.ChangeTerms;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.RetentionHolds;
import io.sluice.error.SluiceException;
import io.sluice.format.Owner;
import io.sluice.history.HistorySummary;
import io.sluice.history.RewindPlan;
import io.sluice.runtime.Fibers;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Makes a new index on the objects of a live one: a clone as it is now, or a rewind as it was. Each is a snapshot and a restore in one
 * job, which keeps cleanup away until the loan is in the catalog. Any thread may call it, and no call blocks.
 */
public final class Branches {
    private final Fibers fibers;
    private final CatalogService catalogs;
    private final SnapshotJobs jobs;
    private final Snapshots snapshots;

    /**
     * The index to make.
     *
     * @param adding is given a copy of the source under the new name and uuid, on a worker thread. Its result adds that to a catalog,
     *     or throws if it cannot take it
     */
    public record Offshoot(String name, String uuid, Function<IndexMetadata, UnaryOperator<Catalog>> adding) {}

    private record Past(IndexMetadata source, List<Restoration.Origin> shards) {}

    Branches(Fibers fibers, CatalogService catalogs, SnapshotJobs jobs, Snapshots snapshots) {
        this.fibers = fibers;
        this.catalogs = catalogs;
        this.jobs = jobs;
        this.snapshots = snapshots;
    }

    /** One for each shard. The index has a retention. */
    public CompletableFuture<List<HistorySummary>> summaries(IndexMetadata index, HistorySummary.Span span) {
        return snapshots.offFiber(
                () -> snapshots.primaries().whileExists(index, catalogs).summaries(index, span));
    }

    /** Completes once the new index is in the catalog. It has every write that was acknowledged before this call. */
    public CompletableFuture<CatalogService.Change> cloneOf(IndexMetadata source, Offshoot target) {
        return snapshots.offFiber(() -> branch(source, target, job -> {
            List<PinnedShard> pinned = snapshots
                    .primariesFor(job)
                    .whileExists(source, catalogs)
                    .pin(List.of(source))
                    .get(source.uuid());
            // Read after the checkpoints were made, so that the mapping has every field that they use.
            IndexMetadata latest = fibers.await(catalogs.refresh()).byUuid(source.uuid());
            if (latest == null) throw SluiceException.indexNotFound(source.name());
            return new Past(latest, Restoration.Origin.at(Objects.requireNonNull(pinned)));
        }));
    }

    /**
     * Completes once the new index is in the catalog. Its first primaries then replay the chapters.
     *
     * @param onClockWentBack is given the shards whose stamps pass the instant more than once, if there are any. It runs on a worker
     *     thread before the index can exist, so that it can save them
     */
    public CompletableFuture<CatalogService.Change> rewind(
            IndexMetadata source, long instantMillis, Offshoot target, Consumer<List<Integer>> onClockWentBack) {
        return snapshots.offFiber(() -> branch(source, target, job -> {
            List<RewindPlan.Found> ways = new ArrayList<>();
            for (RewindPlan way :
                    snapshots.primariesFor(job).whileExists(source, catalogs).waysBack(source, instantMillis)) {
                switch (way) {
                    case RewindPlan.Found found -> ways.add(found);
                    case RewindPlan.Lacking lacking ->
                        throw SluiceException.illegalArgument("cannot rewind [" + source.name() + "][" + ways.size()
                                + "] to " + Instant.ofEpochMilli(instantMillis) + ": " + lacking.reason());
                }
            }
            List<Integer> unsure = IntStream.range(0, ways.size())
                    .filter(shard -> ways.get(shard).clockWentBack())
                    .boxed()
                    .toList();
            if (!unsure.isEmpty()) {
                var _ = fibers.call(() -> {
                    onClockWentBack.accept(unsure);
                    return true;
                });
            }
            return new Past(
                    new PastDefinitions(fibers, snapshots.requestsFor(job), source)
                            .lend(ways, instantMillis, target.uuid()),
                    ways.stream()
                            .map(way -> new Restoration.Origin(
                                    new PinnedShard(
                                            way.start().checkpoint(),
                                            way.start().keys()),
                                    new Owner.Rewind(way.chapters(), way.untilMillis())))
                            .toList());
        }));
    }

    private CatalogService.Change branch(
            IndexMetadata source, Offshoot target, Function<RetentionHolds.Job, Past> find) {
        long now = fibers.wallMillis();
        RetentionHolds.Job job = jobs.newJob(
                source.copy(target.name(), target.uuid(), now).shardIds(),
                catalogs.current().holds().andLenders(source.uuid()));
        UnaryOperator<Catalog> start = catalog -> {
            if (catalog.byUuid(source.uuid()) == null) throw SluiceException.indexNotFound(source.name());
            return catalog;
        };
        return jobs.run(job, start, ChangeTerms.NONE, () -> {
            Past past = find.apply(job);
            IndexMetadata index = past.source().copy(target.name(), target.uuid(), now);
            UnaryOperator<Catalog> add = fibers.call(() -> target.adding().apply(index));
            RetentionHolds.Loan loan =
                    new Restoration(fibers, snapshots.requestsFor(job)).prepare(past.shards(), index);
            return catalog -> {
                Catalog next = add.apply(catalog);
                return next.with(next.holds().with(loan));
            };
        });
    }
}
