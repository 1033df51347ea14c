/**
 * How good a ranking is, by judged documents. Start with {@link io.sluice.search.quality.RankMetric}.
 */
@NullMarked
package io.sluice.search.quality;

import org.jspecify.annotations.NullMarked;
