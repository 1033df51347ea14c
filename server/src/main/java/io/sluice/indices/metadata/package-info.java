/**
 * Indices, their mappings, settings and aliases. A change is a pure function of the catalog, stored with one conditional write, so it
 * happens whole or not at all. Read {@link io.sluice.indices.metadata.CatalogEditor} first.
 */
@NullMarked
package io.sluice.indices.metadata;

import org.jspecify.annotations.NullMarked;
