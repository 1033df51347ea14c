package io.sluice.rest.admin.indices;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.mapping.Schema;
import io.sluice.mapping.Schemas;
import io.sluice.rest.IndexResolver;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.write.route.WriteRouter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/**
 * Changes mappings and settings. A new primary indexes the unpublished writes again by the latest rules, so an index is refreshed
 * before any rule changes that its writes were indexed by. A new field changes none.
 */
record RuleChanges(IndexResolver resolver, CatalogEditor editor, Schemas schemas, WriteRouter writes) {
    CompletableFuture<RestResponse> edit(RestRequest request, UnaryOperator<Catalog> change) {
        // Off the event loop, since the change may compile analyzers.
        return resolver.latest()
                .thenComposeAsync(before -> writes.refresh(altered(before, change.apply(before))))
                .thenCompose(_ -> editor.edit(request, change));
    }

    private List<IndexMetadata> altered(Catalog before, Catalog after) {
        return before.indices().values().stream()
                .filter(index -> altersIndexing(index, after.indices().getOrDefault(index.name(), index)))
                .toList();
    }

    private boolean altersIndexing(IndexMetadata before, IndexMetadata after) {
        if (before.mappingVersion() == after.mappingVersion()) return false;
        if (!before.settings().path("analysis").equals(after.settings().path("analysis"))) return true;
        // The node's cache must not hold a version that may never be stored.
        Schema next = Schema.of(after.settings(), after.mappings());
        return !next.keepsFieldsOf(schemas.of(before));
    }
}
