package io.sluice.rest.admin.rebuild;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.job.JobRecord;
import io.sluice.job.JobService;
import io.sluice.job.rebuild.RebuildJobs;
import io.sluice.job.rebuild.RebuildOrder;
import io.sluice.job.rebuild.RebuildProgress;
import io.sluice.json.Json;
import io.sluice.rest.RequestAuthor;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.rest.admin.indices.ChangeRequests;
import io.sluice.rest.admin.task.JobTasks;
import io.sluice.security.Role;
import io.sluice.write.rebuild.Switch;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** {@code _rebuild} and its {@code _switch}, and {@code _split} and {@code _shrink}, which are rebuilds that end by themselves. */
public final class RebuildEndpoints {
    /** Each has a thread, for as long as its client waits. */
    private static final int MAX_REQUESTS = 100;

    private final RebuildJobs jobs;
    private final Semaphore room = new Semaphore(MAX_REQUESTS);

    public RebuildEndpoints(RebuildJobs jobs) {
        this.jobs = jobs;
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
        return Route.named("indices." + name, Role.ADMIN).params(ChangeRequests.TIMEOUTS);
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
        return jobs.start(submission(kind, request), ChangeRequests.timeout(request), ChangeRequests.forJob(request));
    }

    private static RebuildJobs.Submission submission(RebuildOrder.Kind kind, RestRequest request) {
        return new RebuildJobs.Submission(
                kind,
                request.required("index"),
                request.required("target"),
                request.json(),
                request.has("requests_per_second") ? JobTasks.rate(request) : null,
                request.param("wait_for_active_shards", "1"));
    }

    private ObjectNode resize(RebuildOrder.Kind kind, RestRequest request, BooleanSupplier awaited) {
        if (!request.flag("copy_settings", true))
            throw SluiceException.illegalArgument("parameter [copy_settings] can not be explicitly set to [false]");
        boolean waits = request.flag("wait_for_completion", true);
        JobRecord.Label task = start(kind, request);
        request.audit().onOutcome(true);
        ObjectNode answer = Json.object();
        if (waits) {
            String target = request.required("target");
            RebuildJobs.Resized resized =
                    jobs.awaitResize(task, submission(kind, request), ChangeRequests.timeout(request), awaited);
            answer.put("acknowledged", resized.exists())
                    .put("shards_acknowledged", resized.whole())
                    .put("index", target);
        }
        return answer.put("task", task.taskId());
    }

    private ObjectNode switchOver(RestRequest request, BooleanSupplier awaited) {
        boolean acceptsLoss = request.flag("accept_data_loss", false);
        Duration timeout = ChangeRequests.timeout(request);
        Duration maxWait = request.duration("max_wait", Switch.DEFAULT_MAX_WAIT);
        if (maxWait.compareTo(Switch.DEFAULT_MAX_WAIT) < 0 || maxWait.compareTo(Switch.LONGEST_WAIT) > 0)
            throw SluiceException.illegalArgument(
                    "[max_wait] must be from 1s to " + Switch.LONGEST_WAIT.toSeconds() + "s");
        String source = request.required("index");
        String target = request.required("target");
        RebuildJobs.Switched switched = jobs.switchOver(
                source,
                target,
                acceptsLoss,
                maxWait,
                timeout,
                request.arrival().deadlineOfTries(timeout),
                RequestAuthor.of(request),
                awaited);
        return Json.object()
                .put("acknowledged", switched.acknowledged())
                .put("index", target)
                .set("left_out", RebuildProgress.describe(switched.leftOut().stream()));
    }
}
