/** Finds the nearest vectors in the segments of a shard. Start with {@link io.sluice.vector.nearest.NearestSearch}. */
@NullMarked
package io.sluice.vector.nearest;

import org.jspecify.annotations.NullMarked;
