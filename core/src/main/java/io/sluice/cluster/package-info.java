/**
 * What the rest of a node knows of the cluster. All of it is soft state: a wrong or old {@link io.sluice.cluster.Layout}
 * costs time and never an answer.
 *
 * <p>The <i>layout</i> says where copies should be, and a node's <i>status</i> says what it has. Both travel as deltas.
 * Read {@link io.sluice.cluster.Layout} first. {@link io.sluice.cluster.plan} decides the layout, and
 * {@link io.sluice.membership} spreads it.
 */
@NullMarked
package io.sluice.cluster;

import org.jspecify.annotations.NullMarked;
