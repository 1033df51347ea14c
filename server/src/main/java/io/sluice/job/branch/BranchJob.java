package io.sluice.job.branch;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.access.Scope;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Rebuild;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.failure.Errors;
import io.sluice.id.Uuids;
import io.sluice.indices.IndexExpression;
import io.sluice.indices.IndexResolver;
import io.sluice.indices.health.ClusterHealth;
import io.sluice.indices.health.HealthWatch;
import io.sluice.indices.health.LongWait;
import io.sluice.indices.health.WantedCopy;
import io.sluice.indices.metadata.CatalogEditor;
import io.sluice.indices.metadata.IndexLifecycle;
import io.sluice.indices.metadata.Names;
import io.sluice.indices.metadata.Narrowing;
import io.sluice.job.JobKind;
import io.sluice.job.JobRecord;
import io.sluice.job.JobRun;
import io.sluice.job.JobState;
import io.sluice.job.Overtaking;
import io.sluice.json.Json;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Moment;
import io.sluice.snapshot.Branches;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A rewind or a clone as a job. It creates the index, and then waits until its copies serve. A try that is given up has its shards
 * retired, so each has a new uuid, and the job's checkpoint lists them all.
 */
public record BranchJob(
        Branches branches,
        IndexResolver resolver,
        CatalogEditor editor,
        IndexLifecycle lifecycle,
        HealthWatch health,
        Duration rememberedFor)
        implements JobKind {
    /** The field of a result that has the new index's uuid. Users are not shown it. */
    static final String MADE = "made";

    private static final SecureRandom RANDOM = new SecureRandom();
    private static final Duration LOOK = Duration.ofSeconds(1);

    /** Each try holds up all cleanup, which must get its turns while a shard has no primary for long. */
    private static final long LONGEST_PAUSE_MILLIS = 60_000;

    /** An object that fails its checksum may only have been misread. */
    private static final int TRIES_BEFORE_DAMAGE = 10;

    public static IndexMetadata requireWhole(IndexMetadata source, Catalog catalog) {
        Rebuild.requireFilled(source, catalog);
        if (source.unfinished())
            throw SluiceException.illegalArgument("index [" + source.name()
                    + "] may lack documents, since its rebuild never finished. To copy it as it is, open it first");
        return source;
    }

    /** Throws what creating the index now would, or gives the catalog that would have it. */
    Catalog check(BranchOrder order, IndexMetadata source, Catalog catalog) {
        return lifecycle.add(catalog, order.shape(source.copy(order.target(), Uuids.next(RANDOM), 0)), order.aliases());
    }

    static ObjectNode status(String phase, long done, long total) {
        return Json.object().put("phase", phase).put("done", done).put("total", total);
    }

    @Override
    public ObjectNode run(byte[] bytes, JobRun run) {
        return run(bytes, run, Overtaking.ofResumedJob(run.wasUnawaited()));
    }

    ObjectNode run(byte[] bytes, JobRun run, Overtaking overtaking) {
        BranchOrder order = BranchOrder.fromBytes(bytes);
        ObjectNode response = Json.object()
                .put("acknowledged", false)
                .put("shards_acknowledged", false)
                .put("index", order.target());
        ObjectNode result = Json.object();
        long pauseMillis = LOOK.toMillis();
        SluiceException dropped = null;
        for (int damaged = 0; ; ) {
            try {
                if (dropped != null) {
                    if (dropUnlessRepeated(order, run)) return Errors.body(dropped);
                    overtaking.onRepeatAnswered();
                    dropped = null;
                }
                IndexMetadata target = created(order, run);
                boolean over = target != null || run.wishes().cancelled();
                if (target != null) {
                    List<Integer> unsure = Tries.decode(run.checkpoint()).clockWentBack(target.uuid());
                    if (!unsure.isEmpty()) unsure.forEach(response.putArray("clock_went_back")::add);
                    awaitCopies(target, run, response);
                    result.put(MADE, target.uuid());
                }
                if (over) break;
                create(order, run, overtaking);
            } catch (SluiceException e) {
                if (Overtaking.hasDropped(e)) {
                    dropped = e;
                    continue;
                }
                boolean passing = e.status() == 503
                        || e.status() == 429
                        || (e.status() == 500 && ++damaged < TRIES_BEFORE_DAMAGE);
                if (!passing) return Errors.body(e);
                run.reportStatus(status("preparing", 0, order.shards()).put("waiting", e.reason()));
                pause(run, pauseMillis);
                if (e.status() != 500) pauseMillis = Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS);
            }
        }
        if (run.wishes().cancelled()) response.put("canceled", "by user request");
        return result.set("response", response);
    }

    /** The catalog decides between this and a request that is sent again, so that none gets the task of a job that is about to fail. */
    private boolean dropUnlessRepeated(BranchOrder order, JobRun run) {
        run.requireLease();
        var _ = Failures.await(editor.store(
                new Narrowing(run.fence()
                        .around(catalog -> catalog.job(run.id()).repeated()
                                ? catalog
                                : catalog.with(catalog.job(run.id()).withDenied(order.target())))),
                CatalogEditor.DEFAULT_TIMEOUT));
        return !resolver.cached().job(run.id()).repeated();
    }

    private static void pause(JobRun run, long millis) {
        Moment start = Moment.now(Clock.SYSTEM);
        run.pauseWhile(() -> start.ageMillis() < millis);
    }

    /** Null if no try has made it, and none can any more. It throws if it was made and has been deleted. */
    private static @Nullable IndexMetadata created(BranchOrder order, JobRun run) {
        run.requireLease();
        List<String> tries = Tries.decode(run.checkpoint()).uuids();
        if (tries.isEmpty()) return null;
        Catalog latest = run.fence().settle();
        if (latest.job(run.id()).hasLost(order.target(), latest)) throw SluiceException.indexNotFound(order.target());
        // A runner of release 0.4.0 leaves no note.
        return tries.stream()
                .map(latest::byUuid)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    private static void save(Tries tries, BranchOrder order, JobRun run) {
        run.save(new JobRecord.Progress(tries.encode(), status("preparing", 0, order.shards()), 0, JobState.PREPARING));
    }

    private void create(BranchOrder order, JobRun run, Overtaking overtaking) {
        Catalog latest = Failures.await(resolver.latest());
        IndexMetadata source = latest.byUuid(order.sourceUuid());
        if (source == null) throw SluiceException.indexNotFound(order.sourceName());
        Names.checkNewIndex(latest, order.target());
        String uuid = Uuids.next(RANDOM);
        Tries tries = Tries.decode(run.checkpoint()).with(uuid);
        save(tries, order, run);
        var offshoot = new Branches.Offshoot(order.target(), uuid, copy -> {
            IndexMetadata index = order.shape(copy);
            return run.fence().around(overtaking.around(catalog -> lifecycle.add(catalog, index, order.aliases())));
        });
        if (order.instantMillis() == null) {
            var _ = Failures.await(branches.cloneOf(source, offshoot));
            return;
        }
        BranchJobs.requireHistory(source);
        var _ = Failures.await(branches.rewind(
                source,
                order.instantMillis(),
                offshoot,
                unsure -> save(tries.withClockWentBack(uuid, unsure), order, run)));
    }

    private void awaitCopies(IndexMetadata target, JobRun run, ObjectNode response) {
        // Its aliases may have taken writes away from other indices.
        List<IndexMetadata> rivals = target.aliases()
                .propertyStream()
                .flatMap(alias -> resolver.cached().byAlias(alias.getKey()).stream())
                .filter(other -> !other.uuid().equals(target.uuid()))
                .distinct()
                .toList();
        CompletableFuture<Boolean> acknowledged = editor.store(
                        new Narrowing(UnaryOperator.identity(), _ -> rivals), CatalogEditor.DEFAULT_TIMEOUT)
                .thenCompose(stored -> editor.acknowledgment(stored, CatalogEditor.DEFAULT_TIMEOUT));
        IndexExpression own =
                IndexExpression.lenient(List.of(target.name()), Scope.ALL).andClosed();
        while (!run.wishes().cancelled()) {
            run.requireLease();
            ClusterHealth now = Failures.await(health.await(own, ClusterHealth::isLoaded, LOOK));
            if (resolver.cached().byUuid(target.uuid()) == null) throw SluiceException.indexNotFound(target.name());
            long total = Math.max(target.shards(), now.active() + now.count(WantedCopy.State.INITIALIZING));
            ObjectNode status = status(now.isLoaded() ? "done" : "loading", now.active(), total);
            String cause = LongWait.causeOfDelay(now);
            run.report(new JobRecord.Progress(
                    run.checkpoint(), cause == null ? status : status.put("waiting", cause), 0, JobState.WORKING));
            if (now.isLoaded()) break;
        }
        response.put("acknowledged", Failures.await(acknowledged))
                .put("shards_acknowledged", !run.wishes().cancelled());
    }
}
