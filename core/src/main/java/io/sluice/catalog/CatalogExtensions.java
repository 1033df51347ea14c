package io.sluice.catalog;

import io.sluice.schema.UnknownFields;

/**
 * The parts that the catalog has from feature level 3 on, each a tagged field. They are stored with it, and sent whole to every node when
 * one changes. Below that level, a change that sets any of them is refused.
 */
public record CatalogExtensions(UnknownFields unknown) {
    public static final CatalogExtensions NONE = new CatalogExtensions(UnknownFields.NONE);
}
