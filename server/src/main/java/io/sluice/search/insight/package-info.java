/**
 * What an operator can see of searches: those under way, the slow ones, and what they cost. No answer depends on it. Read {@link
 * io.sluice.search.insight.RunningSearches} first.
 */
@NullMarked
package io.sluice.search.insight;

import org.jspecify.annotations.NullMarked;
