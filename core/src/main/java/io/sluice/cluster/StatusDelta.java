package io.sluice.cluster;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.cluster.NodeStatus.CopyStatus;
import io.sluice.cluster.NodeStatus.PrimaryState;
import io.sluice.cluster.NodeStatus.PrimaryStatus;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.load.NodeLoad;
import io.sluice.load.ShardCost;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Writes a {@link NodeStatus} as its difference from an earlier one, and reads it back. */
public final class StatusDelta {
    /** The difference from this is the whole status. */
    public static final NodeStatus NOTHING =
            new NodeStatus(0, 0, 0, 0, 0, List.of(), List.of(), List.of(), NodeLoad.UNKNOWN, List.of());

    private static final List<NodeStatus.Problem> SLOW = List.of(NodeStatus.Problem.slowness(""));
    private static final List<NodeStatus.Problem> HUNG = List.of(NodeStatus.Problem.hungDisk(""));

    /** An ordinary refresh brings less, and less would not delay a takeover by much. */
    private static final long FAR_BEHIND_BYTES = 16L << 20;

    private StatusDelta() {}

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

    public static void write(NodeStatus base, NodeStatus status, Encoder out) {
        out.number(status.storeFailingMillis()).number(status.freeDiskBytes()).number(status.totalDiskBytes());
        out.fixedLong(Double.doubleToLongBits(status.requestsPerSecond()));
        out.fixedLong(Double.doubleToLongBits(status.requestShare()));
        writeChanges(base.storedShards(), status.storedShards(), id -> id, ShardId::writeTo, out);
        writeChanges(base.copies(), status.copies(), CopyStatus::shard, StatusDelta::write, out);
        writeChanges(base.primaries(), status.primaries(), PrimaryStatus::shard, StatusDelta::write, out);
        write(base.load(), status.load(), out);
        out.list(
                status.problems(),
                (problem, to) -> to.string(problem.reason())
                        .flag(problem.stopsWrites())
                        .flag(problem.holdsUpFiles())
                        .list(problem.withoutPrimary(), ShardId::writeTo)
                        .flag(problem.slow()));
    }

    public static NodeStatus read(NodeStatus base, Decoder in) {
        return new NodeStatus(
                in.number(),
                in.number(),
                in.number(),
                Double.longBitsToDouble(in.fixedLong()),
                Double.longBitsToDouble(in.fixedLong()),
                readChanges(base.storedShards(), id -> id, ShardId::readFrom, in),
                readChanges(base.copies(), CopyStatus::shard, StatusDelta::readCopy, in),
                readChanges(base.primaries(), PrimaryStatus::shard, StatusDelta::readPrimary, in),
                readLoad(base.load(), in),
                in.list(from -> new NodeStatus.Problem(
                        from.string(), from.flag(), from.flag(), from.list(ShardId::readFrom), from.flag())));
    }

    public static <T> Map<ShardId, T> byShard(List<T> values, Function<T, ShardId> shardOf) {
        Map<ShardId, T> byShard = new LinkedHashMap<>();
        values.forEach(value -> byShard.put(shardOf.apply(value), value));
        return byShard;
    }

    /** A copy that only awaits publishing passes for one that serves, so that the planner can still make it the primary. */
    private static CopyStatus blur(CopyStatus copy) {
        if (!copy.following()) return copy;
        long step = Math.max(1L << 20, Long.highestOneBit(copy.sizeBytes()) / 8);
        long sizeBytes = Math.ceilDiv(copy.sizeBytes(), step) * step;
        return new CopyStatus(
                copy.shard(),
                termOnly(copy.applied()),
                termOnly(copy.latest()),
                true,
                copy.keepsUp() ? 0 : CopyStatus.KEEPS_UP_MILLIS,
                0,
                sizeBytes,
                copy.bytesBehind() < FAR_BEHIND_BYTES ? 0 : Long.highestOneBit(copy.bytesBehind()),
                0,
                0,
                copy.failure());
    }

