/**
 * Runs a search on open Lucene readers, on the caller's thread. Nothing here knows of nodes, freshness or queues. Read {@link
 * io.sluice.search.lucene.LuceneSearch} first.
 */
@NullMarked
package io.sluice.search.lucene;

import org.jspecify.annotations.NullMarked;
