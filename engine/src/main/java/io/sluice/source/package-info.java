/** Paths and patterns that pick parts of a document's source. */
@NullMarked
package io.sluice.source;

import org.jspecify.annotations.NullMarked;
