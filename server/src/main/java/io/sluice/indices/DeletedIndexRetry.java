package io.sluice.indices;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Goes on with what is left when one of the indices that an alias or pattern stood for is deleted. */
public record DeletedIndexRetry(IndexResolver resolver, IndexExpression expression) {
    public static boolean lostAnIndex(Throwable failure) {
        return Failures.unwrap(failure) instanceof SluiceException known
                && known.type().equals(SluiceException.INDEX_NOT_FOUND);
    }

    /** Does work that may be repeated, and completes with the indices that it was done for. */
    public CompletableFuture<List<IndexMetadata>> apply(
            List<IndexMetadata> indices, Function<List<IndexMetadata>, CompletableFuture<Void>> work) {
        return work.apply(indices).thenApply(_ -> indices).exceptionallyCompose(failure -> {
            if (!lostAnIndex(failure)) return CompletableFuture.failedFuture(failure);
            return among(indices)
                    .thenCompose(left ->
                            left.size() < indices.size() ? apply(left, work) : CompletableFuture.failedFuture(failure));
        });
    }

    /** Those that still exist. It fails with a 404 if the expression cannot do without one that is gone. */
    public CompletableFuture<List<IndexMetadata>> among(List<IndexMetadata> indices) {
        return resolver.latest().thenApply(catalog -> {
            var _ = expression.targets(catalog);
            return indices.stream().filter(index -> exists(index, catalog)).toList();
        });
    }

    private static boolean exists(IndexMetadata index, Catalog catalog) {
        return catalog.byUuid(index.uuid()) != null;
    }
}
