/** A node process. {@link io.sluice.node.Node} builds every part and connects them; nothing depends on this package. */
@NullMarked
package io.sluice.node;

import org.jspecify.annotations.NullMarked;
