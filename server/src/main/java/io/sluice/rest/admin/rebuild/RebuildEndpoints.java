package io.sluice.rest.admin.rebuild;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Rebuild;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.history.HistorySummary;
import io.sluice.history.WriteSeries;
import io.sluice.id.Uuids;
import io.sluice.job.JobRecord;
import io.sluice.job.JobRun;
import io.sluice.job.JobService;
import io.sluice.json.Json;
import io.sluice.rest.IndexResolver;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.rest.admin.health.HealthWatch;
import io.sluice.rest.admin.indices.CatalogEditor;
import io.sluice.rest.admin.indices.HintMistakes;
import io.sluice.rest.admin.indices.IndexLifecycle;
import io.sluice.rest.admin.indices.Overtaking;
import io.sluice.rest.admin.indices.RebuildOrder;
import io.sluice.rest.admin.task.JobTasks;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Deadline;
import io.sluice.runtime.Moment;
import io.sluice.security.Role;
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
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** {@code _rebuild} and its {@code _switch}, and {@code _split} and {@code _shrink}, which are rebuilds that end by themselves. */
public final class RebuildEndpoints {
    private static final long POLL_MILLIS = 100;

    /** For a task to record that it has ended. Its runner may be dead. */
    private static final Duration END_PATIENCE = Duration.ofSeconds(5);

    /** Each has a thread, for as long as its client waits. */
    private static final int MAX_REQUESTS = 100;

    private final Feeds.Means means;
    private final JobService jobs;
    private final IndexResolver resolver;
    private final CatalogEditor editor;
    private final IndexLifecycle lifecycle;
    private final HealthWatch health;
    private final Branches branches;
    private final SecureRandom random = new SecureRandom();
    private final Semaphore room = new Semaphore(MAX_REQUESTS);

    public RebuildEndpoints(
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

    public List<Route> routes() {
        return List.of(
                route("rebuild")
                        .on("POST", "/{index}/_rebuild/{target}")
                        .params("requests_per_second")
                        .body()
                        .to(request -> aside(_ -> Json.object()
                                .put(
                                        "task",
                                        start(RebuildOrder.Kind.REBUILD, request)
                                                .taskId()))),
                route("rebuild_switch")
                        .on("POST", "/{index}/_rebuild/{target}/_switch")
                        .params("accept_data_loss", "max_wait")
                        .to(request -> aside(awaited -> switchOver(request, awaited))),
                resizing(RebuildOrder.Kind.SPLIT),
                resizing(RebuildOrder.Kind.SHRINK));
    }

    private static Route.Builder route(String name) {
        return Route.named("indices." + name, Role.ADMIN).params(CatalogEditor.TIMEOUTS);
    }

    private Route resizing(RebuildOrder.Kind kind) {
        String path = "/{index}/_" + kind.label() + "/{target}";
        return route(kind.label())
                .on("POST", path)
                .on("PUT", path)
                .params(
                        "wait_for_active_shards",
                        "wait_for_completion",
                        "task_execution_timeout",
                        "copy_settings",
                        "requests_per_second")
                .body()
                .to(request -> aside(awaited -> resize(kind, request, awaited)));
    }

    /** The work is told whether its client still waits. */
    private CompletableFuture<RestResponse> aside(Function<BooleanSupplier, ObjectNode> work) {
        if (!room.tryAcquire())
            throw SluiceException.rejected("this node has " + MAX_REQUESTS + " requests about rebuilds under way");
        CompletableFuture<RestResponse> answer = new CompletableFuture<>();
        var _ = JobService.aside(() -> work.apply(() -> !answer.isDone())).whenComplete((body, failure) -> {
            room.release();
            if (failure == null) answer.complete(RestResponse.ok(body));
            else answer.completeExceptionally(repeatable(Failures.unwrap(failure)));
        });
        return answer;
    }

    /** Other jobs answer 500 when their start is in doubt, so that clients do not send them again. */
    private static Throwable repeatable(Throwable failure) {
        return failure instanceof SluiceException open && open.status() == 500
                ? new SluiceException(503, open.type(), open.reason())
                : failure;
    }

    private JobRecord.Label start(RebuildOrder.Kind kind, RestRequest request) {
        double rate = JobTasks.rate(request);
        Duration timeout = CatalogEditor.timeout(request);
        Catalog catalog = Failures.await(resolver.latest());
        IndexMetadata source =
                Failures.await(resolver.single(request.required("index"))).index();
        var order = new RebuildOrder(
                kind, source.name(), source.uuid(), request.required("target"), Uuids.next(random), request.json());
        Optional<JobRecord.Label> repeated = repeatedBy(order, catalog);
        if (repeated.isPresent()) return repeated.get();
        // A mistake leaves no task behind.
        HintMistakes.refuseIn(order.body());
        editor.checkAhead(request, catalog, latest -> {
            var _ = order.begin(latest, 0, lifecycle);
        });
        Overtaking overtaking = Overtaking.ofJob(catalog, 0, request.arrival()::isSurelyAwaited);
        CompletableFuture<Void> begun = new CompletableFuture<>();
        JobService.Started job = jobs.start(
                RebuildOrder.ACTION,
                order.description(),
                request.caller(),
                request.arrival().deadline(),
                request.arrival()::isSurelyAwaited,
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

    private ObjectNode resize(RebuildOrder.Kind kind, RestRequest request, BooleanSupplier awaited) {
        if (!request.flag("copy_settings", true))
            throw SluiceException.illegalArgument("parameter [copy_settings] can not be explicitly set to [false]");
        boolean waits = request.flag("wait_for_completion", true);
        JobRecord.Label task = start(kind, request);
        ObjectNode answer = Json.object();
        if (waits) {
            JobRecord.Ending ending = awaitEnding(task.id(), CatalogEditor.timeout(request), awaited);
            if (ending != null) requireSuccess(ending.result());
            boolean whole = ending != null && awaitHistory(request.required("target"), CatalogEditor.timeout(request));
            // A task that has failed deletes its target before it records why.
            boolean stands =
                    ending != null || means.catalog().current().indices().containsKey(request.required("target"));
            answer.put("acknowledged", stands)
                    .put("shards_acknowledged", whole)
                    .put("index", request.required("target"));
        }
        return answer.put("task", task.taskId());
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

    private ObjectNode switchOver(RestRequest request, BooleanSupplier awaited) {
        boolean acceptsLoss = request.flag("accept_data_loss", false);
        Duration timeout = CatalogEditor.timeout(request);
        Duration maxWait = request.duration("max_wait", Switch.DEFAULT_MAX_WAIT);
        if (maxWait.compareTo(Switch.DEFAULT_MAX_WAIT) < 0 || maxWait.compareTo(Switch.LONGEST_WAIT) > 0)
            throw SluiceException.illegalArgument(
                    "[max_wait] must be from 1s to " + Switch.LONGEST_WAIT.toSeconds() + "s");
        String source = request.required("index");
        String target = request.required("target");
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
        Deadline deadline = request.arrival().deadlineOfTries(timeout);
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
        return Json.object()
                .put("acknowledged", acknowledged)
                .put("index", target)
                .set("left_out", RebuildProgress.describe(leftOut.stream()));
    }
}
