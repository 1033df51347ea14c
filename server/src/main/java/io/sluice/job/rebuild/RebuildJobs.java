package io.sluice.job.rebuild;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.ChangeAuthor;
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
import io.sluice.indices.metadata.Effects;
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
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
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

    /**
     * What a client asks for.
     *
     * @param rate in documents a second, or null if none was given
     * @param activeCopies how many copies of each of the target's shards it will wait for: a number or {@code all}
     */
    public record Submission(
            RebuildOrder.Kind kind,
            String source,
            String target,
            ObjectNode body,
            @Nullable Double rate,
            String activeCopies) {}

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
    public JobRecord.Label start(Submission asked, Duration timeout, JobRequest request) {
        RebuildOrder.Kind kind = asked.kind();
        Catalog catalog = Failures.await(resolver.latest());
        IndexMetadata source = Failures.await(
                        resolver.single(asked.source(), request.rights().indices()))
                .index();
        var order =
                new RebuildOrder(kind, source.name(), source.uuid(), asked.target(), Uuids.next(random), asked.body());
        Optional<JobRecord.Label> repeated = repeatedBy(order, catalog);
        Double rate = asked.rate();
        if (repeated.isPresent()) return rate == null ? repeated.get() : rethrottled(repeated.get(), rate, request);
        // A mistake leaves no task behind.
        HintMistakes.refuseIn(order.body());
        editor.checkAhead(request.terms(), catalog, latest -> {
            Catalog begun = order.begin(latest, 0, lifecycle);
            Effects.requireAllowed(request.rights(), latest, begun);
            IndexMetadata target = begun.byUuid(order.targetUuid());
            var _ = IndexLifecycle.neededCopies(asked.activeCopies(), Objects.requireNonNull(target));
        });
        Failures.await(editor.judgeAhead(latest -> order.begin(latest, 0, lifecycle)));
        Overtaking overtaking = Overtaking.ofJob(catalog, 1, request.isAwaited());
        CompletableFuture<Void> begun = new CompletableFuture<>();
        JobService.Started job = jobs.start(
                RebuildOrder.ACTION,
                order.description(),
                request,
                rate == null ? JobRecord.Wishes.UNLIMITED : rate,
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

    private JobRecord.Label rethrottled(JobRecord.Label job, double rate, JobRequest request) {
        try {
            var _ = jobs.wish(job.id(), request.deadline(), old -> new JobRecord.Wishes(rate, old.cancelled()));
            return job;
        } catch (CancellationException _) {
            throw new SluiceException(
                    503,
                    "blob_store_exception",
                    "the blob store did not confirm the new rate of task [" + job.taskId() + "]");
        }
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
            throw storeIsSilent();
        }
    }

    /** Waits for the end of a split or shrink, up to the timeout. Throws if it has failed or was cancelled. */
    public Resized awaitResize(JobRecord.Label task, Submission asked, Duration timeout, BooleanSupplier awaited) {
        String target = asked.target();
        JobRecord.Ending ending = awaitEnding(task.id(), timeout, awaited);
        if (ending != null) requireSuccess(ending.result());
        boolean whole = ending != null
                && awaitHistory(target, timeout)
                && Failures.await(lifecycle.hasCopiesWithin(target, asked.activeCopies(), timeout));
        // A task that has failed deletes its target before it records why.
        return new Resized(ending != null || means.catalog().current().indices().containsKey(target), whole);
    }

    private static void requireSuccess(ObjectNode result) {
        if (JobRecord.Ending.requireSuccess(result).path("response").has("canceled"))
            throw new SluiceException(409, "task_cancelled_exception", "its task was cancelled");
    }

    /** Has the history of a target that has been switched to begin, if it keeps one, and says whether that happened in time. */
    private boolean awaitHistory(String target, Duration timeout) {
        IndexMetadata index = means.catalog().current().indices().get(target);
        return index == null
                || index.retentionMillis() == 0
                || branches.summaries(index, new HistorySummary.Span(0, 0, WriteSeries.MINUTE_MILLIS))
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
            ChangeAuthor author,
            BooleanSupplier awaited) {
        Catalog catalog = Failures.await(resolver.latest());
        String sourceUuid = Failures.await(
                        resolver.single(source, author.rights().indices()))
                .index()
                .uuid();
        IndexMetadata into = catalog.indices().get(target);
        if (into == null) throw SluiceException.indexNotFound(target);
        long job = catalog.rebuilds().stream()
                .filter(rebuild ->
                        rebuild.source().equals(sourceUuid) && rebuild.target().equals(into.uuid()))
                .findFirst()
                .orElseThrow(() -> SwitchRequest.notUnderWay(target))
                .job();

        JobRecord.Label task = labelOf(job, target);
        var change = new Switch(
                means,
                job,
                (latest, rebuildIndices) -> {
                    deadline.requireTimeLeft();
                    // Whoever switches, the aliases of the body are the wish of whoever began the rebuild, perhaps days
                    // ago.
                    Json.parse(rebuildIndices.rebuild().aliases().getBytes(StandardCharsets.UTF_8))
                            .forEachEntry((alias, _) -> IndexResolver.requireWithin(
                                    latest, alias, task.rightsIn(latest).aliases()));
                    Catalog next = RebuildOrder.finish(latest, rebuildIndices, true);
                    author.review(latest, next);
                    return next;
                },
                acceptsLoss,
                maxWait);
        List<FeedState.Refusal> leftOut =
                new SwitchRequest(change, health, target).carryOut(timeout, () -> !deadline.hasPassed());
        author.onStored();
        boolean acknowledged = Failures.await(editor.acknowledgment(timeout)) && awaitHistory(target, timeout);
        var _ = awaitEnding(job, END_PATIENCE, awaited);
        return new Switched(acknowledged, leftOut);
    }

    private JobRecord.Label labelOf(long job, String target) {
        try {
            return jobs.find(job)
                    .orElseThrow(() -> SwitchRequest.notUnderWay(target))
                    .label();
        } catch (CancellationException _) {
            throw storeIsSilent();
        }
    }

    private static SluiceException storeIsSilent() {
        return new SluiceException(
                503, "blob_store_exception", "the blob store did not answer in time, and nothing was done");
    }
}
