/**
 * Health, statistics, nodes and the status page as JSON, and the orders to move a copy or drain a node. Read
 * {@link io.sluice.rest.admin.cluster.HealthEndpoint} first.
 */
@NullMarked
package io.sluice.rest.admin.cluster;

import org.jspecify.annotations.NullMarked;
