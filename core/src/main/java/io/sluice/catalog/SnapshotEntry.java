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
 * @param failure why it failed, or why one that has succeeded lacks some of the chosen indices, or empty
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

    /** Those that it holds succeed or fail together. */
    public int shardsIf(State wanted) {
        return state == wanted ? shards : 0;
    }

    /** Whether it has succeeded without some followers that could not be brought up to date. */
    public boolean isPartial() {
        return state == State.SUCCESS && !failure.isEmpty();
    }

    /** As OpenSearch names it. */
    public String shownState() {
        return isPartial() ? "PARTIAL" : state.name();
    }

    /** It no longer lists those indices, so that no node of any release takes it for a snapshot of them. */
    SnapshotEntry without(List<IndexMetadata> leftOut, String why) {
        List<String> names = leftOut.stream().map(IndexMetadata::name).toList();
        return new SnapshotEntry(
                name,
                uuid,
                indices.stream().filter(index -> !names.contains(index)).toList(),
                shards - leftOut.stream().mapToInt(IndexMetadata::shards).sum(),
                metadata,
                startMillis,
                endMillis,
                state,
                why,
                hasGlobalState);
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
