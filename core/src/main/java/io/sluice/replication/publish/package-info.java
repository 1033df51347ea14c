/**
 * The primary side of a node. A {@link io.sluice.replication.publish.Writer} has one log, which makes writes durable
 * (P1), and one head, which publishes the checkpoints of all its shards (P4). A {@link
 * io.sluice.replication.publish.PrimaryTerm} is one shard's stay on it for one term. Read those two first.
 */
@NullMarked
package io.sluice.replication.publish;

import org.jspecify.annotations.NullMarked;
