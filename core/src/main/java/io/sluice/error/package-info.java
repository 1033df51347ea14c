/** Errors as clients see them, and the unwrapping of failures. */
@NullMarked
package io.sluice.error;

import org.jspecify.annotations.NullMarked;
