/**
 * {@link io.sluice.tool.load.LoadCommand} reads {@link io.sluice.tool.load.Lines}, makes an {@link
 * io.sluice.tool.load.Item} of each, and deals them by id to {@link io.sluice.tool.load.Lane}s, which send bulks. Two classes make the outcome that of loading the lines in order: {@link io.sluice.tool.load.FieldTypeOrder} for the mapping, and {@link io.sluice.tool.load.LastLines} for each id. {@link io.sluice.tool.load.InputKind} and {@link io.sluice.tool.load.Misreadings} keep it from succeeding with input that was taken for something else.
 */
@NullMarked
package io.sluice.tool.load;

import org.jspecify.annotations.NullMarked;
