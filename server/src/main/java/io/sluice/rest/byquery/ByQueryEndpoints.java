package io.sluice.rest.byquery;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.binary.Decoder;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.Rebuild;
import io.sluice.error.SluiceException;
import io.sluice.job.JobKind;
import io.sluice.job.JobRecord;
import io.sluice.job.JobRun;
import io.sluice.job.JobService;
import io.sluice.json.Json;
import io.sluice.memory.MemoryClaim;
import io.sluice.rest.IndexTarget;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.rest.admin.task.JobTasks;
import io.sluice.rest.byquery.QueryOrder.Verb;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Moment;
import io.sluice.security.Role;
import io.sluice.write.route.HoldLimit;
import io.sluice.write.route.RequestAge;
import io.sluice.write.route.WriteRouter;
import java.time.Duration;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The routes of this package. Each request has its matches chosen, and then becomes a job. */
public final class ByQueryEndpoints {
    /** Each has a thread, for as long as its client waits. */
    private static final int MAX_REQUESTS = 500;

    private final JobMeans means;
    private final JobService jobs;
    private final Semaphore room = new Semaphore(MAX_REQUESTS);

    private record Choice(List<MatchSource> sources, MatchListing listing) {}

    public ByQueryEndpoints(JobMeans means, JobService jobs) {
        this.means = means;
        this.jobs = jobs;
        for (Verb verb : Verb.values()) jobs.register(verb.action, new StoredJobs(means));
        jobs.onDamaged(job -> TalliedWrites.closeEverywhere(means, job));
    }

    private record StoredJobs(JobMeans means) implements JobKind {
        @Override
        public ObjectNode run(byte[] order, JobRun run) {
            Decoder in = new Decoder(order);
            return new QueryJob(means, QueryOrder.readFrom(in), MatchSource.readAll(in), run).run(null);
        }

        @Override
        public void abandon(JobRun run) {
            var _ = new TalliedWrites(means, run, true)
                    .close(JobProgress.decode(run.state()).shards.keySet());
        }

        @Override
        public boolean needs(byte[] order, byte[] state, String indexUuid) {
            Decoder in = new Decoder(order);
            JobProgress progress = JobProgress.decode(state);
            var places = new MatchIndices(QueryOrder.readFrom(in), MatchSource.readAll(in), progress.heirs);
            Catalog catalog = means.resolver().cached();
            return Stream.concat(places.neededIn(catalog), progress.destinations.neededIn(catalog))
                            .anyMatch(indexUuid::equals)
                    || (progress.placements.areAnyIn(indexUuid)
                            && !progress.destinations.uuids.containsValue(indexUuid));
        }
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
        Catalog atArrival = means.resolver().cached();
        // A node that was paused or cut off may not have heard that an alias has moved.
        QueryOrder order =
                new OrderParser(request, JobMeans.await(means.resolver().latest()), startMillis).parse(verb);
        Choice choice = choose(order, atArrival, age, request.memory());
        for (MatchSource source : choice.sources())
            request.memory().add(source.chosen() == null ? 0 : source.chosen().memoryBytes());
        long needed = Math.min(choice.listing().total(), order.mostMatches());
        boolean isShort = waits
                && needed <= Math.min(QueryJob.FEW_MATCHES, order.maxDocs())
                && (rate == JobRecord.Wishes.UNLIMITED || needed <= order.batchSize());
        ObjectNode result = isShort ? new ShortJob(means, order, hold).run(choice.sources(), choice.listing()) : null;
        if (result != null) return JobAnswers.toClient(verb, result);
        try {
            return answerByJob(order, choice.sources(), isShort ? null : choice.listing(), request);
        } catch (SluiceException e) {
            // A deletion is safe for clients to repeat.
            throw verb == Verb.DELETE && e.status() == 500 ? new SluiceException(503, e.type(), e.reason()) : e;
        }
    }

