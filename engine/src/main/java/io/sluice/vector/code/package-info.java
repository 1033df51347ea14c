/**
 * The short forms of a vector, and the loops that compare a query with them. They estimate a <i>gap</i>, which {@link
 * io.sluice.vector.code.Geometry} defines, and say how far off they may be.
 */
@NullMarked
package io.sluice.vector.code;

import org.jspecify.annotations.NullMarked;
