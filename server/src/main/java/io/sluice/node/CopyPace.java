package io.sluice.node;

import io.sluice.cluster.Layout;
import java.util.List;
import java.util.function.IntConsumer;

/** Brakes the downloads of new copies by what they are for. A move can take its time, since the copy that it replaces serves meanwhile. */
final class CopyPace implements IntConsumer {
    private final DownloadBrake brake;
    private final String self;
    private volatile boolean onlyMoves;

    CopyPace(DownloadBrake brake, String self) {
        this.brake = brake;
        this.self = self;
    }

    /** A search-only node is added for want of capacity. */
    void onLayout(Layout layout) {
        List<Layout.Assignment> loading = layout.shards().values().stream()
                .filter(shard -> shard.loading().contains(self))
                .toList();
        onlyMoves = !layout.isSearchOnly(self)
                && !loading.isEmpty()
                && loading.stream().allMatch(shard -> layout.missingReplicas(shard) == 0);
    }

    @Override
    public void accept(int bytes) {
        if (onlyMoves) brake.accept(bytes);
        else brake.acceptNeeded(bytes);
    }
}
