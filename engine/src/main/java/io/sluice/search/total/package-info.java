/**
 * Counts a search's matches up to its limit, with what the last such search found. Read {@link io.sluice.search.total.Total}
 * first. journal/what-every-search-pays.md has the measurements.
 */
@NullMarked
package io.sluice.search.total;

import org.jspecify.annotations.NullMarked;
