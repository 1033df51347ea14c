package io.sluice.index.reader;

import io.sluice.error.SluiceException;
import io.sluice.index.document.NameCache;
import io.sluice.memory.Account;
import io.sluice.memory.MemoryLedger;
import io.sluice.shard.Crowding;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.SegmentReader;
import org.jspecify.annotations.Nullable;

/**
 * The heap that a node's open segments take. Each keeps some for every field that it has, however few its documents, so many shards
 * of a wide index can fill the heap with little data. As it fills, small segments are merged sooner, then writes are held back,
 * and at last no more segments are opened. A segment counts from its first write, since it cannot be refused after that. Thread-safe.
 */
public final class SegmentMemory {
    private static final int BYTES_FOR_A_SEGMENT = 4 << 10;
    private static final int BYTES_FOR_A_FIELD = 480;
    /** A shard that takes less is not what fills the heap, so its writes go on. */
    private static final int SLIGHT_BYTES = 64 << 10;

    /** Most end far sooner. A client that is slow to read must not hold up a takeover that another copy could make. */
    private static final Duration WAIT_FOR_REQUESTS = Duration.ofSeconds(5);

    private final long heapBytes;
    private final MemoryLedger ledger;
    private final Account bytes;
    private final Account unflushedBytes;
    private final Account changes;
    private final Account vectors;
    private final Account idFilters;
    private final Account changeFeeds;

    public SegmentMemory(MemoryLedger ledger) {
        this.ledger = ledger;
        this.heapBytes = ledger.heapBytes();
        this.bytes = ledger.account("index.segments", heapBytes / 16 * 9);
        this.unflushedBytes = ledger.account("writes.segments");
        this.changes = ledger.account("index.changes");
        this.vectors = ledger.account("index.vectors");
        this.changeFeeds = ledger.account("search.changes", heapBytes / 64);
        this.idFilters = ledger.account("writes.ids", heapBytes / 32);
    }

    public Crowding pressure() {
        long used = bytes.usedBytes();
        if (used > heapBytes / 4 || used + unflushedBytes.usedBytes() > heapBytes / 16 * 5) return Crowding.FULL;
        return used > heapBytes / 8 ? Crowding.CROWDED : Crowding.NONE;
    }

    /** Why writes are held back, if they are. */
    public @Nullable String problem() {
        return pressure() == Crowding.FULL ? described("writes to wide indices wait for merges") : null;
    }

    private String described(String outcome) {
        return "open segments take " + ((bytes.usedBytes() + unflushedBytes.usedBytes()) >> 20) + " of this node's "
                + (heapBytes >> 20) + " MB of heap, so " + outcome
                + ". If that lasts, it needs a larger heap, or fewer shards or fields";
    }

    /** One shard's part. */
    public final class Share {
        private final Set<IndexReader.CacheKey> counted = ConcurrentHashMap.newKeySet();
        private final AtomicLong own = new AtomicLong();
        private final AtomicLong ownChanges = new AtomicLong();

        private volatile Crowding ofCopies = Crowding.NONE;

        /** The worst of this node's and those of the shard's other copies, unless the shard has little part in it. */
        public Crowding pressure() {
            if (own.get() < SLIGHT_BYTES) return Crowding.NONE;
            return Collections.max(List.of(SegmentMemory.this.pressure(), ofCopies));
        }

        public boolean isNodeFull() {
            return SegmentMemory.this.pressure() == Crowding.FULL;
        }

        /** It leads to merges, and holds no writes back: those never wait for a replica. */
        public void onCopiesCrowding(Crowding worst) {
            ofCopies = worst;
        }

        /** Throws a 429 if there is none for a segment that may get that many fields. */
        public void requireRoomToWrite(int fields) {
            boolean slight = own.get() < SLIGHT_BYTES && (long) fields * BYTES_FOR_A_FIELD < SLIGHT_BYTES;
            if (!slight && isNodeFull()) throw SluiceException.rejected(described("writes wait for merges"));
        }

        /**
         * Counts a segment that has just been opened, and throws if it must be closed again. Its copy then fails alone, where an
         * exhausted heap would end the node, and again at each start.
         *
         * @param merged whether it takes the place of several, which are let go only once it is open
         */
        void admit(SegmentReader segment, boolean merged) {
            long others = bytes.usedBytes();
            count(segment);
            if (own.get() >= SLIGHT_BYTES) requireRoom(others, heapBytes / 16 * (merged ? 9 : 8));
        }

        /** As {@link #admit}, for a new primary: it opens its segments anew, and may not refuse the writes of its log. */
        public void requireRoomFor(Unflushed replayed) {
            if (own.get() + replayed.size() >= SLIGHT_BYTES)
                requireRoom(bytes.usedBytes(), bytes.limitBytes() - unflushedBytes.usedBytes());
        }

        private void requireRoom(long used, long limit) {
            if (used <= limit && bytes.awaitVitalRoom(used, WAIT_FOR_REQUESTS)) return;
            bytes.countRefusal();
            String reason = described("no more are opened");
            throw new SluiceException(
                    503, "unavailable_shards_exception", used > limit ? reason : reason + ": " + ledger.describe());
        }

        /** Counts the deletes and amendments of the copy's latest checkpoint. Its writer has accepted them, so they are never refused. */
        void onChanges(long now) {
            changes.force(now - ownChanges.getAndSet(now));
        }

        /** Counts more or less of what a flush or merge takes to put vectors in lists. It has begun, so that is never refused. */
        public void onWritingVectors(long more) {
            vectors.force(more);
        }

        /** For what spares a writer the search for an id in every segment. It manages without. */
        public Account roomForIdFilters() {
            return idFilters;
        }

        /** Without it, caches are built anew in place of being corrected. */
        Account roomForChangeFeeds() {
            return changeFeeds;
        }

        public Unflushed nextSegment() {
            return new Unflushed();
        }

        /** Counts an open segment, once, until its last reader is closed. */
        public void count(SegmentReader segment) {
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
            bytes.force(more);
        }
    }

    /** What the documents in a writer's buffer will take once they are a segment. */
    public final class Unflushed implements AutoCloseable {
        private final Set<String> names = ConcurrentHashMap.newKeySet();
        private final NameCache<Boolean> usual = new NameCache<>();
        private long size;
        private boolean closed;

        private Unflushed() {}

        public void add(List<? extends IndexableField> fields) {
            for (IndexableField field : fields) {
                if (usual.find(field.name()) != null) continue;
                if (!names.contains(field.name())) addNew(field.name());
                usual.offer(field.name(), true);
            }
        }

        private synchronized void addNew(String name) {
            if (closed || !names.add(name)) return;
            size += bytesOfField(name);
            unflushedBytes.force(bytesOfField(name));
        }

        private synchronized long size() {
            return size;
        }

        @Override
        public synchronized void close() {
            if (!closed) unflushedBytes.release(size);
            closed = true;
        }
    }

    private static long bytesOfField(String name) {
        return (long) BYTES_FOR_A_FIELD + name.length();
    }

    private static long bytesOf(SegmentReader segment) {
        long size = BYTES_FOR_A_SEGMENT;
        for (FieldInfo field : segment.getFieldInfos()) size += bytesOfField(field.name);
        return size;
    }
}
