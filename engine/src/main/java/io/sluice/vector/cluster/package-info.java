/**
 * Finds the centroids of the lists of a segment, and the list for each vector. It is seeded, and reads no file. Start with {@link
 * io.sluice.vector.cluster.CentroidTree}.
 */
@NullMarked
package io.sluice.vector.cluster;

import org.jspecify.annotations.NullMarked;
