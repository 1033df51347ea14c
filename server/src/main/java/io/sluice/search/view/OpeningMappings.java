package io.sluice.search.view;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.Definition;
import io.sluice.catalog.IndexMetadata;
import io.sluice.mapping.Schemas;
import io.sluice.search.gather.Gathered;
import io.sluice.search.request.SortTypes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The mappings under which a point in time of several indices was opened. Its shards keep them too, but each knows only its own, and how
 * {@code search_after} is read depends on them all.
 *
 * @param unsure whether a mapping changed during the opening, so that a shard may keep another
 */
record OpeningMappings(List<IndexMetadata> indices, boolean unsure) {
    static final OpeningMappings NONE = new OpeningMappings(List.of(), false);

    static OpeningMappings of(List<Gathered.Source> sources, Catalog catalog) {
        if (sources.stream()
                        .map(source -> source.shard().index().uuid())
                        .distinct()
                        .count()
                < 2) return NONE;
        Map<String, IndexMetadata> indices = new LinkedHashMap<>();
        boolean unsure = false;
        for (Gathered.Source source : sources) {
            IndexMetadata index = catalog.byUuid(source.shard().index().uuid());
            if (index != null) indices.put(index.uuid(), index);
            unsure |= index == null || index.mappingVersion() != source.served().mappingVersion();
        }
        return new OpeningMappings(List.copyOf(indices.values()), unsure);
    }

    /** Taking them for mixed is the safe guess, since a hit's own sort values page rightly under it. */
    CompletableFuture<Boolean> areMixed(SortTypes types, Schemas schemas) {
        if (indices.isEmpty() || types.keys().isEmpty()) return CompletableFuture.completedFuture(false);
        // An old mapping may have to be compiled again, which a network thread must not do.
        return CompletableFuture.supplyAsync(() -> types.areMixedIn(schemas.ofEach(indices)) || unsure);
    }

    /** The heap that they keep alive beyond the catalog's own. */
    static long replacedBytes(Stream<OpeningMappings> all, Catalog catalog) {
        return all.flatMap(mappings -> mappings.indices().stream())
                .filter(index -> {
                    IndexMetadata now = catalog.byUuid(index.uuid());
                    return now == null || now.mappingVersion() != index.mappingVersion();
                })
                .map(IndexMetadata::definition)
                .distinct()
                .mapToLong(Definition::heapBytes)
                .sum();
    }
}
