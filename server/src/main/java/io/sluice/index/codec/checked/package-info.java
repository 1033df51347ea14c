/** Checks at each read for the parts of a segment that have only one checksum, of their whole. */
@NullMarked
package io.sluice.index.codec.checked;

import org.jspecify.annotations.NullMarked;
