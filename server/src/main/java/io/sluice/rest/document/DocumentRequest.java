package io.sluice.rest.document;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.access.Scope;
import io.sluice.catalog.Catalog;
import io.sluice.error.SluiceException;
import io.sluice.failure.Errors;
import io.sluice.indices.IndexResolver;
import io.sluice.indices.IndexTarget;
import io.sluice.mapping.Schema;
import io.sluice.mapping.Schemas;
import io.sluice.source.SourceFilter;
import io.sluice.write.Checks;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.route.WriteRouter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One document's part of a request, from its parsing to its answer. One thread at a time works on it. */
abstract sealed class DocumentRequest permits WriteRequest, GetRequest {
    /** What its part of the answer takes while that is written, even if it is an error. */
    static final int ANSWER_BYTES = 800;

    /** That and the objects on its way, without its document. */
    static final int MEMORY_BYTES = ANSWER_BYTES + 400;

    /** As the client named it, until it is resolved. */
    @Nullable
    String index;

    @Nullable
    String id;

    @Nullable
    String routing;

    @Nullable
    SourceFilter sourceFilter;

    /** The mapping's own filter, once the index is known. */
    SourceFilter shownSource = SourceFilter.ALL;

    /** What its sender may reach. */
    Scope scope = Scope.ALL;

    WriteRouter.@Nullable Item item;

    @Nullable
    Outcome outcome;

    abstract Operation operation(String checkedId, @Nullable String checkedRouting, Catalog catalog);

    /** A request keeps it only if its answer needs it, since one bulk may go to hundreds of wide indices. */
    void onSchema(Schema schema) {}

    /** The error to report, if the outcome is one. */
    abstract @Nullable SluiceException error();

    /** The first problem is the one that is reported. */
    void fail(SluiceException cause) {
        if (outcome == null) outcome = new Outcome.Failed(cause);
    }

    /** Throws a 403 if its name is not the sender's. Call it before the name is looked up, which could create an index or tell of one. */
    void confineTo(Scope allowed, Catalog catalog) {
        scope = allowed;
        IndexResolver.requireWithin(catalog, Objects.requireNonNull(index), allowed);
    }

    WriteRouter.Item resolve(IndexTarget target, Schemas schemas, Catalog catalog) {
        String named = Objects.requireNonNull(index);
        // An alias may have moved since the name was checked.
        scope.requireBehind(named, target.index().name());
        index = target.index().name();
        Schema schema = schemas.of(target.index());
        shownSource = schema.shownSource();
        onSchema(schema);
        String key = target.documentRouting(routing == null || routing.isEmpty() ? null : routing);
        checkRouting(key, schema);
        item = WriteRouter.Item.of(target.index(), operation(Objects.requireNonNull(id), key, catalog));
        if (!target.aliases().isEmpty()) item = item.through(named);
        return item;
    }

    void checkRouting(@Nullable String key, Schema schema) {
        Checks.routing(key, schema, index, id);
    }

    /** Takes it back to before {@link #resolve}. */
    void unresolve() {
        if (item != null && item.alias() != null) index = item.alias();
        item = null;
        outcome = null;
    }

    /** Adds the index and shard to an error, as far as they are known. */
    ObjectNode locate(ObjectNode error) {
        // A missing index was not created for it, and would have had one shard.
        if (item == null)
            return outcome instanceof Outcome.Missing
                    ? Errors.inMissingIndex(error, index).put("shard", "0")
                    : error;
        return error.put("index", index)
                .put("shard", Integer.toString(item.shard().number()))
                .put("index_uuid", item.shard().indexUuid());
    }
}
