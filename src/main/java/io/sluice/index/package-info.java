/** Lucene on the local disk: a shard's files, the reader of its published checkpoint, and a primary's writer. */
@NullMarked
package io.sluice.index;

import org.jspecify.annotations.NullMarked;
