package io.sluice.search.laggard;

import io.sluice.cluster.Layout;
import java.util.HashSet;
import java.util.Set;

/**
 * A lost zone leaves a third of the groups with two nodes of four, and every whole-catalog search needs those. Any node can read a
 * client's request and gather its answer, so they leave that to the others. For one thread.
 */
final class LastCopies {
    private final String node;
    private Layout followed = Layout.NONE;
    private boolean deserved;

    LastCopies(String node) {
        this.node = node;
    }

    boolean deserveRelief(Layout layout) {
        if (layout.epoch() != followed.epoch() || layout.version() != followed.version()) {
            followed = layout;
            deserved = isOneOfFew(layout);
        }
        return deserved;
    }

    /** Whether the node serves a shorthanded shard, and at most half do, so that the rest can take all their clients. */
    private boolean isOneOfFew(Layout layout) {
        Set<String> serving = new HashSet<>();
        Set<String> pressed = new HashSet<>();
        for (Layout.Assignment shard : layout.shards().values()) {
            boolean shorthanded = layout.isShorthanded(shard);
            for (String holder : shard.copies()) {
                if (!layout.isAlive(holder)
                        || layout.isSlow(holder)
                        || shard.loading().contains(holder)) continue;
                serving.add(holder);
                if (shorthanded) pressed.add(holder);
            }
        }
        return pressed.contains(node) && 2 * pressed.size() <= serving.size();
    }
}
