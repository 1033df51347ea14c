/**
 * Answers searches from this node's copies: it takes their views, checks their freshness, and queues, joins and caches the work.
 * Read {@link io.sluice.search.serve.LocalSearcher} first.
 */
@NullMarked
package io.sluice.search.serve;

import org.jspecify.annotations.NullMarked;
