/**
 * Indices and their aliases are one small object in the bucket, which every node caches. Each version of an index's settings
 * and mapping is an immutable {@link io.sluice.catalog.Definition} beside it, kept for as long as a log may name it. Read {@link
 * io.sluice.catalog.BucketCatalog} first. model/definitions.pml checks the rules of their cleanup.
 */
@NullMarked
package io.sluice.catalog;

import org.jspecify.annotations.NullMarked;
