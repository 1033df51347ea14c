/**
 * The cluster's state at one instant: the controller's orders, compared with what each node says about itself when asked. Read
 * {@link io.sluice.indices.health.ShardHealth} first.
 */
@NullMarked
package io.sluice.indices.health;

import org.jspecify.annotations.NullMarked;
