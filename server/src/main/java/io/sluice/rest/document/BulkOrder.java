package io.sluice.rest.document;

import io.sluice.error.SluiceException;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps the items of one document in order when some of a bulk's are sent again, to where their alias leads now. */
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
        if (decidedLater.getOrDefault(new Document(index, write.id), 0) > 0)
            fail(write, index, "it could now undo a later item with its id");
        else if (unfinished.contains(new Document(write.index, write.id))
                || unfinished.contains(new Document(index, write.id)))
            fail(write, index, "an earlier item with its id was left unfinished");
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

    private void fail(WriteRequest write, String index, String why) {
        unfinished.add(new Document(index, write.id));
        write.fail(new SluiceException(
                503,
                "unavailable_shards_exception",
                "the write was not saved: [" + write.index + "] changed while it was on its way, and " + why));
    }
}
