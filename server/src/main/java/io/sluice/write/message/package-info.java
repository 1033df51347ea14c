/**
 * What a router and a primary send each other. A {@link io.sluice.write.message.BatchStamp} names a batch, so that sending it
 * again is safe. Read {@link io.sluice.write.message.ShardRequest} first.
 */
@NullMarked
package io.sluice.write.message;

import org.jspecify.annotations.NullMarked;
