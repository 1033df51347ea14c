package io.sluice.catalog;

import io.sluice.runtime.Fibers;
import io.sluice.runtime.Moment;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes on new indices and aliases, for a refresh. They take writes as soon as they are stored, when their maker may not have told
 * every node, and never will if it has died. Any thread may call it.
 */
final class NewNames {
    private final Fibers fibers;
    private final Supplier<CompletableFuture<?>> tellAll;
    private Catalog known;
    private Moment learnt;
    private @Nullable CompletableFuture<?> telling;

    NewNames(Fibers fibers, Catalog first, Supplier<CompletableFuture<?>> tellAll) {
        this.fibers = fibers;
        this.tellAll = tellAll;
        this.known = first;
        this.learnt = Moment.now(fibers);
    }

    synchronized void onChange(Catalog next) {
        Catalog before = known;
        known = next;
        if (next.indices().values().stream().allMatch(index -> hasNamesOf(before, index))) return;
        learnt = Moment.now(fibers);
        telling = null;
    }

    private static boolean hasNamesOf(Catalog catalog, IndexMetadata index) {
        IndexMetadata earlier = catalog.byUuid(index.uuid());
        return earlier != null
                && earlier.closed() == index.closed()
                && earlier.aliases().equals(index.aliases());
    }

    /** It tells the nodes once for each change, and not at all once every catalog from before that is too old to be used. */
    synchronized CompletableFuture<Void> spread() {
        if (learnt.ageMillis() > CatalogService.MAX_AGE_MILLIS) return CompletableFuture.completedFuture(null);
        if (telling == null || telling.isCompletedExceptionally()) telling = tellAll.get();
        return telling.thenAccept(_ -> {});
    }
}
