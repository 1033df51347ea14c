/**
 * Finds every match of a query without scoring, led by its rarest clause or a window of bits at a time. Read {@link io.sluice.search.match.Scan} first.
 */
@NullMarked
package io.sluice.search.match;

import org.jspecify.annotations.NullMarked;
