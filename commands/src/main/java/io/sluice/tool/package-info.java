/**
 * The operator's commands. {@link io.sluice.tool.StatusCommand}, {@link io.sluice.tool.DrainCommand} and {@code load}
 * use the HTTP API through a {@link io.sluice.tool.Connection}; {@code verify} reads the bucket and needs no node.
 */
@NullMarked
package io.sluice.tool;

import org.jspecify.annotations.NullMarked;
