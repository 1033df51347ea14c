/**
 * The path of a write, from any node to its shard's primary and into the log. This package holds what both ends
 * speak of: an {@link io.sluice.write.Operation} names one document, and an {@link io.sluice.write.Outcome} is what came
 * of it. A <em>batch</em> is one request's operations for one shard.
 *
 * <p>{@code route} runs on the node that the client called, {@code primary} on the shard's writer, and {@code message}
 * is what passes between them.
 */
@NullMarked
package io.sluice.write;

import org.jspecify.annotations.NullMarked;
