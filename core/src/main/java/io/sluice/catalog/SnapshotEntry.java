package io.sluice.catalog;

import io.sluice.binary.CorruptDataException;
import io.sluice.id.ShardId;
import io.sluice.schema.Since;
import java.util.List;

/**
 * A snapshot as the catalog lists it. What it holds is in an object of its own, since every change rewrites the catalog.
 *
 * @param indices their names
 * @param metadata the user's own JSON object
 * @param failure why it failed, or empty
 */
public record SnapshotEntry(
        String name,
        String uuid,
        List<String> indices,
        int shards,
        String metadata,
        long startMillis,
        long endMillis,
        State state,
        String failure,
        @Since(4) boolean hasGlobalState) {
    public enum State {
        IN_PROGRESS,
        SUCCESS,
        FAILED
    }

    public SnapshotEntry {
        indices = List.copyOf(indices);
        if (!ShardId.isUuid(uuid)) throw new CorruptDataException("a snapshot's uuid is not safe in a key");
    }

    /** Its shards succeed or fail together. */
    public int shardsIf(State wanted) {
        return state == wanted ? shards : 0;
    }

    SnapshotEntry withMetadata(String next) {
        return new SnapshotEntry(
                name, uuid, indices, shards, next, startMillis, endMillis, state, failure, hasGlobalState);
    }

    SnapshotEntry ended(State outcome, String reason, long nowMillis) {
        return new SnapshotEntry(
                name,
                uuid,
                indices,
                shards,
                metadata,
                startMillis,
                Math.max(startMillis, nowMillis),
                outcome,
                reason,
                hasGlobalState);
    }
}
