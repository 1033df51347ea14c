/**
 * A primary's Lucene writer and its merges. A <i>capture</i> names the files and deletes of everything written so far,
 * for a checkpoint to publish. Read {@link io.sluice.index.writer.ShardWriter} first.
 */
@NullMarked
package io.sluice.index.writer;

import org.jspecify.annotations.NullMarked;
