package io.sluice.catalog;

import io.sluice.access.ApiKey;
import io.sluice.access.Keyring;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Says by which list of keys a node may let a request in. The list is trusted exactly as long as the catalog's names are. So a
 * revocation that is acknowledged holds on every node, and any other within {@link io.sluice.runtime.SafetyTimes#CATALOG_MAX_AGE} of
 * being stored. The futures are complete already, unless the node must read the catalog, and fail with a 503 if it cannot.
 */
public final class TrustedKeyring {
    private final RecentCatalog catalogs;

    public TrustedKeyring(CatalogService catalogs) {
        this.catalogs = new RecentCatalog(catalogs);
    }

    /** The list by which to judge that key. An unknown id causes no read by itself, or strangers could load the store. */
    public CompletableFuture<Keyring> forKey(String id) {
        Keyring known = catalogs.cached().extensions().keyring();
        ApiKey key = known.key(id);
        // No list is too old to refuse by, since a revocation is never undone.
        if (key != null && key.isRevoked()) return CompletableFuture.completedFuture(known);
        return within(key == null ? Duration.ZERO : Duration.ofMillis(key.maxStalenessMillis()));
    }

    /** Whether that very list is still the one to go by, with no read. */
    @SuppressWarnings("ReferenceEquality") // To compare thousands of keys would cost more than judging one again.
    public boolean stands(Keyring list) {
        return catalogs.needsNoRead() && catalogs.cached().extensions().keyring() == list;
    }

    public CompletableFuture<Keyring> forRoles() {
        return within(Duration.ZERO);
    }

    private CompletableFuture<Keyring> within(Duration maxStaleness) {
        return catalogs.lookUp(catalog -> catalog.extensions().keyring(), maxStaleness);
    }
}
