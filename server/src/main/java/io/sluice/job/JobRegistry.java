package io.sluice.job;

import io.sluice.binary.Formats;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Knows which jobs may be unfinished. Each has an entry in the catalog from before its record is stored until after that has an ending, so
 * no listing of the bucket, which may be out of date, is needed to find it. model/job-entry.pml checks it. Thread-safe, and not for fibers.
 */
final class JobRegistry {
    static final long POLL_MILLIS = 2;

    private final CatalogService catalogs;
    private final EntryWriter writer;

    /** Release 0.5.0 stores jobs with no entry. None can begin at feature level 3, and one that is resumed gets its entry. */
    private volatile boolean isComplete;

    JobRegistry(CatalogService catalogs, EntryWriter writer) {
        this.writer = writer;
        this.catalogs = catalogs;
    }

    /** As this node last heard. */
    List<Long> known() {
        return catalogs.current().jobIds();
    }

    /** Every job that began before this call and has not ended, and some that have. */
    List<Long> latest(JobStore patient) {
        CompletableFuture<Catalog> read = catalogs.refresh();
        List<Long> older = isComplete ? List.of() : listed(patient);
        await(read, () -> false, patient);
        return Stream.concat(known().stream(), older.stream()).distinct().toList();
    }

    /** The jobs whose orders a listing shows. Only this finds one that has no entry. */
    List<Long> listed(JobStore patient) {
        boolean allHaveEntries = Formats.atLevel(3);
        List<Long> ids = patient.withOrders();
        if (allHaveEntries && known().containsAll(ids)) isComplete = true;
        return ids;
    }

    /** Whether a listing at feature level 3 has yet to show that no job lacks its entry. */
    boolean awaitsListing() {
        return !isComplete && Formats.atLevel(3);
    }

    /** Returns once the entry is stored. */
    void add(long id, JobStore patient) {
        if (!known().contains(id)) await(startAdding(id), () -> known().contains(id), patient);
    }

    CompletableFuture<?> startAdding(long id) {
        return writer.add(id);
    }

    /** For jobs whose records have an ending. One write of the catalog takes them all. */
    void remove(Collection<Long> ids) {
        if (ids.isEmpty()) return;
        Failures.await(catalogs.update(catalog -> catalog.withoutJobs(Set.copyOf(ids))));
    }

    /** Throws {@link CancellationException} if the request fails, or is no longer wanted. */
    private static void await(CompletableFuture<?> request, BooleanSupplier isEnough, JobStore patient) {
        while (!request.isDone() && !isEnough.getAsBoolean() && patient.wanted().getAsBoolean())
            JobRun.sleep(POLL_MILLIS);
        if (isEnough.getAsBoolean() || request.state() == Future.State.SUCCESS) return;
        if (request.state() == Future.State.FAILED
                && request.exceptionNow() instanceof SluiceException refusal
                && refusal.status() < 500) throw refusal;
        throw new CancellationException("the blob store did not answer for the catalog in time");
    }
}
