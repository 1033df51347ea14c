/** Checks every read of a file whose format has only one checksum, of its whole. Start with {@link io.sluice.index.codec.checked.CheckedInput}. */
@NullMarked
package io.sluice.index.codec.checked;

import org.jspecify.annotations.NullMarked;
