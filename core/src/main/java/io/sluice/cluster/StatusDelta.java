package io.sluice.cluster;

import io.sluice.cluster.NodeStatus.CopyStatus;
import io.sluice.cluster.NodeStatus.PrimaryStatus;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.load.NodeLoad;
import io.sluice.load.ShardCost;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A {@link NodeStatus} as its difference from an earlier one. Each list by shard is sent as the items that are new or changed, and then
 * the shards that it no longer has.
 *
 * @param costs null if they are as they were
 */
public record StatusDelta(
        long storeFailingMillis,
        long freeDiskBytes,
        long totalDiskBytes,
        double requestsPerSecond,
        double requestShare,
        List<ShardId> stored,
        List<ShardId> storedGone,
        List<CopyStatus> copies,
        List<ShardId> copiesGone,
        List<PrimaryStatus> primaries,
        List<ShardId> primariesGone,
        boolean warm,
        List<ShardId> cold,
        List<ShardId> coldGone,
        int processors,
        @Nullable Map<ShardId, ShardCost> costs,
        List<NodeStatus.Problem> problems) {
    /** The difference from this is the whole status. */
    public static final NodeStatus NOTHING =
            new NodeStatus(0, 0, 0, 0, 0, List.of(), List.of(), List.of(), NodeLoad.UNKNOWN, List.of());

    private static final List<NodeStatus.Problem> SLOW = List.of(NodeStatus.Problem.slowness(""));
    private static final List<NodeStatus.Problem> HUNG = List.of(NodeStatus.Problem.hungDisk(""));

    /** An ordinary refresh brings less, and less would not delay a takeover by much. */
    private static final long FAR_BEHIND_BYTES = 16L << 20;

    /** Blurs what changes with every refresh and means nothing to the controller, so that a healthy node has no news. */
    public static NodeStatus forController(NodeStatus status) {
        return new NodeStatus(
                status.storeFailingMillis(),
                status.freeDiskBytes(),
                status.totalDiskBytes(),
                status.requestsPerSecond(),
                status.requestShare(),
                status.storedShards(),
                status.copies().stream().map(StatusDelta::blur).toList(),
                status.primaries().stream()
                        .map(it -> new PrimaryStatus(
                                it.shard(),
                                it.state(),
                                it.term(),
                                termOnly(it.published()),
                                Math.min(1, it.mergesInFlight()),
                                it.backlog(),
                                false,
                                List.of()))
                        .toList(),
                status.load(),
                blurProblems(status));
    }

    private static List<NodeStatus.Problem> blurProblems(NodeStatus status) {
        if (status.diskHangs()) return HUNG;
        return status.problems().stream().anyMatch(NodeStatus.Problem::slow) ? SLOW : List.of();
    }

    public static StatusDelta between(NodeStatus base, NodeStatus status) {
        var stored = ListDelta.between(base.storedShards(), status.storedShards(), id -> id);
        var copies = ListDelta.between(base.copies(), status.copies(), CopyStatus::shard);
        var primaries = ListDelta.between(base.primaries(), status.primaries(), PrimaryStatus::shard);
        NodeLoad load = status.load();
        var cold = ListDelta.between(base.load().coldCopies(), load.coldCopies(), id -> id);
        return new StatusDelta(
                status.storeFailingMillis(),
                status.freeDiskBytes(),
                status.totalDiskBytes(),
                status.requestsPerSecond(),
                status.requestShare(),
                stored.changed,
                stored.gone,
                copies.changed,
                copies.gone,
                primaries.changed,
                primaries.gone,
                load.warm(),
                cold.changed,
                cold.gone,
                load.processors(),
                load.costs().equals(base.load().costs()) ? null : load.costs(),
                status.problems());
    }

    public NodeStatus applyTo(NodeStatus base) {
        return new NodeStatus(
                storeFailingMillis,
                freeDiskBytes,
                totalDiskBytes,
                requestsPerSecond,
                requestShare,
                new ListDelta<>(stored, storedGone).applyTo(base.storedShards(), id -> id),
                new ListDelta<>(copies, copiesGone).applyTo(base.copies(), CopyStatus::shard),
                new ListDelta<>(primaries, primariesGone).applyTo(base.primaries(), PrimaryStatus::shard),
                new NodeLoad(
                        warm,
                        new ListDelta<>(cold, coldGone).applyTo(base.load().coldCopies(), id -> id),
                        processors,
                        costs == null ? base.load().costs() : costs),
                problems);
    }

    public static <T> Map<ShardId, T> byShard(List<T> values, Function<T, ShardId> shardOf) {
        Map<ShardId, T> byShard = new LinkedHashMap<>();
        values.forEach(value -> byShard.put(shardOf.apply(value), value));
        return byShard;
    }

    /** A copy that only awaits publishing passes for one that serves, so that the planner can still make it the primary. */
    private static CopyStatus blur(CopyStatus copy) {
        if (!copy.following()) return copy;
        return new CopyStatus(
                copy.shard(),
                termOnly(copy.applied()),
                termOnly(copy.latest()),
                true,
                copy.keepsUp() ? 0 : CopyStatus.KEEPS_UP_MILLIS,
                0,
                roundUp(copy.sizeBytes(), 1L << 20),
                copy.bytesBehind() < FAR_BEHIND_BYTES ? 0 : Long.highestOneBit(copy.bytesBehind()),
                0,
                0,
                copy.failure(),
                false,
                roundUp(copy.largestFileBytes(), 64L << 20));
    }

    /** By an eighth at most, or to the least step. */
    private static long roundUp(long bytes, long leastStep) {
        long step = Math.max(leastStep, Long.highestOneBit(bytes) / 8);
        return Math.ceilDiv(bytes, step) * step;
    }

    private static CheckpointId termOnly(CheckpointId checkpoint) {
        return new CheckpointId(checkpoint.term(), 0);
    }

    private record ListDelta<T>(List<T> changed, List<ShardId> gone) {
        static <T> ListDelta<T> between(List<T> base, List<T> values, Function<T, ShardId> shardOf) {
            if (base.equals(values)) return new ListDelta<>(List.of(), List.of());
            Map<ShardId, T> gone = byShard(base, shardOf);
            List<T> changed = new ArrayList<>();
            for (T value : values) {
                if (!value.equals(gone.remove(shardOf.apply(value)))) changed.add(value);
            }
            return new ListDelta<>(changed, List.copyOf(gone.keySet()));
        }

        List<T> applyTo(List<T> base, Function<T, ShardId> shardOf) {
            if (changed.isEmpty() && gone.isEmpty()) return base;
            Map<ShardId, T> values = byShard(base, shardOf);
            values.putAll(byShard(changed, shardOf));
            gone.forEach(values::remove);
            return List.copyOf(values.values());
        }
    }
}
