package io.sluice.rest.admin.indices;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CreatedIndices;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.history.HistorySummary;
import io.sluice.history.WriteSeries;
import io.sluice.job.DeletedNames;
import io.sluice.job.JobRecord;
import io.sluice.job.JobService;
import io.sluice.json.Json;
import io.sluice.rest.IndexResolver;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.rest.admin.health.HealthWatch;
import io.sluice.security.Role;
import io.sluice.shard.WriteCounts;
import io.sluice.snapshot.Branches;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** {@code _history} shows an index's writes over time. {@code _rewind} and {@code _clone} make a new index on its files. */
public final class HistoryEndpoints {
    static final String REWIND = "indices:admin/rewind";
    static final String CLONE = "indices:admin/clone";
    private static final int MAX_BUCKETS = 1_500;

    /** Intervals that are not whole minutes need every chapter of the span read. */
    private static final Duration LONGEST_EXACT_SPAN = Duration.ofHours(1);

    private static final int DEFAULT_BUCKETS = 60;

    /** Longer than a client goes on sending a request again. */
    private static final Duration REPEATS_WITHIN = Duration.ofMinutes(5);

    private final Branches branches;
    private final IndexResolver resolver;
    private final CatalogEditor editor;
    private final JobService jobs;
    private final BranchJob kind;

