package io.sluice.job.rebuild;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Rebuild;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.history.HistorySummary;
import io.sluice.history.WriteSeries;
import io.sluice.id.Uuids;
import io.sluice.indices.IndexResolver;
import io.sluice.indices.health.HealthWatch;
import io.sluice.indices.metadata.CatalogEditor;
import io.sluice.indices.metadata.HintMistakes;
import io.sluice.indices.metadata.IndexLifecycle;
import io.sluice.job.JobRecord;
import io.sluice.job.JobRequest;
import io.sluice.job.JobRun;
import io.sluice.job.JobService;
import io.sluice.job.Overtaking;
import io.sluice.json.Json;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Deadline;
import io.sluice.runtime.Moment;
import io.sluice.snapshot.Branches;
import io.sluice.write.message.FeedState;
import io.sluice.write.rebuild.Feeds;
import io.sluice.write.rebuild.Switch;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Starts rebuilds, splits and shrinks, and switches to a rebuild's target. Calls block. */
public final class RebuildJobs {
    private static final long POLL_MILLIS = 100;

    /** For a task to record that it has ended. Its runner may be dead. */
    private static final Duration END_PATIENCE = Duration.ofSeconds(5);

    private final Feeds.Means means;
    private final JobService jobs;
    private final IndexResolver resolver;
    private final CatalogEditor editor;
    private final IndexLifecycle lifecycle;
    private final HealthWatch health;
    private final Branches branches;
    private final SecureRandom random = new SecureRandom();

    /** How far a split or shrink has got with its target. */
    public record Resized(boolean exists, boolean whole) {}

    /** A switch that has been stored, and the documents that its target lacks. */
    public record Switched(boolean acknowledged, List<FeedState.Refusal> leftOut) {}

    public RebuildJobs(
            Feeds.Means means,
            JobService jobs,
            CatalogEditor editor,
            IndexLifecycle lifecycle,
            HealthWatch health,
            Branches branches) {
        this.means = means;
        this.jobs = jobs;
        this.resolver = new IndexResolver(means.catalog());
        this.editor = editor;
        this.lifecycle = lifecycle;
        this.health = health;
        this.branches = branches;
        jobs.register(
                RebuildOrder.ACTION,
                (order, run) ->
                        job(order, run).run(new CompletableFuture<>(), Overtaking.ofResumedJob(run.wasUnawaited())));
    }

    private RebuildJob job(byte[] order, JobRun run) {
        return new RebuildJob(means, lifecycle, health, RebuildOrder.decode(order), run);
    }

