package io.sluice.replication;

import io.sluice.binary.CorruptDataException;
import io.sluice.cluster.NodeStatus;
import io.sluice.id.ShardId;
import io.sluice.replication.message.NodeContext;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The shards that this node has lately failed to take because of a damaged object. The controller passes such a shard from
 * node to node, so the cause must outlast each attempt for an operator to see it. For fibers only.
 */
final class DamagedShards {
    private static final long REMEMBERED_MILLIS = 30_000;

    private record Failure(String cause, long term, long atMillis) {}

    private final NodeContext node;
    private final SortedMap<ShardId, Failure> failures = new TreeMap<>();

    DamagedShards(NodeContext node) {
        this.node = node;
    }

    void onFailure(ShardId shard, long term, Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof CorruptDataException) {
                failures.put(shard, new Failure(String.valueOf(cause.getMessage()), term, node.now()));
                return;
            }
        }
    }

    /** A copy with a later term's checkpoint shows that the damage is mended, unless the failure's term is not known. */
    SortedMap<ShardId, String> causes(Supplier<List<NodeStatus.CopyStatus>> copies) {
        if (failures.isEmpty()) return Collections.emptySortedMap();
        for (NodeStatus.CopyStatus copy : copies.get()) {
            Failure failure = failures.get(copy.shard());
            if (failure != null && failure.term() > 0 && copy.applied().term() > failure.term())
                failures.remove(copy.shard());
        }
        failures.values().removeIf(failure -> node.now() - failure.atMillis() > REMEMBERED_MILLIS);
        SortedMap<ShardId, String> causes = new TreeMap<>();
        failures.forEach((shard, failure) -> causes.put(shard, failure.cause()));
        return causes;
    }
}
