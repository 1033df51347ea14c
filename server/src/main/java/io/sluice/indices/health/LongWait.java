package io.sluice.indices.health;

import io.sluice.cluster.NodeStatus;
import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import io.sluice.indices.IndexExpression;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A request's wait for work that may take hours, such as a merge. No time limit fits that, so the wait ends when the store,
 * a disk or a damaged object has held the work up for as long as a write would wait. One thread at a time shows it the cluster's health.
 */
public final class LongWait implements Predicate<ClusterHealth> {
    public static final Duration LONGEST = Duration.ofDays(1);

    private static final long PATIENCE_MILLIS = 25_000;

    /** A shard may pass to another node, which takes a while to meet the same trouble. */
    private static final long LULL_MILLIS = 10_000;

    private final boolean needsReplicas;
    private @Nullable String cause;
    private long sinceMillis;
    private long seenMillis;

    /**
     * Completes as the work does, or with a 503 that names the store's failure.
     *
     * @param what such as "the merge"
     */
    public static <T> CompletableFuture<T> unlessHeldUp(
            HealthWatch health, IndexExpression indices, String what, CompletableFuture<T> work) {
        return unlessHeldUp(health, indices, what, work, new LongWait(false));
    }

    /** The same for work that a replica must load too, so that it is also held up if none can. */
    public static <T> CompletableFuture<T> unlessReplicasAreHeldUp(
            HealthWatch health, IndexExpression indices, String what, CompletableFuture<T> work) {
        return unlessHeldUp(health, indices, what, work, new LongWait(true));
    }

    private static <T> CompletableFuture<T> unlessHeldUp(
            HealthWatch health, IndexExpression indices, String what, CompletableFuture<T> work, LongWait wait) {
        CompletableFuture<T> result = work.copy();
        CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS).execute(() -> {
            CompletableFuture<ClusterHealth> watch =
                    result.isDone() ? new CompletableFuture<>() : health.await(indices, wait, LONGEST);
            var _ = result.whenComplete((_, _) -> watch.cancel(false));
            var _ = watch.thenRun(() -> {
                if (wait.isOver())
                    result.completeExceptionally(new SluiceException(
                            503,
                            "blob_store_exception",
                            what + " is held up, and may still finish once the cause is mended: " + wait.cause));
            });
        });
        return result;
    }

    /** What is holding those indices up at this moment, if anything. */
    public static @Nullable String causeOfDelay(ClusterHealth health) {
        return new LongWait(false).causeIn(health);
    }

    private LongWait(boolean needsReplicas) {
        this.needsReplicas = needsReplicas;
    }

    @Override
    public boolean test(ClusterHealth health) {
        return observe(causeIn(health), TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    }

    private boolean observe(@Nullable String causeNow, long nowMillis) {
        if (causeNow == null) return false;
        if (cause == null || nowMillis - seenMillis > LULL_MILLIS) sinceMillis = nowMillis;
        cause = causeNow;
        seenMillis = nowMillis;
        return isOver();
    }

    private boolean isOver() {
        return seenMillis - sinceMillis >= PATIENCE_MILLIS;
    }

    /** A replica that cannot fetch is left behind or replaced, so it holds nothing up unless the others cannot either. */
    private @Nullable String causeIn(ClusterHealth health) {
        return health.shards()
                .map(shard -> {
                    String damage = damageOf(shard.primary(), health);
                    if (damage != null) return damage;
                    List<@Nullable String> causes = shard.copies().stream()
                            .filter(copy -> !copy.primary() && copy.node() != null)
                            .<@Nullable String>map(copy -> causeOn(copy, health))
                            .toList();
                    return causes.isEmpty() || causes.contains(null)
                            ? causeOn(shard.primary(), health)
                            : causes.getFirst();
                })
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** The controller passes such a shard from node to node, so the node that met the damage may no longer have it. */
    private static @Nullable String damageOf(WantedCopy primary, ClusterHealth health) {
        if (primary.active()) return null;
        ShardId shard = primary.index().shard(primary.shard());
        return health.nodes().values().stream()
                .flatMap(node -> node.problems().stream())
                .filter(problem -> problem.withoutPrimary().contains(shard))
                .map(NodeStatus.Problem::reason)
                .findFirst()
                .orElse(null);
    }

    private @Nullable String causeOn(WantedCopy copy, ClusterHealth health) {
        if ((copy.primary() || needsReplicas) && copy.failure() != null)
            return "on " + copy.node() + ", " + copy.failure();
        NodeStatus node = copy.node() == null ? null : health.nodes().get(copy.node());
        if (node == null) return null;
        return node.problems().stream()
                .filter(problem -> problem.holdsUpFiles() || (!copy.active() && namesShardOf(copy, problem)))
                .map(problem -> "on " + copy.node() + ", " + problem.reason())
                .findFirst()
                .orElse(null);
    }

    /** As a shortage of room does. */
    private static boolean namesShardOf(WantedCopy copy, NodeStatus.Problem problem) {
        return problem.reason().contains(" shard " + copy.index().shard(copy.shard()) + ":");
    }
}
