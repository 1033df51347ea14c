/**
 * A Lucene reader of one checkpoint, opened without a commit. Lucene's own delete files never leave a writer: a segment's
 * deletes travel as an optional <i>bitmap</i> file and one cumulative <i>delta</i> of doc ids, and a copy keeps its live docs
 * in memory. Read {@link io.sluice.index.reader.CheckpointReader} first.
 */
@NullMarked
package io.sluice.index.reader;

import org.jspecify.annotations.NullMarked;
