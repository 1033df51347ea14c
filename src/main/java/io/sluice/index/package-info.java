/**
 * Lucene on the local disk: a shard's files, the reader of its published checkpoint, and a primary's writer. Read
 * {@link io.sluice.index.LuceneStorage} first, then {@link io.sluice.index.ShardWriter}.
 *
 * <p>The disk is only a cache, so nothing here commits. A file is <i>whole</i> once its checksum is known to be right,
 * and only whole files are read. Lucene's own delete files never leave a writer: a segment's deletes travel as an
 * optional <i>bitmap</i> file and one cumulative <i>delta</i> of doc ids, and a copy keeps its live docs in memory.
 */
@NullMarked
package io.sluice.index;

import org.jspecify.annotations.NullMarked;
