package io.sluice.indices.health;

import io.sluice.catalog.IndexMetadata;
import io.sluice.cluster.NodeStatus;
import org.jspecify.annotations.Nullable;

/**
 * One copy of a shard that exists or should.
 *
 * @param node null if it has none, or its node does not answer
 * @param reason why it is not started
 * @param status what its node says about it
 */
public record WantedCopy(
        IndexMetadata index,
        int shard,
        boolean primary,
        State state,
        @Nullable String node,
        @Nullable String reason,
        NodeStatus.@Nullable CopyStatus status) {

    public enum State {
        /** It serves searches and, if it is the primary, takes writes. */
        STARTED,
        /** It is a primary that is being handed over, or an extra replica that loads to replace another. */
        RELOCATING,
        /** It has a node, but is loading, is taking over or refuses searches. */
        INITIALIZING,
        UNASSIGNED
    }

    public boolean active() {
        return state == State.STARTED || (primary && state == State.RELOCATING);
    }

    public boolean serving() {
        return status != null && status.serving();
    }

    /** As {@link NodeStatus.CopyStatus#refuses}. */
    public boolean refuses() {
        return status != null && status.refuses();
    }

    /** Why it keeps failing to load, or null. */
    public @Nullable String failure() {
        return status == null ? null : status.failure();
    }

    public long sizeBytes() {
        return status == null ? 0 : status.sizeBytes();
    }
}
