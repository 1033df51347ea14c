package io.sluice.search.term;

import io.sluice.index.reader.LiveSegment;
import io.sluice.memory.HeapCache;
import io.sluice.memory.MemoryLedger;
import io.sluice.search.column.Thresholds;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.lucene.index.IndexReader.CacheKey;
import org.apache.lucene.index.IndexReader.ClosedListener;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.jspecify.annotations.Nullable;

/**
 * The norms of much-scored fields, a byte for each document. A scattered norm in the file costs a checked block, and a search
 * among the documents that have the field. Any thread may call it.
 */
final class HeldNorms {
    private static final int BYTES_AN_ENTRY = 300;

    /** Reading a scattered norm costs about as much as reading so many in order. */
    private static final int NORMS_A_SCATTERED_ONE = 16;

    /** A smaller segment's stay in the processor's cache, and it is soon merged away. */
    private static final int LEAST_DOCS = 1 << 16;

    /** Equal keys are one listener. */
    private record Key(HeldNorms all, CacheKey segment, String field) implements ClosedListener {
        @Override
        public void onClose(CacheKey closed) {
            all.slots.asMap().remove(this);
        }
    }

    private record NormsOf(String field) {}

    private final class Slot {
        private final Key key;
        private final AtomicBoolean reading = new AtomicBoolean();
        private volatile byte @Nullable [] norms;

        /** Counts that race may be lost. */
        private long spent;

        Slot(Key key) {
            this.key = key;
        }

        void read(LeafReader segment) throws IOException {
            NumericDocValues file = segment.getNormValues(key.field);
            if (file == null || segment.maxDoc() > slots.limitBytes() / 2) return;
            try (HeapCache.Room room = slots.roomToBuild(segment.maxDoc())) {
                if (room == null) return;
                byte[] all = new byte[segment.maxDoc()];
                for (int doc = file.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = file.nextDoc())
                    all[doc] = (byte) file.longValue();
                norms = all;
            } finally {
                spent = 0;
                reading.set(norms != null);
            }
            slots.put(key, this);
        }

        long bytes() {
            byte[] known = norms;
            return (long) BYTES_AN_ENTRY + (known == null ? 0 : known.length);
        }
    }

    private final HeapCache<Key, Slot> slots;

    HeldNorms(MemoryLedger memory) {
        this.slots = memory.cache("norms", memory.heapBytes() / 32, (_, slot) -> slot.bytes());
    }

    /** Null if the caller must read its {@code wanted} norms from the file. */
    byte @Nullable [] of(LeafReader leaf, String field, int wanted) {
        if (leaf.maxDoc() < Thresholds.size(LEAST_DOCS, 1)) return null;
        LiveSegment segment = LiveSegment.of(leaf);
        segment.keepReady(new NormsOf(field), merged -> {
            if (merged.maxDoc() >= LEAST_DOCS) slotOf(merged, field).read(merged);
        });
        Slot slot = slotOf(segment, field);
        slot.spent += (long) NORMS_A_SCATTERED_ONE * wanted;
        if (slot.spent >= segment.maxDoc() && slot.reading.compareAndSet(false, true)) segment.buildAside(slot::read);
        return slot.norms;
    }

    private Slot slotOf(LiveSegment segment, String field) {
        Key key = new Key(this, segment.coreKey().getKey(), field);
        Slot known = slots.getIfPresent(key);
        if (known != null) return known;
        segment.coreKey().addClosedListener(key);
        return slots.get(key, Slot::new);
    }
}
