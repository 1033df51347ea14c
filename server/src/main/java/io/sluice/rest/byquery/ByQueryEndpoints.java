package io.sluice.rest.byquery;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.access.IndexPrivilege;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.ChangeTerms;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexResolver;
import io.sluice.job.JobRequest;
import io.sluice.job.JobService;
import io.sluice.job.byquery.JobMeans;
import io.sluice.job.byquery.QueryJobs;
import io.sluice.job.byquery.QueryOrder;
import io.sluice.job.byquery.QueryOrder.Verb;
import io.sluice.json.Json;
import io.sluice.rest.RequestAuthor;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.rest.admin.task.JobTasks;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Moment;
import io.sluice.security.Role;
import io.sluice.write.route.HoldLimit;
import io.sluice.write.route.RequestAge;
import io.sluice.write.route.WriteRouter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** The routes of {@code _update_by_query}, {@code _delete_by_query} and {@code _reindex}. */
public final class ByQueryEndpoints {
    /** Each has a thread, for as long as its client waits. */
    private static final int MAX_REQUESTS = 500;

    private final IndexResolver resolver;
    private final QueryJobs jobs;
    private final Semaphore room = new Semaphore(MAX_REQUESTS);

    public ByQueryEndpoints(JobMeans means, JobService jobs) {
        this.resolver = means.resolver();
        this.jobs = new QueryJobs(means, jobs);
    }

    public List<Route> routes() {
        return List.of(
                route(Verb.UPDATE, "/{index}/_update_by_query", OrderParser.BY_QUERY_PARAMS),
                route(Verb.DELETE, "/{index}/_delete_by_query", OrderParser.BY_QUERY_PARAMS),
                route(Verb.REINDEX, "/_reindex", List.of("require_alias")));
    }

    private Route route(Verb verb, String path, List<String> params) {
        Route.Builder route = Route.named(verb.label, Role.WRITE);
        return (verb == Verb.DELETE ? route : route.unrepeatable())
                .on("POST", path)
                .params(OrderParser.PARAMS)
                .params(params)
                .body()
                .to(request -> {
                    RequestAge age = request.arrival().age();
                    Moment read = Moment.now(Clock.SYSTEM);
                    // After a pause of unknown length it could not tell which documents are newer than it.
                    request.arrival().requireWithin(Duration.ZERO);
                    if (!room.tryAcquire())
                        throw SluiceException.rejected(
                                "this node has " + MAX_REQUESTS + " requests by query under way");
                    CompletableFuture<RestResponse> answer =
                            JobService.aside(() -> answer(verb, request, () -> age.plusTimeSince(read)));
                    // It goes on without its client, and so must its claim.
                    request.memory().holdUntil(answer.whenComplete((_, _) -> room.release()));
                    return answer.copy();
                });
    }

    private RestResponse answer(Verb verb, RestRequest request, Supplier<RequestAge> age) {
        long startMillis = System.currentTimeMillis();
        double rate = JobTasks.rate(request);
        boolean waits = request.flag("wait_for_completion", true);
        HoldLimit hold = new HoldLimit(
                request.duration("timeout", WriteRouter.MAX_WAIT),
                request.arrival().deadline());
        Catalog atArrival = resolver.cached();
        // A node that was paused or cut off may not have heard that an alias has moved.
        QueryOrder order = new OrderParser(request, Failures.await(resolver.latest()), startMillis).parse(verb);
        var client = new JobRequest(
                request.caller(),
                request.arrival().deadline(),
                () -> true,
                ChangeTerms.asked(request.arrival().deadline())
                        // A reindex's scope is for its source, and all that it creates is its destination.
                        .by(RequestAuthor.within(
                                request, request.user().grants().scope(IndexPrivilege.WRITE))));
        var submission = new QueryJobs.Submission(order, rate, client, atArrival, age, request.memory());
        return waits
                ? toClient(verb, jobs.runToEnd(submission, hold))
                : RestResponse.ok(
                        Json.object().put("task", jobs.start(submission).taskId()));
    }

    public static RestResponse toClient(QueryOrder.Verb verb, ObjectNode result) {
        int status = result.path("status").asInt();
        ObjectNode body = Json.object();
        if (result.has("error"))
            body.<ObjectNode>set("error", result.get("error")).put("status", status);
        body.setAll((ObjectNode) result.path("response"));
        if (verb != QueryOrder.Verb.REINDEX) body.remove("created");
        if (verb == QueryOrder.Verb.DELETE) body.remove("updated");
        return RestResponse.json(status, body);
    }
}
