package io.sluice.catalog;

import io.sluice.id.ShardId;
import io.sluice.schema.Tag;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The catalog's snapshots, their jobs and the restored indices' loans. Cleaners see them as pins, through {@link CatalogPins}.
 *
 * @param snapshots oldest first
 * @param jobs the snapshots and restores that are under way. Each keeps all objects of the indices that it may read.
 */
public record RetentionHolds(List<SnapshotEntry> snapshots, List<Job> jobs, List<Loan> loans) {
    public static final RetentionHolds NONE = new RetentionHolds(List.of(), List.of(), List.of());

    public static final int MAX_SNAPSHOTS = 500;

    /**
     * Work that one node is doing.
     *
     * @param id a snapshot's is its uuid
     * @param prepared the shards that a restore is setting up, which must be retired if it fails
     * @param scope the uuids of the indices whose objects it may come to pin. A snapshot's entry names those instead. Any other job with
     *     none, as at feature level 2, may pin any
     */
    public record Job(
            String id,
            String node,
            List<ShardId> prepared,
            @Tag(1) List<String> scope) {}

    /** A restored index, and the indices among whose objects it started. All are given by uuid. */
    public record Loan(String borrower, List<String> lenders) {}

    public RetentionHolds {
        snapshots = List.copyOf(snapshots);
        jobs = List.copyOf(jobs);
        loans = List.copyOf(loans);
    }

    public Optional<SnapshotEntry> snapshot(String name) {
        return snapshots.stream().filter(entry -> entry.name().equals(name)).findFirst();
    }

    public boolean lists(String snapshotUuid) {
        return snapshots.stream().anyMatch(entry -> entry.uuid().equals(snapshotUuid));
    }

    public boolean runs(String jobId) {
        return jobs.stream().anyMatch(job -> job.id().equals(jobId));
    }

    /** The uuids of the index and of those that it borrows from. */
    public Stream<String> andLenders(String indexUuid) {
        return Stream.concat(
                Stream.of(indexUuid),
                loans.stream()
                        .filter(loan -> loan.borrower().equals(indexUuid))
                        .flatMap(loan -> loan.lenders().stream()));
    }

    public RetentionHolds with(SnapshotEntry entry) {
        return new RetentionHolds(plus(snapshots, entry), jobs, loans);
    }

    public RetentionHolds with(Job job) {
        return new RetentionHolds(snapshots, plus(jobs, job), loans);
    }

    public RetentionHolds with(Loan loan) {
        return new RetentionHolds(snapshots, jobs, plus(loans, loan));
    }

    /** One that is still being taken stops. */
    public RetentionHolds without(SnapshotEntry entry) {
        return new RetentionHolds(
                minus(snapshots, other -> other.uuid().equals(entry.uuid())),
                minus(jobs, job -> job.id().equals(entry.uuid())),
                loans);
    }

    /** Ends a job, and if it is a snapshot's, gives that its outcome. */
    public RetentionHolds ended(String jobId, SnapshotEntry.State outcome, String reason, long nowMillis) {
        return new RetentionHolds(
                snapshots.stream()
                        .map(entry -> entry.uuid().equals(jobId) ? entry.ended(outcome, reason, nowMillis) : entry)
                        .toList(),
                minus(jobs, job -> job.id().equals(jobId)),
                loans);
    }

    /** For a snapshot that has succeeded without some of its indices. */
    public RetentionHolds leavingOut(String snapshotUuid, List<IndexMetadata> indices, String why) {
        return new RetentionHolds(
                snapshots.stream()
                        .map(entry -> entry.uuid().equals(snapshotUuid) ? entry.without(indices, why) : entry)
                        .toList(),
                jobs,
                loans);
    }

    RetentionHolds withoutLoansTo(Predicate<String> gone) {
        return new RetentionHolds(snapshots, jobs, minus(loans, loan -> gone.test(loan.borrower())));
    }

    private static <T> List<T> plus(List<T> items, T item) {
        return Stream.concat(items.stream(), Stream.of(item)).toList();
    }

    private static <T> List<T> minus(List<T> items, Predicate<T> dropped) {
        return items.stream().filter(dropped.negate()).toList();
    }
}
