/**
 * The buffers of a load. A <i>draft</i> holds documents in flat arrays, and becomes the same segment as Lucene's own buffer would,
 * for a fraction of the work. It takes only what Lucene is known to accept, and any other document goes to Lucene.
 * Read {@link io.sluice.index.draft.SegmentDraft} first. journal/drafts.md has the measurements.
 */
@NullMarked
package io.sluice.index.draft;

import org.jspecify.annotations.NullMarked;
