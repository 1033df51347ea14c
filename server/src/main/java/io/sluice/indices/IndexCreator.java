package io.sluice.indices;

import io.sluice.catalog.Catalog;
import io.sluice.json.Json;
import io.sluice.mapping.Schema;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Deadline;
import io.sluice.runtime.Moment;
import io.sluice.write.route.WriteRouter;
import java.util.concurrent.CompletableFuture;

/** Creates an index on its first write. */
@FunctionalInterface
public interface IndexCreator {
    /** What the catalog's templates would give an index of that name. A creator that applies none has the defaults. */
    default Schema schemaOfNew(String name, Catalog catalog) {
        return Schema.of(Json.object(), Json.object());
    }

    /**
     * Creates a missing index from the templates, and then does as {@link IndexResolver#forWrite}. A 4xx says that it created none. It
     * fails with a 503 at the deadline. The name may have become an alias meanwhile, so the caller checks what it gets against its scope.
     */
    CompletableFuture<IndexTarget> createForWrite(String name, Deadline deadline);

    /** For a job that outlasts its request, so that each step has a time of its own. */
    default CompletableFuture<IndexTarget> createForWrite(String name) {
        return createForWrite(name, Deadline.after(Moment.now(Clock.SYSTEM), WriteRouter.MAX_WAIT));
    }
}
