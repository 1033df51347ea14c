/**
 * Where copies should be. All of it is soft state: a wrong or old {@link io.sluice.cluster.Layout} costs time and never
 * an answer.
 *
 * <p>One elected node, the <i>controller</i>, <i>probes</i> every node. A probe carries changes to the <i>layout</i>, and
 * its reply carries changes to the node's <i>status</i>. Nodes form <i>groups</i> of about four, one of which is the
 * group's <i>writer</i>. Each shard has a home group, a <i>goal</i> (the nodes that should end up with it) and an
 * <i>assignment</i> (the nodes that have it now), which moves toward the goal in safe steps.
 *
 * <p>Read {@link io.sluice.cluster.ClusterNode} for the threads and messages, and {@link io.sluice.cluster.Planner} for the
 * decisions.
 */
@NullMarked
package io.sluice.cluster;

import org.jspecify.annotations.NullMarked;
