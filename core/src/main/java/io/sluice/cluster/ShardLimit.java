package io.sluice.cluster;

/** How many shards a cluster may have. It keeps a writer's shards inside its heap. */
public final class ShardLimit {
    private static final int PER_NODE = 1_000;

    /** A large heap allows more. One node in four writes them all, at about 120 KB each, which is then three fifths of its heap. */
    private static final long PER_FOUR_NODES =
            Math.min(10_000, Runtime.getRuntime().maxMemory() / (200 << 10));

    private ShardLimit() {}

    public static long of(Layout layout) {
        long nodes = Math.max(1, layout.nodes().size());
        long members = layout.nodes().values().stream()
                .filter(node -> !node.searchOnly())
                .count();
        return Math.max(PER_NODE * nodes, PER_FOUR_NODES * (members / 4));
    }
}
