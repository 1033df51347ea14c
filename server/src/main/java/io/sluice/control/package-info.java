/**
 * The threads and messages around the planner.
 *
 * <p>One elected node, the <i>controller</i>, <i>probes</i> the <i>agent</i> on every node. A probe carries changes to the
 * layout, and its reply, a <i>report</i>, carries changes to the node's status. Read
 * {@link io.sluice.control.ClusterNode} first.
 */
@NullMarked
package io.sluice.control;

import org.jspecify.annotations.NullMarked;
