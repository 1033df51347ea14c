/**
 * {@link io.sluice.tool.load.LoadCommand} reads {@link io.sluice.tool.load.Lines}, makes an {@link
 * io.sluice.tool.load.Item} of each, and deals them by id to {@link io.sluice.tool.load.Lane}s, which send bulks.
 */
@NullMarked
package io.sluice.tool.load;

import org.jspecify.annotations.NullMarked;
