package io.sluice.rest.document;

import io.sluice.catalog.IndexMetadata;
import io.sluice.id.ShardId;
import io.sluice.write.Lineage;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.WriteCondition;
import io.sluice.write.route.WriteRouter.Item;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Protects what one shard's share of a bulk has written to a rebuild's source from another share, which met the switch and goes on to the
 * target. Their items with one id were two documents in the source, and may be one there.
 */
final class MergedShares {
    private record Sent(int position, Item item) {}

    private final IdentityHashMap<WriteRequest, Sent> sent = new IdentityHashMap<>();

    /** By id and shard, the last item that was decided there, if it may have left a document. */
    private final Map<String, Map<ShardId, Sent>> standing = new HashMap<>();

    /** It must see them before any is unresolved. */
    MergedShares(List<WriteRequest> writes) {
        for (WriteRequest write : writes) {
            Item item = write.item;
            if (item == null) continue;
            Sent own = new Sent(sent.size(), item);
            sent.put(write, own);
            if (!BulkOrder.metDocument(write)) continue;
            Map<ShardId, Sent> namesakes =
                    standing.computeIfAbsent(item.operation().id(), _ -> new HashMap<>());
            if (leftNone(write)) namesakes.remove(item.shard());
            else namesakes.put(item.shard(), own);
        }
    }

    private static boolean leftNone(WriteRequest write) {
        return write.outcome instanceof Outcome.Missing
                || (write.outcome instanceof Outcome.Written done
                        && (done.result() == Outcome.Result.DELETED || done.result() == Outcome.Result.NOT_FOUND));
    }

    /** For a write that is about to go to that index. A plain delete is made to spare such a document, and an earlier write of another kind fails. */
    void check(WriteRequest write, IndexMetadata target) {
        Sent own = sent.get(write);
        if (own == null || !Lineage.mayBeMadeFrom(target, own.item.index())) return;
        Operation operation = own.item.operation();
        boolean canSpare = operation.action() instanceof Operation.Delete
                && operation.condition().equals(WriteCondition.NONE)
                && Lineage.of(target).sourceUuid().equals(own.item.index().uuid());
        for (Sent other : standing.getOrDefault(operation.id(), Map.of()).values()) {
            if (!meetOnlyIn(target, own.item, other.item)) continue;
            if (canSpare) {
                write.spareOtherShardsDocument();
            } else if (other.position > own.position) {
                // Clients would send a 503 again, and it would then undo the later item after all.
                write.fail(WriteCondition.conflict(
                        operation.id(),
                        "a later item with its id and another routing key has been applied, and [" + target.name()
                                + "] puts both keys in one shard"));
            }
        }
    }

    private static boolean meetOnlyIn(IndexMetadata target, Item one, Item other) {
        return one.index().uuid().equals(other.index().uuid())
                && !one.shard().equals(other.shard())
                && Item.of(target, one.operation())
                        .shard()
                        .equals(Item.of(target, other.operation()).shard());
    }
}
