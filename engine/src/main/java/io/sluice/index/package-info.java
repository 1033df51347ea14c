/**
 * Lucene on the local disk. The disk is only a cache, so nothing here commits. Read {@link
 * io.sluice.index.LuceneStorage} first: it joins one shard's {@code folder}, the {@code reader} of its published checkpoint
 * and, on a primary, its {@code writer}. {@code document} and {@code codec} say what is in a segment.
 */
@NullMarked
package io.sluice.index;

import org.jspecify.annotations.NullMarked;
