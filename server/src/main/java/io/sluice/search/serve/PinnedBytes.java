package io.sluice.search.serve;

import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.index.reader.LiveSegment;
import io.sluice.index.reader.Position;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/**
 * The heap that scrolls and points in time keep alive. A shard's checkpoints share their segments, and the pages of deletes
 * and amendments that did not change, so each is counted for what it does not share with the next one that is held. Not
 * thread-safe.
 */
final class PinnedBytes {
    private static final int BYTES_FOR_A_LEAF = 512;

    /** What an open segment keeps in the heap, which a view pins once the segment has been merged away. */
    private static final int BYTES_FOR_A_CORE = 16 << 10;

    private static final class Pinned {
        final IndexReader reader;
        int leases;
        long bytes;

        Pinned(IndexReader reader) {
            this.reader = reader;
        }
    }

    private final Map<ShardId, NavigableMap<CheckpointId, Pinned>> shards = new HashMap<>();
    private long bytes;

    long bytes() {
        return bytes;
    }

    boolean has(ShardId shard, CheckpointId checkpoint) {
        return shards.containsKey(shard) && shards.get(shard).containsKey(checkpoint);
    }

    void add(ShardId shard, CheckpointId checkpoint, IndexReader reader) {
        NavigableMap<CheckpointId, Pinned> held = shards.computeIfAbsent(
                shard,
                _ -> new TreeMap<>(
                        Comparator.comparingLong(CheckpointId::term).thenComparingLong(CheckpointId::number)));
        if (held.computeIfAbsent(checkpoint, _ -> new Pinned(reader)).leases++ > 0) return;
        recount(held, checkpoint);
        recount(held, held.lowerKey(checkpoint));
    }

    void remove(ShardId shard, CheckpointId checkpoint) {
        NavigableMap<CheckpointId, Pinned> held = Objects.requireNonNull(shards.get(shard));
        Pinned pinned = Objects.requireNonNull(held.get(checkpoint));
        if (--pinned.leases > 0) return;
        held.remove(checkpoint);
        bytes -= pinned.bytes;
        recount(held, held.lowerKey(checkpoint));
        if (held.isEmpty()) shards.remove(shard);
    }

    /** The newest counts as sharing all with the copy. It can come to differ by no more than the copy itself holds. */
    private void recount(NavigableMap<CheckpointId, Pinned> held, @Nullable CheckpointId checkpoint) {
        if (checkpoint == null) return;
        Pinned pinned = Objects.requireNonNull(held.get(checkpoint));
        Map.Entry<CheckpointId, Pinned> next = held.higherEntry(checkpoint);
        bytes -= pinned.bytes;
        pinned.bytes = notShared(pinned.reader, next == null ? pinned.reader : next.getValue().reader);
        bytes += pinned.bytes;
    }

    private static long notShared(IndexReader view, IndexReader other) {
        Map<Object, Position> positions = new HashMap<>();
        for (LeafReaderContext leaf : other.leaves()) {
            LiveSegment segment = LiveSegment.of(leaf.reader());
            positions.put(segment.coreKey().getKey(), segment.position());
        }
        long bytes = 0;
        for (LeafReaderContext leaf : view.leaves()) {
            LiveSegment segment = LiveSegment.of(leaf.reader());
            Position shared = positions.get(segment.coreKey().getKey());
            bytes += BYTES_FOR_A_LEAF + (shared == null ? BYTES_FOR_A_CORE : 0);
            bytes += segment.position()
                    .bytesNotSharedWith(
                            shared != null ? shared : segment.position().original());
        }
        return bytes;
    }
}
