package io.sluice.sim.scale;

import io.sluice.id.ShardId;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A cluster and its traffic. Each shard has three replicas, and the nodes are in three zones.
 *
 * @param updates a second, over all shards
 * @param cap the store's requests a second
 * @param gigabits of each node's link to the store, in each direction
 */
record Shape(int nodes, int shards, double updates, double cap, double gigabits) {
    private static final double BYTES_PER_LISTING = 3_200;

    /** The standard traffic and cap, in proportion to the nodes. */
    static Shape standard(int nodes, int shards) {
        return new Shape(nodes, shards, nodes * 25_000.0 / 300, nodes * 10, 10);
    }

    List<ShardId> shardIds() {
        return IntStream.range(0, shards)
                .mapToObj(number -> new ShardId("catalog", number))
                .toList();
    }

    double shardBytesPerMilli() {
        return updates / shards * BYTES_PER_LISTING / 1_000;
    }

    /** One write stands for many updates. A writer gets five of them for each slot of its log, so few slots are empty. */
    long writeEveryMillis() {
        return Math.min(300, 20L * shards / Math.max(1, nodes / 4));
    }
}
