package io.sluice.cluster;

import java.util.function.Consumer;

/** This node's view of the cluster. Any thread may call it, and no call blocks. */
public interface ClusterView {
    String localNode();

    /** The newest layout that has reached this node. */
    Layout layout();

    /** The listener runs after each new layout, and must not block. */
    void onChange(Consumer<Layout> listener);

    /** Whether there is no controller, as far as the bucket shows, and none has counted this node out. */
    default boolean isUnled() {
        return false;
    }

    /** Whether another process with this node's name may be serving copies, out of every writer's reach. */
    default boolean mayHaveTwin() {
        return false;
    }

    /** For how long this process has had its name to itself, or -1. Its copies serve only on proofs from within that time. */
    default long soleForMillis() {
        return Long.MAX_VALUE;
    }
}