    private RestResponse answerByJob(
            QueryOrder order, List<MatchSource> sources, @Nullable MatchListing begun, RestRequest request) {
        Verb verb = order.verb();
        double rate = JobTasks.rate(request);
        byte[] stored = JobRoom.stored(order, sources);
        JobProgress none = new JobProgress();
        none.total = begun == null ? 0 : begun.total();
        JobService.Started job;
        try (var _ = new JobRoom(means.memory()).admit(stored)) {
            job = jobs.start(
                    verb.action,
                    order.description(),
                    request.caller(),
                    request.arrival().deadline(),
                    () -> true,
                    rate,
                    stored,
                    new JobAnswers(order, none, rate).status(),
                    (_, run) -> new QueryJob(means, order, sources, run).run(begun));
        }
        return request.flag("wait_for_completion", true)
                ? JobAnswers.toClient(verb, job.ending().get().result())
                : RestResponse.ok(Json.object().put("task", job.label().taskId()));
    }

    private static List<MatchSource> sourcesOf(
            List<IndexTarget> targets, Catalog noLater, QueryOrder order, MemoryClaim memory) {
        return targets.stream()
                .flatMap(target -> {
                    SortedSet<String> aliases = new TreeSet<>(
                            MatchIndices.namedAliasesOf(target.index(), order).toList());
                    return MatchSource.allOf(target, order.routing(), memory)
                            .map(source -> source.knownAs(aliases).reachedIn(noLater.version()));
                })
                .toList();
    }

    private Choice bounded(QueryOrder order, List<MatchSource> sources, RequestAge age) {
        MatchListing listing = new MatchListing(means, order, sources, age);
        // A reindex copies a match that has changed, too.
        return new Choice(order.copy() == null ? listing.boundedSources() : sources, listing);
    }

    private Choice numbered(QueryOrder order, List<MatchSource> sources, RequestAge age) {
        MatchListing listing = new MatchListing(means, order, sources, age);
        // A deleted index lists nothing, which must not pass for all of its matches.
        for (MatchSource source : sources) {
            if (means.indexOf(source.shard()) == null) throw SluiceException.indexNotFound(source.index());
        }
        return new Choice(listing.numberedSources(), listing);
    }

    /** It starts again from the names if an index is deleted meanwhile. */
    private Choice choose(QueryOrder order, Catalog atArrival, Supplier<RequestAge> age, MemoryClaim memory) {
        while (true) {
            Catalog before = means.resolver().cached();
            List<IndexTarget> targets = JobMeans.await(means.resolver().resolve(order.indices(), Duration.ZERO));
            List<MatchSource> sources = sourcesOf(targets, before, order, memory);
            Catalog catalog = means.resolver().cached();
            if (order.copy() == null) {
                // The names may have passed over a target that has since stopped following.
                if (targets.stream()
                        .map(target -> target.index().uuid())
                        .anyMatch(uuid -> before.rebuildFrom(uuid) != null && catalog.rebuildFrom(uuid) == null))
                    continue;
                for (IndexTarget target : targets)
                    MatchIndices.requireWayToTarget(
                            target.requireWritableIn(catalog).index(), order, catalog);
            } else {
                targets.forEach(target -> Rebuild.requireFilled(target.index(), catalog));
                Copying.requireFit(order.copy().index(), catalog, sources);
            }
            memory.add(InPlace.bytesOfViews(order, sources, means.resolver().cached()));
            BooleanSupplier whole = () -> sources.stream().allMatch(source -> means.indexOf(source.shard()) != null);
            try {
                Choice choice = order.verb() != Verb.DELETE
                        ? bounded(order, sources, age.get())
                        : new OvertakenDeletion(atArrival, means.resolver().cached())
                                .choose(
                                        targets,
                                        () -> numbered(order, sources, age.get()),
                                        earlier -> numbered(
                                                order, sourcesOf(earlier, atArrival, order, memory), age.get()));
                if (whole.getAsBoolean()) return choice;
            } catch (SluiceException e) {
                if (whole.getAsBoolean() || age.get().leastMillis() > WriteRouter.MAX_WAIT.toMillis()) throw e;
            }
        }
    }
}
