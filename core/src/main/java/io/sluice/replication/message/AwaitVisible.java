package io.sluice.replication.message;

import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;

/** Asks a copy to answer once it serves that checkpoint or a later one. */
public record AwaitVisible(ShardId shard, CheckpointId checkpoint) {}
