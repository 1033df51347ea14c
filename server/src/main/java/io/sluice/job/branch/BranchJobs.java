package io.sluice.job.branch;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.access.Scope;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.history.HistorySummary;
import io.sluice.history.WriteSeries;
import io.sluice.indices.IndexResolver;
import io.sluice.indices.health.HealthWatch;
import io.sluice.indices.metadata.CatalogEditor;
import io.sluice.indices.metadata.Effects;
import io.sluice.indices.metadata.HintMistakes;
import io.sluice.indices.metadata.IndexLifecycle;
import io.sluice.indices.metadata.Narrowing;
import io.sluice.job.DeletedNames;
import io.sluice.job.JobRecord;
import io.sluice.job.JobRequest;
import io.sluice.job.JobService;
import io.sluice.job.Overtaking;
import io.sluice.json.Json;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Deadline;
import io.sluice.runtime.Moment;
import io.sluice.snapshot.Branches;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Starts clones and rewinds. Calls block. */
public final class BranchJobs {
    public static final String REWIND = "indices:admin/rewind";
    public static final String CLONE = "indices:admin/clone";

    /** Longer than a client goes on sending a request again. */
    private static final Duration REPEATS_WITHIN = Duration.ofMinutes(5);

    private final Branches branches;
    private final IndexResolver resolver;
    private final CatalogEditor editor;
    private final JobService jobs;
    private final BranchJob kind;

    /** What a client asks for. The body has the new index's {@code settings} and {@code aliases}. */
    public record Submission(String source, String target, ObjectNode body, JobRequest request) {}

    private record Running(JobService.Started job, Overtaking overtaking) {
        ObjectNode result() {
            return job.ending().get().result();
        }

        JobRecord.Label taskUnlessDropped() {
            overtaking.onNamingTask(this::result);
            return job.label();
        }
    }

    private record Plan(BranchOrder order, IndexMetadata source, Catalog catalog) {}

    public BranchJobs(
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
        this.kind = new BranchJob(branches, resolver, editor, lifecycle, health, Duration.ZERO);
        jobs.register(REWIND, new BranchJob(branches, resolver, editor, lifecycle, health, REPEATS_WITHIN));
        jobs.register(CLONE, kind);
    }

    /** The one index that the name stands for, or a 4xx if a copy of it would not be whole. */
    public static IndexMetadata source(String name, Catalog catalog, Scope scope) {
        return BranchJob.requireWhole(IndexResolver.single(catalog, name, scope).index(), catalog);
    }

    public static IndexMetadata requireHistory(IndexMetadata index) {
        if (index.isImported())
            throw SluiceException.illegalArgument(
                    "index [" + index.name() + "] follows another region, and only its leader keeps a history");
        if (index.retentionMillis() > 0) return index;
        throw SluiceException.illegalArgument("index [" + index.name() + "] keeps no history. Set [index."
                + IndexMetadata.HISTORY_RETENTION + "], and it will from then on.");
    }

    /** The first instant to which the index can be rewound. */
    public static long earliest(IndexMetadata index, List<HistorySummary> shards) {
        return shards.stream()
                .mapToLong(HistorySummary::earliestMillis)
                .reduce(System.currentTimeMillis() - index.retentionMillis(), Math::max);
    }

    /** A rewind that is sent again, with no settings or aliases, gets the first one's task. */
    public JobRecord.Label startRewind(Submission submission, long instantMillis) {
        Plan plan = plan(submission, instantMillis);
        JobRecord.Label repeated = submission.body().size() > 1 ? null : repeatedBy(plan.order(), submission.request());
        return repeated != null
                ? repeated
                : rewind(plan, instantMillis, submission.request()).taskUnlessDropped();
    }

    public ObjectNode rewindToEnd(Submission submission, long instantMillis) {
        return rewind(plan(submission, instantMillis), instantMillis, submission.request())
                .result();
    }

    public JobRecord.Label startClone(Submission submission, String activeCopies) {
        return cloneIndex(submission, activeCopies).taskUnlessDropped();
    }

    /** The clone's result, or one that says that it has not finished by the timeout. */
    public ObjectNode cloneWithin(Submission submission, String activeCopies, Duration timeout) {
        Running clone = cloneIndex(submission, activeCopies);
        Deadline deadline = Deadline.after(Moment.now(Clock.SYSTEM), timeout);
        ObjectNode result =
                resultWithin(timeout, JobService.aside(clone::result), submission.target(), clone.overtaking());
        if (result.at("/response/shards_acknowledged").asBoolean()) {
            Duration left = Duration.ofMillis(Math.max(0, deadline.leftMillis()));
            result.withObject("/response")
                    .put(
                            "shards_acknowledged",
                            Failures.await(kind.lifecycle().hasCopiesWithin(submission.target(), activeCopies, left)));
        }
        return result;
    }

