/**
 * Decides where copies go, with no threads, clock or I/O.
 *
 * <p>Nodes form <i>groups</i> of about four, one of which is the group's <i>writer</i>. Each shard has a <i>home</i>
 * group, a <i>goal</i> (the nodes that should end up with it) and an <i>assignment</i> (the nodes that have it now), which
 * moves toward the goal in safe steps. Read {@link io.sluice.cluster.plan.Planner} first.
 */
@NullMarked
package io.sluice.cluster.plan;

import org.jspecify.annotations.NullMarked;
