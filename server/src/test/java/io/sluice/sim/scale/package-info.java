/**
 * A simulation of a whole cluster's requests and bytes. It runs the production replication, request budget, catalog and
 * planner on the seeded clock, with files whose sizes are only numbers. It models no CPU and no disk. Read
 * {@link io.sluice.sim.scale.Growth} first.
 */
@NullMarked
package io.sluice.sim.scale;

import org.jspecify.annotations.NullMarked;
