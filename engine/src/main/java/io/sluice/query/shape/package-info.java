/**
 * Relates a query's shape to the triangles that documents' shapes are kept as. Start with {@link io.sluice.query.shape.ShapeQuery}. The
 * index rounds each coordinate down to a grid of about a centimetre, so whatever is that near counts as touching.
 */
@NullMarked
package io.sluice.query.shape;

import org.jspecify.annotations.NullMarked;
