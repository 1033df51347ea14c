/**
 * The traffic of {@code sluice bench vectors}, with no I/O to a server. A {@link io.sluice.bench.vector.VectorCatalog} computes every item
 * and update from a seed, and {@link io.sluice.bench.vector.BruteForce} judges answers by it.
 */
@NullMarked
package io.sluice.bench.vector;

import org.jspecify.annotations.NullMarked;
