package io.sluice.catalog;

import io.sluice.runtime.Fibers;
import io.sluice.runtime.Moment;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Passes on new indices and aliases, for a refresh. They take writes as soon as they are stored, when their maker may not have told
 * every node, and never will if it has died. Any thread may call it.
 */
final class NewNames {
    /** After this no node uses a catalog from before a change, even if its clock is a little slow. */
    private static final long OLD_CATALOGS_LAST_MILLIS = CatalogService.MAX_AGE_MILLIS * 102 / 100;

    private final Fibers fibers;
    private final Function<BooleanSupplier, CompletableFuture<?>> tellAll;
    private Catalog known;
    private Moment learnt;
    private long namesVersion;
    private long versionKnownToAll = -1;
    private @Nullable CompletableFuture<?> telling;

    /** @param tellAll is given a test of whether some node may still go by older names */
    NewNames(Fibers fibers, Catalog first, Function<BooleanSupplier, CompletableFuture<?>> tellAll) {
        this.fibers = fibers;
        this.tellAll = tellAll;
        this.known = first;
        this.namesVersion = first.version();
        this.learnt = Moment.now(fibers);
    }

    synchronized void onChange(Catalog next) {
        Catalog before = known;
        known = next;
        if (next.indices().values().stream().allMatch(index -> hasNamesOf(before, index))) return;
        learnt = Moment.now(fibers);
        namesVersion = next.version();
        telling = null;
    }

    synchronized void onKnownToAll(long version) {
        versionKnownToAll = Math.max(versionKnownToAll, version);
    }

    private static boolean hasNamesOf(Catalog catalog, IndexMetadata index) {
        IndexMetadata earlier = catalog.byUuid(index.uuid());
        return earlier != null
                && earlier.closed() == index.closed()
                && earlier.aliases().equals(index.aliases());
    }

    /** It tells the nodes once for each change, and not at all once every catalog from before that is too old to be used. */
    synchronized CompletableFuture<Void> spread() {
        Moment since = learnt;
        BooleanSupplier mayBeUnknown = () -> since.ageMillis() <= OLD_CATALOGS_LAST_MILLIS;
        if (versionKnownToAll >= namesVersion || !mayBeUnknown.getAsBoolean())
            return CompletableFuture.completedFuture(null);
        if (telling == null || telling.isCompletedExceptionally()) telling = tellAll.apply(mayBeUnknown);
        return telling.thenAccept(_ -> {});
    }
}
