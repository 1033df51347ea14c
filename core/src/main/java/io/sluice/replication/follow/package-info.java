/**
 * A node's searchable copies. The {@link io.sluice.replication.follow.Follower} learns of checkpoints from hints and
 * from reading heads, and each {@link io.sluice.replication.follow.Copy} fetches and applies the newest. A copy only
 * moves forward (P2), only to checkpoints that a stored head named (P4), and serves only with a recent proof (P3).
 * {@link io.sluice.replication.follow.UnseenWrites} adds the other half of P3: the age of the acknowledged writes that it lacks.
 */
@NullMarked
package io.sluice.replication.follow;

import org.jspecify.annotations.NullMarked;
