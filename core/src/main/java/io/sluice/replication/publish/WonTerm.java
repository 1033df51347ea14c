package io.sluice.replication.publish;

import io.sluice.format.Manifest;
import io.sluice.format.Owner;
import io.sluice.id.ShardId;
import io.sluice.replication.takeover.ShardLog;
import io.sluice.shard.ShardStorage;
import org.jspecify.annotations.Nullable;

/**
 * A term that this node's writer has won, with all that it starts from.
 *
 * @param manifest of the base checkpoint, whose files are in {@code storage}
 * @param log the old writer's records to replay
 */
public record WonTerm(
        ShardId shard, long term, Owner.Base base, @Nullable Manifest manifest, ShardStorage storage, ShardLog log) {}