    /** Returns once the target exists, or at the timeout. */
    public JobRecord.Label start(
            RebuildOrder.Kind kind,
            String sourceName,
            String target,
            ObjectNode body,
            double rate,
            Duration timeout,
            JobRequest request) {
        Catalog catalog = Failures.await(resolver.latest());
        IndexMetadata source = Failures.await(resolver.single(sourceName)).index();
        var order = new RebuildOrder(kind, source.name(), source.uuid(), target, Uuids.next(random), body);
        Optional<JobRecord.Label> repeated = repeatedBy(order, catalog);
        if (repeated.isPresent()) return repeated.get();
        // A mistake leaves no task behind.
        HintMistakes.refuseIn(order.body());
        editor.checkAhead(request.terms(), catalog, latest -> {
            var _ = order.begin(latest, 0, lifecycle);
        });
        Overtaking overtaking = Overtaking.ofJob(catalog, 0, request.isAwaited());
        CompletableFuture<Void> begun = new CompletableFuture<>();
        JobService.Started job = jobs.start(
                RebuildOrder.ACTION,
                order.description(),
                request.caller(),
                request.deadline(),
                request.isAwaited(),
                rate,
                order.encode(),
                RebuildProgress.NONE.status(null),
                (stored, run) -> job(stored, run).run(begun, overtaking));
        Failures.await(begun.copy().completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS));
        overtaking.onNamingTask(() -> {
            // A rebuild has no result before its switch, but can be dropped only until it has begun.
            Failures.await(begun);
            // It was left to another runner, which may drop it.
            if (means.catalog().current().byUuid(order.targetUuid()) == null)
                throw new SluiceException(
                        503, Deadline.TIMED_OUT, "the " + kind.label() + " may or may not have begun");
            return Json.object();
        });
        return job.label();
    }

    /** A request that is sent again, or one with no body, gets the task of the rebuild that is under way. */
    private Optional<JobRecord.Label> repeatedBy(RebuildOrder order, Catalog catalog) {
        Rebuild rebuild = catalog.rebuildFrom(order.sourceUuid());
        if (rebuild == null) return Optional.empty();
        try {
            return jobs.order(rebuild.job())
                    .map(RebuildOrder::decode)
                    .filter(order::repeats)
                    .flatMap(_ -> jobs.find(rebuild.job()))
                    .map(JobRecord::label);
        } catch (CancellationException _) {
            throw new SluiceException(
                    503, "blob_store_exception", "the blob store did not answer in time, and nothing was done");
        }
    }

    /** Waits for the end of a split or shrink, up to the timeout. Throws if it has failed or was cancelled. */
    public Resized awaitResize(JobRecord.Label task, String target, Duration timeout, BooleanSupplier awaited) {
        JobRecord.Ending ending = awaitEnding(task.id(), timeout, awaited);
        if (ending != null) requireSuccess(ending.result());
        boolean whole = ending != null && awaitHistory(target, timeout);
        // A task that has failed deletes its target before it records why.
        return new Resized(ending != null || means.catalog().current().indices().containsKey(target), whole);
    }

    private static void requireSuccess(ObjectNode result) {
        if (result.has("error"))
            throw new SluiceException(
                    result.path("status").asInt(500),
                    result.at("/error/type").asText(),
                    result.at("/error/reason").asText());
        if (result.path("response").has("canceled"))
            throw new SluiceException(409, "task_cancelled_exception", "its task was cancelled");
    }

    /** Has the history of a target that has been switched to begin, if it keeps one, and says whether that happened in time. */
    private boolean awaitHistory(String target, Duration timeout) {
        IndexMetadata index = means.catalog().current().indices().get(target);
        return index == null
                || index.retentionMillis() == 0
                || branches.summarys(index, new HistorySummary.Span(0, 0, WriteSeries.MINUTE_MILLIS))
                        .handle((_, failure) -> failure == null)
                        .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
                        .join();
    }

    private JobRecord.@Nullable Ending awaitEnding(long job, Duration patience, BooleanSupplier awaited) {
        try {
            for (Moment began = Moment.now(Clock.SYSTEM);
                    began.ageMillis() < patience.toMillis() && awaited.getAsBoolean();
                    JobRun.sleep(POLL_MILLIS)) {
                if (means.catalog().current().rebuild(job) != null) continue;
                JobRecord.Ending ending = jobs.find(job).map(JobRecord::ending).orElse(null);
                if (ending != null) return ending;
            }
        } catch (CancellationException _) {
            // The store does not answer, which changes nothing about the rebuild.
        }
        return null;
    }

    /**
     * Tries the switch until the timeout, or throws what stands in its way.
     *
     * @param maxWait for how long it may keep a write waiting
     * @param deadline after which the switch is no longer stored
     */
    public Switched switchOver(
            String source,
            String target,
            boolean acceptsLoss,
            Duration maxWait,
            Duration timeout,
            Deadline deadline,
            BooleanSupplier awaited) {
        Catalog catalog = Failures.await(resolver.latest());
        String sourceUuid = Failures.await(resolver.single(source)).index().uuid();
        IndexMetadata into = catalog.indices().get(target);
        if (into == null) throw SluiceException.indexNotFound(target);
        long job = catalog.rebuilds().stream()
                .filter(rebuild ->
                        rebuild.source().equals(sourceUuid) && rebuild.target().equals(into.uuid()))
                .findFirst()
                .orElseThrow(() -> SwitchRequest.notUnderWay(target))
                .job();
        var change = new Switch(
                means,
                job,
                (latest, rebuildIndices) -> {
                    deadline.requireTimeLeft();
                    return RebuildOrder.finish(
                            latest, RebuildJob.requireRoomForSnapshots(latest, rebuildIndices), true);
                },
                acceptsLoss,
                maxWait);
        List<FeedState.Refusal> leftOut =
                new SwitchRequest(change, health, target).carryOut(timeout, () -> !deadline.hasPassed());
        boolean acknowledged = Failures.await(editor.acknowledgment(timeout)) && awaitHistory(target, timeout);
        var _ = awaitEnding(job, END_PATIENCE, awaited);
        return new Switched(acknowledged, leftOut);
    }
}
