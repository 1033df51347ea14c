package io.sluice.write.primary;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shares a node's heap among its primaries, for unflushed documents and for delete markers. A busy shard may use far
 * more than an equal share while the others leave it free. Thread-safe.
 */
final class PrimaryMemory {
    static final long SHARD_UNFLUSHED_BYTES = 48 << 20;

    /** About 130,000 markers with short ids, which is 3 MB in each manifest. */
    private static final long SHARD_MARKER_BYTES = 24 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(PrimaryMemory.class);

    private final long unflushedLimit;
    private final long markerLimit;
    private final Map<ShardDocuments, DeleteMarkers> shards = new ConcurrentHashMap<>();

    PrimaryMemory(long heapBytes) {
        unflushedLimit = heapBytes / 8;
        markerLimit = heapBytes / 16;
    }

    void add(ShardDocuments documents, DeleteMarkers markers) {
        shards.put(documents, markers);
    }

    void remove(ShardDocuments documents) {
        shards.remove(documents);
    }

    /** Flushes if a shard that has grown, or the node, is over its limit. The delay is what slows a bulk load down. */
    void relieve(ShardDocuments grown) {
        ShardDocuments largest = grown;
        long total = 0;
        for (ShardDocuments shard : shards.keySet()) {
            total += shard.unflushedBytes();
            if (shard.unflushedBytes() > largest.unflushedBytes()) largest = shard;
        }
        try {
            if (grown.unflushedBytes() > SHARD_UNFLUSHED_BYTES) grown.flush();
            else if (total > unflushedLimit) largest.flush();
        } catch (IOException | RuntimeException e) {
            LOG.debug("a shard could not flush; its writer has closed or has reported the failure", e);
        }
    }

    boolean hasRoomForMarker(DeleteMarkers markers) {
        long own = markers.heapBytes();
        if (own >= SHARD_MARKER_BYTES) return false;
        return own < markerLimit / Math.max(1, shards.size())
                || shards.values().stream().mapToLong(DeleteMarkers::heapBytes).sum() < markerLimit;
    }
}
