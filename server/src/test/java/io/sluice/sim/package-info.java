/**
 * A deterministic simulation. It runs the production replication classes on a seeded scheduler, network and store,
 * with a model in Lucene's place, and checks the promises after every step. Read {@link io.sluice.sim.Simulation} first.
 */
@NullMarked
package io.sluice.sim;

import org.jspecify.annotations.NullMarked;
