/**
 * Finds every match of a query without scoring, a window of documents at a time. Read {@link io.sluice.search.match.Scan} first.
 */
@NullMarked
package io.sluice.search.match;

import org.jspecify.annotations.NullMarked;
