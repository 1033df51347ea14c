/** How a node's requests share its memory and cores, and give them back. */
@NullMarked
package io.sluice.capacity;

import org.jspecify.annotations.NullMarked;
