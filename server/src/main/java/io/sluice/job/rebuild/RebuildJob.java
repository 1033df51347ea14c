package io.sluice.job.rebuild;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.access.Scope;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Rebuild;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.failure.Errors;
import io.sluice.indices.IndexExpression;
import io.sluice.indices.health.HealthWatch;
import io.sluice.indices.metadata.Effects;
import io.sluice.indices.metadata.IndexLifecycle;
import io.sluice.job.JobRun;
import io.sluice.job.Overtaking;
import io.sluice.json.Json;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Moment;
import io.sluice.write.message.FeedState;
import io.sluice.write.rebuild.Feeds;
import io.sluice.write.rebuild.RebuildIndices;
import io.sluice.write.rebuild.Switch;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One runner's work on a rebuild. The source's primaries do the copying. The runner starts them, saves how far they are for their
 * successors, throttles them, and stops them while a disk is short.
 */
final class RebuildJob {
    private static final long POLL_MILLIS = 250;
    private static final long DISK_CHECK_MILLIS = 1_000;

    private final Feeds.Means means;
    private final IndexLifecycle lifecycle;
    private final HealthWatch health;
    private final RebuildOrder order;
    private final JobRun run;
    private final FeedWatch watch;
    private final ResizeHold hold = new ResizeHold();
    private RebuildProgress progress;
    private @Nullable SluiceException givenUp;
    private DiskGuard disks = DiskGuard.ROOMY;
    private @Nullable String reportedObstacle;
    private @Nullable Moment disksChecked;

    RebuildJob(Feeds.Means means, IndexLifecycle lifecycle, HealthWatch health, RebuildOrder order, JobRun run) {
        this.means = means;
        this.lifecycle = lifecycle;
        this.health = health;
        this.order = order;
        this.run = run;
        watch = new FeedWatch(order.source(), means.scheduler()::millis);
        progress = RebuildProgress.decode(run.checkpoint());
    }

    /** It completes {@code begun} once the target exists, or cannot, or the job is left to another runner. */
    ObjectNode run(CompletableFuture<Void> begun, Overtaking overtaking) {
        try {
            while (!passes(() -> begin(overtaking))) JobRun.sleep(POLL_MILLIS);
        } catch (SluiceException refusal) {
            begun.completeExceptionally(refusal);
            return Errors.body(refusal);
        } finally {
            begun.complete(null);
        }
        while (!progress.switched() && rebuildIndices() != null) {
            run.requireLease();
            Moment began = Moment.now(Clock.SYSTEM);
            if (passes(this::tend)) run.pauseWhile(() -> began.ageMillis() < POLL_MILLIS && rebuildIndices() != null);
            else JobRun.sleep(POLL_MILLIS);
        }
        while (!passes(this::end)) JobRun.sleep(POLL_MILLIS);
        if (!progress.switched() && givenUp != null) return Errors.body(givenUp);
        if (!progress.switched() && !run.wishes().cancelled())
            return Errors.body(new SluiceException(
                    404,
                    SluiceException.INDEX_NOT_FOUND,
                    "[" + order.source() + "] or [" + order.target()
                            + "] was deleted. If the second is still there, it may lack documents"));
        ObjectNode response = progress.status(null).put("index", order.target());
        return Json.object()
                .set("response", progress.switched() ? response : response.put("canceled", "by user request"));
    }

    /** False if it has to be tried again. */
    private boolean passes(Runnable step) {
        run.requireLease();
        try {
            step.run();
            return true;
        } catch (SluiceException e) {
            if (SwitchRequest.mayPass(e) && !Overtaking.hasDropped(e)) return false;
            throw e;
        }
    }

    private @Nullable RebuildIndices rebuildIndices() {
        return RebuildIndices.of(means.catalog().current(), run.id());
    }

    private void edit(UnaryOperator<Catalog> change) {
        Failures.await(means.catalog().update(run.fence().around(change)));
    }

    private void begin(Overtaking overtaking) {
        if (!progress.feeds().isEmpty()) {
            Failures.await(means.catalog().refresh());
            return;
        }
        if (!run.fence().settle().job(run.id()).hasSettled(order.target()))
            edit(overtaking.around(catalog -> order.begin(catalog, run.id(), lifecycle)));
        IndexMetadata source = means.catalog().current().byUuid(order.sourceUuid());
        progress =
                new RebuildProgress(Collections.nCopies(source == null ? 1 : source.shards(), FeedState.START), false);
        run.save(progress.toSave(null));
    }