    private static CheckpointId termOnly(CheckpointId checkpoint) {
        return new CheckpointId(checkpoint.term(), 0);
    }

    private static <T> void writeChanges(
            List<T> base, List<T> values, Function<T, ShardId> shardOf, BiConsumer<T, Encoder> writer, Encoder out) {
        Map<ShardId, T> removed = byShard(base, shardOf);
        List<T> changed = new ArrayList<>();
        for (T value : values) {
            if (!value.equals(removed.remove(shardOf.apply(value)))) changed.add(value);
        }
        out.list(changed, writer).list(removed.keySet(), ShardId::writeTo);
    }

    private static <T> List<T> readChanges(
            List<T> base, Function<T, ShardId> shardOf, Function<Decoder, T> reader, Decoder in) {
        List<T> changed = in.list(reader);
        List<ShardId> removed = in.list(ShardId::readFrom);
        if (changed.isEmpty() && removed.isEmpty()) return base;
        Map<ShardId, T> values = byShard(base, shardOf);
        values.putAll(byShard(changed, shardOf));
        removed.forEach(values::remove);
        return List.copyOf(values.values());
    }

    private static void write(NodeLoad base, NodeLoad load, Encoder out) {
        out.flag(load.warm());
        writeChanges(base.coldCopies(), load.coldCopies(), id -> id, ShardId::writeTo, out);
        out.number(load.processors());
        out.optional(
                load.costs().equals(base.costs()) ? null : load.costs(),
                (costs, _) -> out.list(costs.entrySet(), (cost, _) -> {
                    cost.getKey().writeTo(out);
                    out.number(cost.getValue().searchMillicores())
                            .number(cost.getValue().writesPerMinute());
                }));
    }

    private static NodeLoad readLoad(NodeLoad base, Decoder in) {
        return new NodeLoad(
                in.flag(),
                readChanges(base.coldCopies(), id -> id, ShardId::readFrom, in),
                in.count(),
                in.flag() ? readCosts(in) : base.costs());
    }

    private static Map<ShardId, ShardCost> readCosts(Decoder in) {
        Map<ShardId, ShardCost> costs = new LinkedHashMap<>();
        for (int left = in.count(); left > 0; left--)
            costs.put(ShardId.readFrom(in), new ShardCost(in.number(), in.number()));
        return costs;
    }

    private static void write(CopyStatus copy, Encoder out) {
        copy.shard().writeTo(out);
        copy.applied().writeTo(out);
        copy.latest().writeTo(out);
        out.flag(copy.following())
                .number(copy.lagMillis())
                .number(copy.proofAgeMillis() + 1)
                .number(copy.sizeBytes())
                .number(copy.bytesBehind());
        out.number(copy.bytesFetched()).number(copy.progress()).optionalString(copy.failure());
    }

    private static CopyStatus readCopy(Decoder in) {
        return new CopyStatus(
                ShardId.readFrom(in),
                CheckpointId.readFrom(in),
                CheckpointId.readFrom(in),
                in.flag(),
                in.number(),
                in.number() - 1,
                in.number(),
                in.number(),
                in.number(),
                in.number(),
                in.optionalString());
    }

    private static void write(PrimaryStatus primary, Encoder out) {
        primary.shard().writeTo(out);
        out.number(primary.state().ordinal()).number(primary.term());
        primary.published().writeTo(out);
        out.number(primary.mergesInFlight()).flag(primary.backlog()).flag(primary.refusesWrites());
        out.list(primary.agesMillis(), (age, _) -> out.number(age));
    }

    private static PrimaryStatus readPrimary(Decoder in) {
        return new PrimaryStatus(
                ShardId.readFrom(in),
                in.choice(PrimaryState.values()),
                in.number(),
                CheckpointId.readFrom(in),
                in.count(),
                in.flag(),
                in.flag(),
                in.list(Decoder::number));
    }
}
