package io.sluice.rest.admin.indices;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.history.HistorySummary;
import io.sluice.history.WriteSeries;
import io.sluice.indices.IndexResolver;
import io.sluice.indices.metadata.Bodies;
import io.sluice.job.JobRecord;
import io.sluice.job.JobService;
import io.sluice.job.branch.BranchJobs;
import io.sluice.job.branch.Instants;
import io.sluice.json.Json;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.security.Role;
import io.sluice.shard.WriteCounts;
import io.sluice.snapshot.Branches;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** {@code _history} shows an index's writes over time. {@code _rewind} and {@code _clone} make a new index on its files. */
public final class HistoryEndpoints {
    private static final int MAX_BUCKETS = 1_500;

    /** Intervals that are not whole minutes need every chapter of the span read. */
    private static final Duration LONGEST_EXACT_SPAN = Duration.ofHours(1);

    private static final int DEFAULT_BUCKETS = 60;

    private final Branches branches;
    private final IndexResolver resolver;
    private final BranchJobs jobs;

    public HistoryEndpoints(Branches branches, IndexResolver resolver, BranchJobs jobs) {
        this.branches = branches;
        this.resolver = resolver;
        this.jobs = jobs;
    }

    public List<Route> routes() {
        return List.of(
                Route.named("indices.history", Role.READ)
                        .on("GET", "/{index}/_history")
                        .params("from", "to", "interval")
                        .to(this::history),
                Route.named("indices.rewind", Role.ADMIN)
                        .on("POST", "/{index}/_rewind/{target}")
                        .params("wait_for_completion")
                        .body()
                        .to(request -> JobService.aside(() -> rewind(request))),
                Route.named("indices.clone", Role.ADMIN)
                        .on("PUT POST", "/{index}/_clone/{target}")
                        .params("wait_for_completion", "wait_for_active_shards", "task_execution_timeout")
                        .params(ChangeRequests.TIMEOUTS)
                        .body()
                        .to(request -> JobService.aside(() -> cloneIndex(request))));
    }

    private CompletableFuture<RestResponse> history(RestRequest request) {
        HistorySummary.Span span = span(request);
        return resolver.latest().thenCompose(catalog -> {
            IndexMetadata index = BranchJobs.requireHistory(BranchJobs.source(
                    request.required("index"), catalog, request.user().scope()));
            return branches.summaries(index, span).thenApply(shards -> RestResponse.ok(describe(index, span, shards)));
        });
    }

    private static HistorySummary.Span span(RestRequest request) {
        long now = System.currentTimeMillis();
        long interval = request.duration("interval", Duration.ofMinutes(1)).toMillis();
        if (interval < 1) throw SluiceException.illegalArgument("[interval] must be at least 1ms");
        long to = Instants.parse("to", request.param("to", "now"), now);
        long from = request.has("from")
                ? Instants.parse("from", request.required("from"), now)
                : Math.max(0, to - (DEFAULT_BUCKETS - 1) * interval);
        if (from > to) throw SluiceException.illegalArgument("[from] is after [to]");
        var span = new HistorySummary.Span(
                Math.floorDiv(from, interval) * interval, (Math.floorDiv(to, interval) + 1) * interval, interval);
        if ((span.toMillis() - span.fromMillis()) / interval > MAX_BUCKETS)
            throw SluiceException.illegalArgument(
                    "that would be over " + MAX_BUCKETS + " intervals. Give a longer [interval] or a later [from].");
        if (!span.isInMinutes() && to - from > LONGEST_EXACT_SPAN.toMillis())
            throw SluiceException.illegalArgument(
                    "for more than " + LONGEST_EXACT_SPAN.toMinutes() + " minutes, [interval] must be whole minutes");
        if (!span.isInMinutes() && interval > WriteSeries.MINUTE_MILLIS)
            throw SluiceException.illegalArgument("an [interval] of over a minute must be whole minutes");
        return span;
    }

    private static ObjectNode describe(IndexMetadata index, HistorySummary.Span span, List<HistorySummary> shards) {
        WriteSeries all = WriteSeries.by(span.intervalMillis());
        shards.forEach(shard -> shard.writes().counts().forEach(all::add));
        ObjectNode answer = Json.object()
                .put("index", index.name())
                .put("earliest", Instants.print(BranchJobs.earliest(index, shards)))
                .put(
                        "log_size_in_bytes",
                        shards.stream().mapToLong(HistorySummary::logBytes).sum());
        ArrayNode writes = answer.putArray("writes");
        for (long from = span.fromMillis(); from < span.toMillis(); from += span.intervalMillis()) {
            WriteCounts counts = all.counts().getOrDefault(from, WriteCounts.NONE);
            writes.addObject()
                    .put("from", Instants.print(from))
                    .put("indexed", counts.indexed())
                    .put("changed_in_place", counts.amended())
                    .put("deleted", counts.deleted());
        }
        return answer;
    }

    private RestResponse rewind(RestRequest request) {
        long now = System.currentTimeMillis();
        boolean waits = request.flag("wait_for_completion", false);
        ObjectNode body = Bodies.object(request.json(), "rewind", "to", "settings", "aliases");
        if (!body.hasNonNull("to")) throw SluiceException.invalid("[to] is missing: give the instant to rewind to");
        long instant = Instants.parse("to", Bodies.scalar(body.get("to"), "to"), now);
        if (instant > now)
            throw SluiceException.illegalArgument("[to] is " + Instants.print(instant)
                    + ", which is in the future: this node's clock says " + Instants.print(now));
        BranchJobs.Submission submission = submission(request, body);
        return waits
                ? answer(request, jobs.rewindToEnd(submission, instant))
                : task(jobs.startRewind(submission, instant));
    }

    private RestResponse cloneIndex(RestRequest request) {
        boolean waits = request.flag("wait_for_completion", true);
        Duration timeout = ChangeRequests.timeout(request);
        BranchJobs.Submission submission =
                submission(request, Bodies.object(request.json(), "clone", "settings", "aliases"));
        String activeCopies = request.param("wait_for_active_shards", "1");
        return waits
                ? answer(request, jobs.cloneWithin(submission, activeCopies, timeout))
                : task(jobs.startClone(submission, activeCopies));
    }

    private static BranchJobs.Submission submission(RestRequest request, ObjectNode body) {
        return new BranchJobs.Submission(
                request.required("index"), request.required("target"), body, ChangeRequests.forJob(request));
    }

    private static RestResponse task(JobRecord.Label job) {
        return RestResponse.ok(Json.object().put("task", job.taskId()));
    }

    private static RestResponse answer(RestRequest request, ObjectNode result) {
        // A job that fails may have created its index first.
        request.audit().onOutcome(true);
        return RestResponse.ok(JobRecord.Ending.requireSuccess(result).get("response"));
    }
}