    private Plan plan(Submission submission, @Nullable Long instantMillis) {
        Catalog catalog = Failures.await(resolver.latest());
        IndexMetadata source = source(
                submission.source(), catalog, submission.request().rights().indices());
        if (instantMillis != null) requireHistory(source);
        HintMistakes.refuseIn(submission.body());
        return new Plan(
                new BranchOrder(
                        source.name(),
                        source.uuid(),
                        source.shards(),
                        submission.target(),
                        instantMillis,
                        submission.body()),
                source,
                catalog);
    }

    private void check(Plan plan, JobRequest request) {
        editor.checkAhead(request.terms(), plan.catalog(), latest -> {
            Catalog made = kind.check(plan.order(), plan.source(), latest);
            Effects.requireAllowed(request.rights(), latest, made);
            editor.rules().check(latest, made);
        });
    }

    private Running rewind(Plan plan, long instantMillis, JobRequest request) {
        check(plan, request);
        IndexMetadata source = plan.source();
        long earliest = earliest(
                source,
                Failures.await(branches.summaries(source, new HistorySummary.Span(0, 0, WriteSeries.MINUTE_MILLIS))));
        if (instantMillis < earliest)
            throw SluiceException.illegalArgument("cannot rewind [" + source.name() + "] to "
                    + Instants.print(instantMillis) + ": its history begins at " + Instants.print(earliest));
        return start(REWIND, plan, request);
    }

    private Running cloneIndex(Submission submission, String activeCopies) {
        Plan plan = plan(submission, null);
        check(plan, submission.request());
        var _ = IndexLifecycle.neededCopies(activeCopies, plan.order().shape(plan.source()));
        return start(CLONE, plan, submission.request());
    }

    private Running start(String action, Plan plan, JobRequest request) {
        BranchOrder order = plan.order();
        // Its own changes are its entry, and the one that keeps cleanup away from its source's files.
        Overtaking overtaking = Overtaking.ofJob(plan.catalog(), 2, request.isAwaited());
        JobService.Started job = jobs.start(
                action,
                order.description(),
                request,
                JobRecord.Wishes.UNLIMITED,
                order.toBytes(ThreadLocalRandom.current().nextLong()),
                BranchJob.status("preparing", 0, order.shards()),
                (stored, run) -> kind.run(stored, run, overtaking));
        return new Running(job, overtaking);
    }

    /** It waits beyond the timeout if the clone may yet be dropped, since a 200 says that it goes on. */
    public static ObjectNode resultWithin(
            Duration timeout, CompletableFuture<ObjectNode> result, String target, Overtaking overtaking) {
        var _ = Failures.await(
                result.copy().completeOnTimeout(Json.object(), timeout.toMillis(), TimeUnit.MILLISECONDS));
        overtaking.onNamingTask(() -> Failures.await(result));
        if (result.isDone()) return Failures.await(result);
        ObjectNode late = Json.object();
        late.putObject("response")
                .put("acknowledged", false)
                .put("shards_acknowledged", false)
                .put("index", target);
        return late;
    }

    /** A recent rewind to the same instant that is making the target, or has made it. */
    private JobRecord.@Nullable Label repeatedBy(BranchOrder order, JobRequest request) {
        try {
            return jobs.recent(REPEATS_WITHIN).stream()
                    .filter(job -> carriesOut(job, order) && keepFromBeingDropped(job, order, request))
                    .map(JobRecord::label)
                    .findFirst()
                    .orElse(null);
        } catch (CancellationException _) {
            throw new SluiceException(
                    503, "blob_store_exception", "the blob store did not answer in time, so no rewind was begun");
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
    private boolean keepFromBeingDropped(JobRecord job, BranchOrder order, JobRequest request) {
        long id = job.label().id();
        if (job.ending() != null || resolver.cached().job(id).hasSettled(order.target())) return carriesOut(job, order);
        var _ = Failures.await(editor.store(
                new Narrowing(catalog -> catalog.with(catalog.job(id).asRepeated())), request.terms()));
        // The record is read last, since a job's notes go once it has ended.
        return carriesOut(job, order)
                && jobs.find(id).filter(now -> carriesOut(now, order)).isPresent();
    }

    private static boolean hasMade(JobRecord.Ending ending, @Nullable IndexMetadata index) {
        return index != null && ending.result().path(BranchJob.MADE).asText().equals(index.uuid());
    }
}
