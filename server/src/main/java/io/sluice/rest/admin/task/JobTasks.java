package io.sluice.rest.admin.task;

import io.sluice.access.ApiKey;
import io.sluice.access.IndexPrivilege;
import io.sluice.binary.CorruptDataException;
import io.sluice.error.SluiceException;
import io.sluice.job.JobRecord;
import io.sluice.job.JobService;
import io.sluice.job.branch.BranchJobs;
import io.sluice.job.rebuild.RebuildOrder;
import io.sluice.load.Caller;
import io.sluice.rest.RestRequest;
import io.sluice.runtime.Deadline;
import io.sluice.security.User;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;

/** Long jobs as tasks. A job's id names the node that took its request, whichever runs it now. */
public record JobTasks(JobService jobs, User viewer) implements TaskSource {
    /** What stands among the silent nodes if the jobs cannot be read. */
    private static final String STORE = "_blob_store";

    public JobTasks(JobService jobs) {
        this(jobs, User.ANYONE);
    }

    @Override
    public TaskSource seenBy(User sender) {
        return new JobTasks(jobs, sender);
    }

    @Override
    public CompletableFuture<Found> find(TaskFilter filter) {
        return each(filter, Optional::of);
    }

    @Override
    public CompletableFuture<Found> cancel(TaskFilter filter, Deadline deadline) {
        return each(
                filter, job -> jobs.wish(job.label().id(), deadline, old -> new JobRecord.Wishes(old.rate(), true)));
    }

    @Override
    public CompletableFuture<Found> rethrottle(TaskFilter filter, double rate, Deadline deadline) {
        return each(
                filter,
                job -> jobs.wish(job.label().id(), deadline, old -> new JobRecord.Wishes(rate, old.cancelled())));
    }

    /** Reads {@code requests_per_second}. */
    public static double rate(RestRequest request) {
        String text = request.param("requests_per_second", "-1");
        try {
            double rate = Float.parseFloat(text) == Float.POSITIVE_INFINITY
                    ? JobRecord.Wishes.UNLIMITED
                    : Double.parseDouble(text);
            if (rate > 0 || rate == JobRecord.Wishes.UNLIMITED) return rate;
        } catch (NumberFormatException _) {
            // It is refused below.
        }
        throw SluiceException.illegalArgument(
                "[requests_per_second] must be a float greater than 0. Use -1 to disable throttling.");
    }

    private CompletableFuture<Found> each(TaskFilter filter, Function<JobRecord, Optional<JobRecord>> step) {
        Long id = filter.number();
        if (jobs.actions().stream().noneMatch(filter::matchesAction) || (id != null && !JobRecord.Label.mayBeId(id)))
            return CompletableFuture.completedFuture(new Found(List.of(), List.of()));
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        Stream<JobRecord> found = id == null ? jobs.unfinished().stream() : jobs.find(id).stream();
                        return new Found(
                                found.filter(job -> job.reportsLoss() || filter.matches(describe(job, filter)))
                                        .flatMap(job -> step.apply(job).stream())
                                        .map(job -> describe(job, filter))
                                        .toList(),
                                List.of());
                    } catch (CancellationException _) {
                        return new Found(List.of(), List.of(STORE));
                    } catch (CorruptDataException e) {
                        throw new SluiceException(503, "blob_store_exception", String.valueOf(e.getMessage()));
                    }
                },
                Thread::startVirtualThread);
    }

    /**
     * A key takes over the jobs that were kept for one that was no stronger. And whoever could send a rebuild or rewind again, and would
     * get its task, may use that id.
     */
    private boolean isTakenOver(JobRecord.Label job, TaskFilter filter) {
        if (viewer.role() != null || viewer.isAdmin()) return false;
        ApiKey key = jobs.keyOf(job);
        if (key != null
                && key.isRevoked()
                && !key.cancelsJobs()
                && viewer.grants().lackOf(key.grants()) == null) return true;
        if (filter.number() == null
                || !List.of(RebuildOrder.ACTION, BranchJobs.REWIND).contains(job.action())) return false;
        return Stream.of(IndexPrivilege.READ, IndexPrivilege.WRITE, IndexPrivilege.MANAGE)
                .map(viewer.grants()::scope)
                .allMatch(scope -> scope.covers(RebuildOrder.sourceIn(job.description()))
                        && scope.covers(RebuildOrder.targetIn(job.description())));
    }

    private TaskState describe(JobRecord job, TaskFilter filter) {
        JobRecord.Label label = job.label();
        JobRecord.Ending ending = job.ending();
        long untilMillis = ending == null ? System.currentTimeMillis() : ending.atMillis();
        return new TaskState(
                // Such a job is found only by its task's id, which has the node.
                job.reportsLoss() ? String.join(",", filter.nodes()) : label.origin(),
                label.id(),
                label.action(),
                label.description(),
                label.startMillis(),
                TimeUnit.MILLISECONDS.toNanos(Math.max(0, untilMillis - label.startMillis())),
                isTakenOver(label, filter) ? new Caller(viewer.name(), "", "") : label.caller(),
                job.wishes().cancelled(),
                job.progress()
                        .status()
                        .deepCopy()
                        .put("requests_per_second", job.wishes().rate())
                        .put(
                                "throttled_until_millis",
                                Math.max(0, job.progress().pausedUntilMillis() - untilMillis)),
                ending == null ? null : ending.result().deepCopy().retain("response", "error"));
    }
}
