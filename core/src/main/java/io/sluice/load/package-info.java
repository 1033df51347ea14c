/**
 * How busy a node is, measured in one place for both routing and placement. Gatherers get its expected waits with each reply,
 * and the planner gets what each shard costs with its status. Read {@link io.sluice.load.LoadMeter} first.
 */
@NullMarked
package io.sluice.load;

import org.jspecify.annotations.NullMarked;
