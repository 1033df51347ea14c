/**
 * Vectors, and the search for the nearest. A segment has each at three precisions: its floats, a <i>sketch</i> of a byte for each
 * dimension, and its <i>signs</i>, a bit for each, in the <i>list</i> of the nearest centroid. Each precision rules out most of
 * what the next would read, and every score comes from the floats. Start with {@link io.sluice.vector.nearest.NearestSearch}.
 * journal/vector-structure.md has the reasons.
 */
@NullMarked
package io.sluice.vector;

import org.jspecify.annotations.NullMarked;
