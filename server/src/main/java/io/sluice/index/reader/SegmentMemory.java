package io.sluice.index.reader;

import io.sluice.error.SluiceException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.SegmentReader;
import org.jspecify.annotations.Nullable;

/**
 * The heap that a node's open segments take. Each keeps some for every field that it has, however few its documents, so many shards
 * of a wide index can fill the heap with little data. As it fills, small segments are merged sooner, then writes are held back,
 * and at last no more segments are opened. Thread-safe.
 */
public final class SegmentMemory {
    private static final int BYTES_FOR_A_SEGMENT = 4 << 10;
    private static final int BYTES_FOR_A_FIELD = 480;
    /** A shard that takes less is not what fills the heap, so its writes go on. */
    private static final int SLIGHT_BYTES = 64 << 10;

    private final long heapBytes;
    private final AtomicLong bytes = new AtomicLong();

    public enum Pressure {
        NONE,
        CROWDED,
        FULL
    }

    public SegmentMemory(long heapBytes) {
        this.heapBytes = heapBytes;
    }

    private Pressure pressure() {
        long used = bytes.get();
        return used > heapBytes / 4 ? Pressure.FULL : used > heapBytes / 8 ? Pressure.CROWDED : Pressure.NONE;
    }

    /** Why writes are held back, if they are. */
    public @Nullable String problem() {
        return pressure() == Pressure.FULL ? described("writes to wide indices wait for merges") : null;
    }

    private String described(String outcome) {
        return "open segments take " + (bytes.get() >> 20) + " of this node's " + (heapBytes >> 20) + " MB of heap, so "
                + outcome + ". If that lasts, it needs a larger heap, or fewer shards or fields";
    }

    /** One shard's part. */
    public final class Share {
        private final Set<IndexReader.CacheKey> counted = ConcurrentHashMap.newKeySet();
        private final AtomicLong own = new AtomicLong();

        /** The node's, unless this shard has little part in it. */
        public Pressure pressure() {
            return own.get() < SLIGHT_BYTES ? Pressure.NONE : SegmentMemory.this.pressure();
        }

        /** Throws a 429 if there is none. */
        public void requireRoomToWrite() {
            if (pressure() == Pressure.FULL) throw SluiceException.rejected(described("writes wait for merges"));
        }

        /** A copy that cannot open fails alone, where an exhausted heap would end the node, and again at each start. */
        void requireRoomToOpen() {
            if (bytes.get() > heapBytes / 2 && own.get() >= SLIGHT_BYTES)
                throw new SluiceException(503, "unavailable_shards_exception", described("no more are opened"));
        }

        /** Counts an open segment, once, until its last reader is closed. */
        void count(SegmentReader segment) {
            IndexReader.CacheHelper core = segment.getCoreCacheHelper();
            if (!counted.add(core.getKey())) return;
            long size = bytesOf(segment);
            change(size);
            core.addClosedListener(key -> {
                counted.remove(key);
                change(-size);
            });
        }

        private void change(long more) {
            own.addAndGet(more);
            bytes.addAndGet(more);
        }
    }

    private static long bytesOf(SegmentReader segment) {
        long size = BYTES_FOR_A_SEGMENT;
        for (FieldInfo field : segment.getFieldInfos()) size += BYTES_FOR_A_FIELD + field.name.length();
        return size;
    }
}
