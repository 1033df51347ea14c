/**
 * How busy a node is, measured in one place for admission, routing and placement. {@link io.sluice.load.Admission} decides whether a search
 * enters, and the {@link io.sluice.load.SearchScheduler} in which order those run. Gatherers get a node's waits with each reply, and the
 * planner gets what each shard costs with its status. Read {@link io.sluice.load.LoadMeter} first.
 */
@NullMarked
package io.sluice.load;

import org.jspecify.annotations.NullMarked;
