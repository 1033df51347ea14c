/**
 * The objects in the bucket, as values with their encodings; docs/internals/stored-formats.md describes the bytes. Start with
 * {@link io.sluice.format.Owner}, which names a shard's writer, and {@link io.sluice.format.Head}, which names that
 * writer's checkpoints.
 */
@NullMarked
package io.sluice.format;

import org.jspecify.annotations.NullMarked;
