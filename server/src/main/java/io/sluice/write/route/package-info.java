/**
 * Splits a request into batches, and delivers each to its shard's primary, again if need be, through a failover. Read
 * {@link io.sluice.write.route.WriteRouter} first.
 */
@NullMarked
package io.sluice.write.route;

import org.jspecify.annotations.NullMarked;
