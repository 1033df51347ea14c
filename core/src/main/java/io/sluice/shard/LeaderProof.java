package io.sluice.shard;

import io.sluice.id.CheckpointId;
import io.sluice.schema.Tag;

/** That long ago, a checkpoint in the leader's bucket was the latest there, and lacked no acknowledged write that was due. */
public record LeaderProof(
        @Tag(1) CheckpointId checkpoint, @Tag(2) long ageMillis) {}
