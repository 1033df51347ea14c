/**
 * How a node stays within its heap. {@link io.sluice.memory.HeapShares} divides it. Whatever a request keeps, on whichever node,
 * is counted in a {@link io.sluice.memory.MemoryClaim} on that node's one {@link io.sluice.memory.MemoryBudget}, and a request
 * that finds no room gets a 429.
 */
@NullMarked
package io.sluice.memory;

import org.jspecify.annotations.NullMarked;
