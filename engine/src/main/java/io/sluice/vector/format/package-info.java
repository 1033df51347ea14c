/**
 * The parts of a segment that hold vectors, as docs/internals/index-files.md describes them. Start with {@link
 * io.sluice.vector.format.SegmentVectors}.
 */
@NullMarked
package io.sluice.vector.format;

import org.jspecify.annotations.NullMarked;