    private void tend() {
        RebuildIndices rebuildIndices = rebuildIndices();
        if (rebuildIndices == null) return;
        if (run.wishes().cancelled() || givenUp != null) {
            edit(catalog -> Rebuild.cancelled(catalog, run.id()));
            if (means.catalog().current().byUuid(order.targetUuid()) == null)
                Failures.await(means.catalog().retire(rebuildIndices.target().shardIds()));
            return;
        }
        if (!means.catalog().current().job(run.id()).hasSettled(order.target()))
            edit(catalog -> withTargetNoted(catalog, run.id(), order.kind()));
        if (disksChecked == null || disksChecked.ageMillis() > DISK_CHECK_MILLIS) {
            disks = DiskGuard.of(
                    Failures.await(
                            health.now(IndexExpression.lenient(List.of(order.source(), order.target()), Scope.ALL))),
                    order.source());
            disksChecked = Moment.now(Clock.SYSTEM);
        }
        var answers = rebuildIndices.drive(
                means.router(), progress.feeds(), disks.rate(run.wishes().rate(), progress.feeds()));
        var next = new RebuildProgress(RebuildIndices.statesAfter(progress.feeds(), answers), false);
        String obstacle =
                obstacle(rebuildIndices, watch.obstacleIn(answers, next.feeds().size()));
        if (!next.equals(progress) || !Objects.equals(obstacle, reportedObstacle)) run.report(next.toSave(obstacle));
        reportedObstacle = obstacle;
        progress = next;
        if (order.kind() != RebuildOrder.Kind.REBUILD) tendResize();
    }

    /** Release 0.4.0 wrote no note, and only that tells a rebuild's target, which may be opened, from a split's. */
    static Catalog withTargetNoted(Catalog catalog, long job, RebuildOrder.Kind kind) {
        RebuildIndices rebuildIndices = RebuildIndices.of(catalog, job);
        return rebuildIndices == null
                ? catalog
                : catalog.with(catalog.job(job)
                        .withCreated(rebuildIndices.target().withClosed(kind != RebuildOrder.Kind.REBUILD)));
    }

    /** It must end by itself, so what would keep it waiting for an operator makes it fail. */
    private void tendResize() {
        List<FeedState.Refusal> refused = watch.lastingRefusalsIn(progress.feeds());
        if (!refused.isEmpty()) {
            giveUp(
                    SwitchRequest.naming(refused)
                            + ". Mend or delete them in the source, or use a _rebuild, which takes another mapping and can leave documents out");
        } else if (progress.feeds().stream()
                .allMatch(feed -> feed.following() && feed.refused().isEmpty())) {
            try {
                finishResize();
            } catch (SluiceException e) {
                if (SwitchRequest.mayPass(e)) throw e;
                giveUp(e.reason());
            }
        }
    }

    private void giveUp(String why) {
        givenUp = new SluiceException(
                409,
                "resize_failed_exception",
                "the " + order.kind().label() + " into [" + order.target() + "] was given up, since " + why);
    }

    private void finishResize() {
        var change = new Switch(
                means,
                run.id(),
                (catalog, now) -> {
                    Catalog next = RebuildOrder.finish(catalog, now, false);
                    Effects.requireAllowed(run.rightsIn(catalog), catalog, next);
                    return next;
                },
                false,
                hold.maxWait());
        if (change.attempt().result() != Switch.Result.TOO_SLOW) return;
        hold.onTooSlow(progress.feeds().stream().mapToLong(FeedState::done).sum());
        if (hold.isHopeless())
            giveUp("its target did not show the last writes within "
                    + hold.maxWait().toSeconds() + " s, in " + ResizeHold.MOST_LONG_TRIES
                    + " tries. Send it again under less load, or block the source's writes first");
        JobRun.sleep(SwitchRequest.REST_MILLIS);
    }

    private @Nullable String obstacle(RebuildIndices rebuildIndices, @Nullable String ofFeeds) {
        if (disks.shortage() != null) return disks.shortage();
        if (rebuildIndices.source().closed()) return "[" + order.source() + "] is closed";
        if (ofFeeds != null) return ofFeeds;
        return hold.maxWait().equals(Switch.DEFAULT_MAX_WAIT)
                ? null
                : "the target did not show the last writes in time. The next try may hold writes for "
                        + hold.maxWait().toSeconds() + " s";
    }

    /** The record says that it switched before the catalog forgets it. */
    private void end() {
        Rebuild switched = means.catalog().current().rebuild(run.id());
        if (switched == null) return;
        progress = new RebuildProgress(progress.feeds(), true);
        run.save(progress.toSave(null));
        edit(catalog -> catalog.without(switched));
    }
}
