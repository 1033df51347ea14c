package io.sluice.catalog;

/** For catalogs that are kept in memory. */
public final class CatalogVersions {
    private CatalogVersions() {}

    /** As storing it would number it. */
    public static Catalog next(Catalog changed) {
        return changed.withVersion(changed.version() + 1);
    }
}
