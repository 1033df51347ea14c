package io.sluice.catalog;

import io.sluice.runtime.Fibers;
import io.sluice.runtime.Moment;
import io.sluice.runtime.SafetyTimes;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Passes on new indices and aliases, for a refresh. They take writes as soon as they are stored, when their maker may not have told
 * every node, and never will if it has died. Any thread may call it.
 */
final class NewNames {
    /** The first catalog in which this node saw some names, and when. */
    private record Naming(long version, Moment learnt) {
        boolean isRecent() {
            return learnt.ageMillis() <= SafetyTimes.OLD_CATALOGS_LAST;
        }
    }

    private final Fibers fibers;
    private final Function<BooleanSupplier, CompletableFuture<?>> tellAll;
    private final Map<String, Naming> byIndexUuid = new HashMap<>();
    private Catalog known;
    private Naming latest;
    private long versionKnownToAll = -1;
    private @Nullable CompletableFuture<?> telling;

    /** @param tellAll is given a test of whether some node may still go by older names */
    NewNames(Fibers fibers, Catalog first, Function<BooleanSupplier, CompletableFuture<?>> tellAll) {
        this.fibers = fibers;
        this.tellAll = tellAll;
        this.known = first;
        this.latest = new Naming(first.version(), Moment.now(fibers));
        for (IndexMetadata index : first.indices().values()) byIndexUuid.put(index.uuid(), latest);
    }

    synchronized void onChange(Catalog next) {
        Catalog before = known;
        known = next;
        for (IndexMetadata index : before.indicesNotIn(next)) {
            if (next.byUuid(index.uuid()) == null) byIndexUuid.remove(index.uuid());
        }
        Naming naming = new Naming(next.version(), Moment.now(fibers));
        for (IndexMetadata index : next.indicesNotIn(before)) {
            if (hasNamesOf(before, index)) continue;
            byIndexUuid.put(index.uuid(), naming);
            latest = naming;
            telling = null;
        }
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

    synchronized boolean mayBeUnknown(String indexUuid) {
        return mayBeUnknown(byIndexUuid.getOrDefault(indexUuid, latest));
    }

    private boolean mayBeUnknown(Naming naming) {
        return versionKnownToAll < naming.version() && naming.isRecent();
    }

    /** It tells the nodes once for each change, and not at all once every catalog from before that is too old to be used. */
    synchronized CompletableFuture<Void> spread() {
        if (!mayBeUnknown(latest)) return CompletableFuture.completedFuture(null);
        if (telling == null || telling.isCompletedExceptionally()) telling = tellAll.apply(latest::isRecent);
        return telling.thenAccept(_ -> {});
    }
}
