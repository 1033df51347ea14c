/**
 * How a node stays within its heap. Start with {@link io.sluice.memory.MemoryLedger}, of which a node has one. What can be made
 * again goes into a {@link io.sluice.memory.HeapCache}, and all else that can grow is counted in an {@link io.sluice.memory.Account}.
 * A cache's large arrays are {@link io.sluice.memory.Block}s of {@link io.sluice.memory.OffHeapMemory}, in an {@link io.sluice.memory.OffHeapCache}.
 * Whatever a request keeps, on whichever node, is a {@link io.sluice.memory.MemoryClaim} on the account of requests, the
 * {@link io.sluice.memory.MemoryBudget}. Caches give way first, and a request that still finds no room gets a 429.
 */
@NullMarked
package io.sluice.memory;

import org.jspecify.annotations.NullMarked;
