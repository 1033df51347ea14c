package io.sluice.write.rebuild;

import io.sluice.catalog.CatalogService;
import io.sluice.id.ShardId;
import io.sluice.memory.MemoryBudget;
import io.sluice.runtime.Scheduler;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import io.sluice.write.primary.Primaries;
import io.sluice.write.primary.ShardChanges;
import io.sluice.write.route.WriteRouter;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The feeds of this node's primaries. Each starts when it is first asked about. Thread-safe. */
public final class Feeds implements Primaries.Feeder {
    /** Enough to keep a loading shard at work while its log is stored. */
    private static final long MAX_WINDOW_BYTES = 48 << 20;

    private static final long MIN_WINDOW_BYTES = 256 << 10;
    private static final int SHARE_OF_BUDGET = 8;

    private final Means means;
    private final Map<ShardChanges, Feed> feeds = new LinkedHashMap<>();

    /** A feed that fails is started again, and may fail in the same way. */
    private final Map<Task, RetryCause> retryCauses = new LinkedHashMap<>();

    private record Task(long job, ShardId shard) {}

    /** What the work of a rebuild has from its node. */
    public record Means(CatalogService catalog, WriteRouter router, Scheduler scheduler, MemoryBudget budget) {}

    public Feeds(Means means) {
        this.means = means;
    }

    @Override
    public CompletableFuture<ShardReply> answer(ShardId shard, ShardChanges changes, ShardRequest.Feed request) {
        return means.catalog().current().version() >= request.catalogVersion()
                ? answerNow(shard, changes, request)
                : means.catalog().refresh().thenCompose(_ -> answerNow(shard, changes, request));
    }

    private synchronized CompletableFuture<ShardReply> answerNow(
            ShardId shard, ShardChanges changes, ShardRequest.Feed request) {
        Feed feed = feeds.get(changes);
        if (feed == null) {
            retryCauses.keySet().removeIf(task -> means.catalog().current().rebuild(task.job()) == null);
            RetryCause retryCause = retryCauses.computeIfAbsent(
                    new Task(request.job(), shard), _ -> new RetryCause(shard, means.scheduler()::millis));
            Feed started = new Feed(means, shard, changes, request, this::windowBytes, retryCause);
            if (request.aim() != ShardRequest.Feed.Aim.GO_ON || !started.isWanted())
                return CompletableFuture.completedFuture(new ShardReply.Fed(request.from(), false, null));
            feeds.put(changes, started);
            means.scheduler()
                    .threads("rebuild")
                    .newThread(() -> run(started, changes))
                    .start();
            feed = started;
        }
        // The feed of an earlier rebuild is about to end.
        return feed.job() == request.job()
                ? feed.answer(request)
                : CompletableFuture.completedFuture(new ShardReply.NotHere());
    }

    private void run(Feed feed, ShardChanges changes) {
        try {
            feed.run();
        } finally {
            synchronized (this) {
                feeds.remove(changes);
            }
        }
    }

    /** How much each feed may have on its way. */
    private synchronized long windowBytes() {
        return Math.clamp(
                means.budget().limitBytes() / SHARE_OF_BUDGET / Math.max(1, feeds.size()),
                MIN_WINDOW_BYTES,
                MAX_WINDOW_BYTES);
    }
}
