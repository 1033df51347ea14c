/**
 * Keeps what a search found for the next like it: a count that passed its limit in {@link io.sluice.search.total.Total}, and a list of
 * few matches in {@link io.sluice.search.total.MatchListCache}. journal/what-every-search-pays.md and journal/one-pass-search.md have the
 * measurements.
 */
@NullMarked
package io.sluice.search.total;

import org.jspecify.annotations.NullMarked;
