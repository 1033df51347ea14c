/**
 * A simulation of a cluster's searches on processors that can run out. It runs the production gatherer, load model and planner
 * on a seeded clock that counts microseconds. Hosts differ in speed, shards in size and popularity, and a search is only its
 * cost. Read {@link io.sluice.sim.load.BusyCluster} first.
 */
@NullMarked
package io.sluice.sim.load;

import org.jspecify.annotations.NullMarked;
