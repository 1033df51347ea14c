package io.sluice.rest.document;

import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.WriteCondition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps the items of one document in order when some of a bulk's are sent again: to where their alias leads now, or by the client. */
final class BulkOrder {
    private record Document(@Nullable String name, @Nullable String id) {}

    /** By index, how many items that {@link #metDocument met their document} are still ahead. */
    private final Map<Document, Integer> decidedLater = new HashMap<>();

    /** By index and by the name that the client gave, those with an item that the client may send again. */
    private final Set<Document> unfinished = new HashSet<>();

    BulkOrder(List<WriteRequest> writes) {
        for (WriteRequest write : writes) {
            if (metDocument(write)) decidedLater.merge(new Document(write.index, write.id), 1, Integer::sum);
        }
    }

    /** Fails a write that is about to go to that index, if it would be out of order there. */
    void check(WriteRequest write, String index) {
        Document document = new Document(index, write.id);
        if (decidedLater.getOrDefault(document, 0) > 0) {
            // Clients would send a 503 again, and it would then undo the later item after all.
            write.fail(WriteCondition.conflict(
                    write.id, movedUnder(write) + "it could now undo a later item with its id"));
        } else if (unfinished.contains(new Document(write.index, write.id)) || unfinished.contains(document)) {
            write.fail(new SluiceException(
                    503,
                    "unavailable_shards_exception",
                    "the write was not saved: " + movedUnder(write)
                            + "an earlier item with its id was left unfinished"));
        } else {
            return;
        }
        unfinished.add(document);
    }

    private static String movedUnder(WriteRequest write) {
        return "[" + write.index + "] changed while it was on its way, and ";
    }

    /**
     * A write that is refused after its new fields may have been stored gets a 503, though its shard goes on to later items. If one of
     * those has written its document, it must not be sent again. Call it once all have their outcomes.
     */
    static void guardOvertaken(List<WriteRequest> writes) {
        if (writes.stream().noneMatch(WriteRequest::isUnavailable)) return;
        record Written(ShardId shard, @Nullable String id) {}
        Set<Written> later = new HashSet<>();
        for (WriteRequest write : writes.reversed()) {
            if (write.item == null) continue;
            Written document = new Written(write.item.shard(), write.id);
            if (write.wasSaved()) later.add(document);
            else if (write.isUnavailable() && !write.isVersioned() && later.contains(document))
                write.outcome = new Outcome.Failed(SluiceException.unrepeatable(
                        "the write was not saved, but its new fields may have been added to the mapping."
                                + " A later item has written its document, and sending it again could undo that"));
        }
    }

    /** Call it for every write, in order, after any {@link #check}. */
    void pass(WriteRequest write) {
        if (metDocument(write)) decidedLater.merge(new Document(write.index, write.id), -1, Integer::sum);
        if (write.outcome instanceof Outcome.Failed failed
                && (failed.isRefusal() || failed.cause().status() >= 500)) {
            String alias = write.item == null ? null : write.item.alias();
            unfinished.add(new Document(write.index, write.id));
            if (alias != null) unfinished.add(new Document(alias, write.id));
        }
    }

    /** Whether it may have changed its document, or got an answer that rests on what the document was. */
    static boolean metDocument(WriteRequest write) {
        if (!(write.outcome instanceof Outcome.Failed(SluiceException cause))) return write.outcome != null;
        return write.item != null
                && (cause.status() >= 500
                        || (cause.status() == 400 && write.item.operation().action() instanceof Operation.Change));
    }
}
