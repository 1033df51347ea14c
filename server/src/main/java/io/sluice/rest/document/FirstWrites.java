package io.sluice.rest.document;

import io.sluice.catalog.Catalog;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexCreator;
import io.sluice.indices.IndexTarget;
import io.sluice.mapping.Schema;
import io.sluice.memory.MemoryClaim;
import io.sluice.runtime.Deadline;
import io.sluice.write.Outcome;
import io.sluice.write.primary.EmptyIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One request's writes to an index that does not exist. A 4xx says that nothing was changed, so it creates no index. */
record FirstWrites(String name, List<WriteRequest> writes) {
    /** Creates the index if it would take one of the writes. If not, each gets the answer that it would have given. */
    CompletableFuture<IndexTarget> create(
            IndexCreator creator, Catalog catalog, Deadline deadline, MemoryClaim memory) {
        List<Outcome> refusals = new ArrayList<>();
        List<WriteRequest> creating =
                writes.stream().filter(WriteRequest::createsIndex).toList();
        if (creating.isEmpty()) return CompletableFuture.failedFuture(SluiceException.indexNotFound(name));
        Schema schema = creator.schemaOfNew(name, catalog);
        EmptyIndex index = new EmptyIndex(schema, memory);
        for (WriteRequest write : creating) {
            Outcome refusal = refusalOf(write, index, schema, catalog);
            if (refusal == null) return creator.createForWrite(name, deadline);
            refusals.add(refusal);
        }
        for (int i = 0; i < refusals.size(); i++) creating.get(i).outcome = refusals.get(i);
        // One that is sent again may yet create the index, so nothing can be said of those behind it.
        Outcome passing = null;
        for (WriteRequest write : writes) {
            if (passing != null) write.outcome = passing;
            else if (write.outcome != null && write.outcome.isRefusal()) passing = write.outcome;
        }
        return CompletableFuture.failedFuture(SluiceException.indexNotFound(name));
    }

    private static @Nullable Outcome refusalOf(WriteRequest write, EmptyIndex index, Schema schema, Catalog catalog) {
        try {
            write.checkRouting(write.routing, schema);
            return index.refusalOf(write.operation(Objects.requireNonNull(write.id), null, catalog));
        } catch (SluiceException e) {
            return new Outcome.Failed(e);
        }
    }

    /** Leaves the outcome open where overload or want of memory refused all the writes after their index was created. */
    void amend() {
        if (writes.stream().anyMatch(write -> write.outcome instanceof Outcome.Written)) return;
        for (WriteRequest write : writes) {
            if (write.item != null
                    && write.outcome instanceof Outcome.Failed failed
                    && (failed.isRefusal() || failed.cause().status() == 413)) {
                write.outcome = new Outcome.Failed(SluiceException.unfinishedWrite(
                        "[" + name + "] was created, and then " + failed.cause().reason()));
            }
        }
    }
}
