package io.sluice.job.byquery;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.access.Scope;
import io.sluice.binary.Decoder;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.Rebuild;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexTarget;
import io.sluice.job.JobKind;
import io.sluice.job.JobRecord;
import io.sluice.job.JobRequest;
import io.sluice.job.JobRun;
import io.sluice.job.JobService;
import io.sluice.job.byquery.QueryOrder.Verb;
import io.sluice.memory.MemoryClaim;
import io.sluice.schema.Records;
import io.sluice.write.route.HoldLimit;
import io.sluice.write.route.RequestAge;
import io.sluice.write.route.WriteRouter;
import java.time.Duration;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts jobs by query. Each has its matches chosen first, and then runs as one bulk or is stored. Calls block. */
public final class QueryJobs {
    private final JobMeans means;
    private final JobService jobs;

    /**
     * An order as a client has sent it.
     *
     * @param rate in documents a second, or {@link JobRecord.Wishes#UNLIMITED}
     * @param atArrival the catalog that this node had when the request came
     * @param age of the request
     */
    public record Submission(
            QueryOrder order,
            double rate,
            JobRequest request,
            Catalog atArrival,
            Supplier<RequestAge> age,
            MemoryClaim memory) {}

    private record Choice(List<MatchSource> sources, MatchListing listing) {}

    public QueryJobs(JobMeans means, JobService jobs) {
        this.means = means;
        this.jobs = jobs;
        for (Verb verb : Verb.values()) jobs.register(verb.action, new StoredJobs(means));
        jobs.onDamaged(job -> TalliedWrites.closeEverywhere(means, job));
    }

    private record StoredJobs(JobMeans means) implements JobKind {
        @Override
        public ObjectNode run(byte[] order, JobRun run) {
            Decoder in = Decoder.message(order);
            return new QueryJob(means, Records.read(in, QueryOrder.class), MatchSource.readAll(in), run).run(null);
        }

        @Override
        public void abandon(JobRun run) {
            var _ = new TalliedWrites(means, run, true)
                    .close(JobProgress.decode(run.checkpoint()).shards.keySet());
        }

        @Override
        public boolean needs(byte[] order, byte[] checkpoint, String indexUuid) {
            Decoder in = Decoder.message(order);
            JobProgress progress = JobProgress.decode(checkpoint);
            var places = new MatchIndices(Records.read(in, QueryOrder.class), MatchSource.readAll(in), progress.heirs);
            Catalog catalog = means.resolver().cached();
            return Stream.concat(places.neededIn(catalog), progress.destinations.neededIn(catalog))
                            .anyMatch(indexUuid::equals)
                    || (progress.placements.areAnyIn(indexUuid)
                            && !progress.destinations.uuids.containsValue(indexUuid));
        }
    }

    /** Returns once the job is in the bucket. */
    public JobRecord.Label start(Submission submission) {
        Choice choice = choose(submission);
        return repeatableIfDeletion(
                submission.order(),
                () -> store(submission, choice.sources(), choice.listing()).label());
    }

    /** Gives the job's result. A few matches are written as one bulk, whose writes wait no longer than {@code hold}. */
    public ObjectNode runToEnd(Submission submission, HoldLimit hold) {
        QueryOrder order = submission.order();
        Choice choice = choose(submission);
        long needed = Math.min(choice.listing().total(), order.mostMatches());
        boolean isShort = needed <= Math.min(QueryJob.FEW_MATCHES, order.maxDocs())
                && (submission.rate() == JobRecord.Wishes.UNLIMITED || needed <= order.batchSize());
        ObjectNode result = isShort ? new ShortJob(means, order, hold).run(choice.sources(), choice.listing()) : null;
        return result != null
                ? result
                : repeatableIfDeletion(
                        order,
                        () -> store(submission, choice.sources(), isShort ? null : choice.listing())
                                .ending()
                                .get()
                                .result());
    }

    /** A deletion is safe for clients to repeat, so one that is in doubt gets a 503. */
    private static <T> T repeatableIfDeletion(QueryOrder order, Supplier<T> work) {
        try {
            return work.get();
        } catch (SluiceException e) {
            throw order.verb() == Verb.DELETE && e.status() == 500 ? new SluiceException(503, e.type(), e.reason()) : e;
        }
    }

    private JobService.Started store(Submission submission, List<MatchSource> sources, @Nullable MatchListing begun) {
        QueryOrder order = submission.order();
        byte[] stored = JobRoom.stored(order, sources);
        JobProgress none = new JobProgress();
        none.total = begun == null ? 0 : begun.total();
        try (var _ = new JobRoom(means.memory()).admit(stored)) {
            return jobs.start(
                    order.verb().action,
                    order.description(),
                    submission.request(),
                    submission.rate(),
                    stored,
                    new JobAnswers(order, none, submission.rate()).status(),
                    (_, run) -> new QueryJob(means, order, sources, run).run(begun));
        }
    }

    private Choice choose(Submission submission) {
        Choice choice = choose(submission.order(), submission.atArrival(), submission.age(), submission.memory());
        for (MatchSource source : choice.sources())
            submission
                    .memory()
                    .add(source.chosen() == null ? 0 : source.chosen().memoryBytes());
        return choice;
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
            List<IndexTarget> targets = Failures.await(means.resolver().resolve(order.indices(), Duration.ZERO));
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
                Copying.requireFit(
                        order.copy().index(),
                        catalog,
                        sources,
                        Scope.orAll(order.copy().writable()));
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
