/**
 * Values changed in place. A segment's files never change, so the latest {@link io.sluice.index.document.Amendment} of each
 * of its documents is kept beside it as a <i>row</i>, in <i>pages</i> of 1,024 documents that one checkpoint shares with
 * the next. An amendment only replaces a document's one value of a field, so which documents have a field never changes.
 * Read {@link io.sluice.index.amendment.Amendments} first, and then {@link io.sluice.index.amendment.AmendedReader}, which
 * shows Lucene a segment as if its documents had been indexed again.
 */
@NullMarked
package io.sluice.index.amendment;

import org.jspecify.annotations.NullMarked;
