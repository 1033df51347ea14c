/**
 * How a shard passes from one writer to the next without losing a write or applying a deposed manifest (P1, P4).
 * {@link io.sluice.replication.takeover.Takeover} has the steps in order. model/takeover.pml checks the same rules.
 */
@NullMarked
package io.sluice.replication.takeover;

import org.jspecify.annotations.NullMarked;
