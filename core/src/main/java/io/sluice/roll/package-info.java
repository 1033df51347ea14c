/** The roll of a cluster's nodes, as one record under three keys of the bucket. Start with {@link io.sluice.roll.StoredRoll}. */
@NullMarked
package io.sluice.roll;

import org.jspecify.annotations.NullMarked;
