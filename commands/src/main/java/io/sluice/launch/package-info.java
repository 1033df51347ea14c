/**
 * Runs a whole cluster on one machine, as separate processes on loopback. A cluster is a directory: its {@code
 * cluster.json} lists each <em>member</em> (the store or a node) with its pid and how to start it again.
 * Read {@link io.sluice.launch.LocalCluster} first.
 */
@NullMarked
package io.sluice.launch;

import org.jspecify.annotations.NullMarked;