    public HistoryEndpoints(
            Branches branches,
            IndexResolver resolver,
            CatalogEditor editor,
            IndexLifecycle lifecycle,
            HealthWatch health,
            JobService jobs) {
        this.branches = branches;
        this.resolver = resolver;
        this.editor = editor;
        this.jobs = jobs;
        this.kind = new BranchJob(branches, resolver, editor, lifecycle, health);
        jobs.register(REWIND, kind);
        jobs.register(CLONE, kind);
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
                        .params(CatalogEditor.TIMEOUTS)
                        .body()
                        .to(request -> JobService.aside(() -> cloneIndex(request))));
    }

    static IndexMetadata requireHistory(IndexMetadata index) {
        if (index.retentionMillis() > 0) return index;
        throw SluiceException.illegalArgument("index [" + index.name() + "] keeps no history. Set [index."
                + IndexMetadata.HISTORY_RETENTION + "], and it will from then on.");
    }

    private static IndexMetadata source(RestRequest request, Catalog catalog) {
        return BranchJob.requireWhole(
                IndexResolver.single(catalog, request.required("index")).index(), catalog);
    }

    private CompletableFuture<RestResponse> history(RestRequest request) {
        HistorySummary.Span span = span(request);
        return resolver.latest().thenCompose(catalog -> {
            IndexMetadata index = requireHistory(source(request, catalog));
            return branches.summarys(index, span).thenApply(shards -> RestResponse.ok(describe(index, span, shards)));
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
                .put("earliest", Instants.print(earliest(index, shards)))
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

    private static long earliest(IndexMetadata index, List<HistorySummary> shards) {
        return shards.stream()
                .mapToLong(HistorySummary::earliestMillis)
                .reduce(System.currentTimeMillis() - index.retentionMillis(), Math::max);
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
        Catalog catalog = BranchJob.await(resolver.latest());
        IndexMetadata source = requireHistory(source(request, catalog));
        BranchOrder order = order(request, source, instant, body);
        JobRecord.Label repeated = waits || body.size() > 1 ? null : repeatedBy(order, request);
        if (repeated != null) return task(repeated);
        editor.checkAhead(request, catalog, latest -> kind.check(order, source, latest));
        long earliest = earliest(
                source,
                BranchJob.await(branches.summarys(source, new HistorySummary.Span(0, 0, WriteSeries.MINUTE_MILLIS))));
        if (instant < earliest)
            throw SluiceException.illegalArgument("cannot rewind [" + source.name() + "] to " + Instants.print(instant)
                    + ": its history begins at " + Instants.print(earliest));
        Overtaking overtaking = overtaking(request, catalog);
        JobService.Started job = start(REWIND, order, request, overtaking);
        if (waits) return answer(job.ending().get().result());
        return taskUnlessDropped(job, overtaking);
    }

    private RestResponse cloneIndex(RestRequest request) {
        boolean waits = request.flag("wait_for_completion", true);
        Duration timeout = CatalogEditor.timeout(request);
        ObjectNode body = Bodies.object(request.json(), "clone", "settings", "aliases");
        Catalog catalog = BranchJob.await(resolver.latest());
        IndexMetadata source = source(request, catalog);
        BranchOrder order = order(request, source, null, body);
        editor.checkAhead(request, catalog, latest -> kind.check(order, source, latest));
        var _ = IndexLifecycle.neededCopies(request.param("wait_for_active_shards", "1"), order.shape(source));
        Overtaking overtaking = overtaking(request, catalog);
        JobService.Started job = start(CLONE, order, request, overtaking);
        if (!waits) return taskUnlessDropped(job, overtaking);
        return answer(
                resultWithin(timeout, JobService.aside(() -> job.ending().get().result()), order.target(), overtaking));
    }

    /** A branch's first change keeps cleanup away from its source's files. */
    private static Overtaking overtaking(RestRequest request, Catalog atArrival) {
        return Overtaking.ofJob(atArrival, 1, request.arrival()::isSurelyAwaited);
    }

    /** It waits beyond the timeout if the clone may yet be dropped, since a 200 says that it goes on. */
    static ObjectNode resultWithin(
            Duration timeout, CompletableFuture<ObjectNode> result, String target, Overtaking overtaking) {
        var _ = BranchJob.await(
                result.copy().completeOnTimeout(Json.object(), timeout.toMillis(), TimeUnit.MILLISECONDS));
        overtaking.onNamingTask(() -> BranchJob.await(result));
        if (result.isDone()) return BranchJob.await(result);
        ObjectNode late = Json.object();
        late.putObject("response")
                .put("acknowledged", false)
                .put("shards_acknowledged", false)
                .put("index", target);
        return late;
    }

    private static RestResponse taskUnlessDropped(JobService.Started job, Overtaking overtaking) {
        overtaking.onNamingTask(() -> job.ending().get().result());
        return task(job.label());
    }

    private static BranchOrder order(
            RestRequest request, IndexMetadata source, @Nullable Long instant, ObjectNode body) {
        HintMistakes.refuseIn(body);
        return new BranchOrder(
                source.name(), source.uuid(), source.shards(), request.required("target"), instant, body);
    }

    /** A recent rewind to the same instant that is making the target, or has made it. */
    private JobRecord.@Nullable Label repeatedBy(BranchOrder order, RestRequest request) {
        try {
            return jobs.startedWithin(REPEATS_WITHIN).stream()
                    .filter(job -> carriesOut(job, order) && keepFromBeingDropped(job, order, request))
                    .map(JobRecord::label)
                    .findFirst()
                    .orElse(null);
        } catch (CancellationException _) {
            throw new SluiceException(
                    503,
                    "blob_store_exception",
                    "the blob store did not list the jobs in time, so no rewind was begun");
        }
    }

    private boolean carriesOut(JobRecord job, BranchOrder order) {
        return job.label().description().equals(order.description())
                && !job.wishes().cancelled()
                && (job.ending() == null
                        ? !DeletedNames.include(resolver.cached(), job.label().id(), order.target())
                        : hasMade(job.ending(), resolver.cached().indices().get(order.target())));
    }

    /** Its first client may have left unanswered. False if it is too late. */
    private boolean keepFromBeingDropped(JobRecord job, BranchOrder order, RestRequest request) {
        long id = job.label().id();
        if (job.ending() != null || CreatedIndices.uuidOf(resolver.cached(), id, order.target()) != null)
            return carriesOut(job, order);
        var _ = BranchJob.await(editor.store(
                new Narrowing(catalog -> CreatedIndices.noteRepeat(catalog, id)), CatalogEditor.terms(request)));
        // The record is read last, since a job's notes go once it has ended.
        return carriesOut(job, order)
                && jobs.find(id).filter(now -> carriesOut(now, order)).isPresent();
    }

    private static boolean hasMade(JobRecord.Ending ending, @Nullable IndexMetadata index) {
        return index != null && ending.result().path(BranchJob.MADE).asText().equals(index.uuid());
    }

    private JobService.Started start(String action, BranchOrder order, RestRequest request, Overtaking overtaking) {
        return jobs.start(
                action,
                order.description(),
                request.caller(),
                request.arrival().deadline(),
                request.arrival()::isSurelyAwaited,
                JobRecord.Wishes.UNLIMITED,
                order.toBytes(ThreadLocalRandom.current().nextLong()),
                BranchJob.status("preparing", 0, order.shards()),
                (stored, run) -> kind.run(stored, run, overtaking));
    }

    private static RestResponse task(JobRecord.Label job) {
        return RestResponse.ok(Json.object().put("task", job.taskId()));
    }

    private static RestResponse answer(ObjectNode result) {
        if (!result.has("error")) return RestResponse.ok(result.get("response"));
        throw new SluiceException(
                result.path("status").asInt(),
                result.at("/error/type").asText(),
                result.at("/error/reason").asText());
    }
}
