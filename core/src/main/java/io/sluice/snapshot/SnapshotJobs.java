package io.sluice.snapshot;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.ChangeTerms;
import io.sluice.catalog.RetentionHolds;
import io.sluice.catalog.SnapshotEntry;
import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import io.sluice.id.Uuids;
import io.sluice.runtime.Fibers;
import io.sluice.schema.OneField;
import io.sluice.transport.Broadcast;
import io.sluice.transport.Transport;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The snapshots and restores that this node is working on, and the end of those whose node has died. For fibers only. */
final class SnapshotJobs {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotJobs.class);
    /** The reply lists the ids of the node's jobs. */
    private static final Transport.Action RUNNING = new Transport.Action("snapshot.jobs", Transport.Lane.CONTROL);
    /** A job holds up cleanup, so it must end even if a shard cannot publish or the store refuses one of its requests. */
    static final long LONGEST_MILLIS = 600_000;

    private final Fibers fibers;
    private final CatalogService catalogs;
    private final Transport transport;
    private final String node;
    /** When each began, by its id. */
    private final Map<String, Long> running = new TreeMap<>();

    private Set<String> suspects = Set.of();

    SnapshotJobs(Fibers fibers, CatalogService catalogs, Transport transport, String node) {
        this.fibers = fibers;
        this.catalogs = catalogs;
        this.transport = transport;
        this.node = node;
        transport.register(RUNNING, (_, _) -> fibers.supply(() -> OneField.of(running.keySet())));
    }

    RetentionHolds.Job newJob(List<ShardId> prepared, Stream<String> scope) {
        return new RetentionHolds.Job(
                Uuids.next(fibers.random()), node, prepared, scope.distinct().toList());
    }

    /**
     * Enters a job into the catalog along with a change, does it, and stores the change that it returns if the job is still
     * listed by then. If any of that throws, the job is given up.
     *
     * @param terms of the first change. A job that has begun in time may take longer.
     */
    CatalogService.Change run(
            RetentionHolds.Job job,
            UnaryOperator<Catalog> start,
            ChangeTerms terms,
            Supplier<UnaryOperator<Catalog>> work) {
        running.put(job.id(), fibers.millis());
        try {
            fibers.await(catalogs.update(
                    catalog -> {
                        Catalog started = start.apply(catalog);
                        return started.with(started.holds().with(job));
                    },
                    terms));
            UnaryOperator<Catalog> finish = work.get();
            long now = fibers.wallMillis();
            return fibers.await(catalogs.update(catalog -> {
                requireListed(catalog, job);
                return finish.apply(
                        catalog.with(catalog.holds().ended(job.id(), SnapshotEntry.State.SUCCESS, "", now)));
            }));
        } catch (RuntimeException e) {
            boolean listed = catalogs.current().holds().runs(job.id());
            RuntimeException failure = !(e instanceof CancellationException)
                    ? e
                    : listed
                            ? failure("its shards were not stored within " + LONGEST_MILLIS / 60_000 + " minutes")
                            : unlisted();
            if (listed) giveUp(job, String.valueOf(failure.getMessage()));
            throw failure;
        } finally {
            running.remove(job.id());
        }
    }

    /** Whether the job's requests are still wanted. */
    boolean isWanted(RetentionHolds.Job job) {
        Long startedAt = running.get(job.id());
        return startedAt != null
                && fibers.millis() - startedAt < LONGEST_MILLIS
                && catalogs.current().holds().runs(job.id());
    }

    static void requireListed(Catalog catalog, RetentionHolds.Job job) {
        if (!catalog.holds().runs(job.id())) throw unlisted();
    }

    static SluiceException failure(String reason) {
        return new SluiceException(503, "snapshot_exception", reason);
    }

    private static SluiceException unlisted() {
        return failure("it was deleted, or its node was taken for dead");
    }

    /** Gives up the jobs that their nodes have twice in a row not known. A mistake only makes one fail. */
    void endOrphans() {
        List<RetentionHolds.Job> jobs = catalogs.current().holds().jobs();
        List<String> nodes =
                jobs.stream().map(RetentionHolds.Job::node).distinct().toList();
        List<String> claimed = fibers.await(Broadcast.call(transport, nodes, RUNNING, new byte[0])).values().stream()
                .flatMap(reply -> OneField.strings(reply).stream())
                .toList();
        Set<String> unclaimed = new HashSet<>();
        for (RetentionHolds.Job job : jobs) {
            if (claimed.contains(job.id())) continue;
            unclaimed.add(job.id());
            if (suspects.contains(job.id())) giveUp(job, "the node [" + job.node() + "] stopped working on it");
        }
        suspects = unclaimed;
    }

    /** If this fails too, {@link #endOrphans} does it later. */
    private void giveUp(RetentionHolds.Job job, String reason) {
        LOG.warn("giving up the snapshot or restore {}: {}", job.id(), reason);
        long now = fibers.wallMillis();
        fibers.waitFor(catalogs.update(catalog -> catalog.withFailed(job, reason, now)), Fibers.FOREVER);
    }
}
