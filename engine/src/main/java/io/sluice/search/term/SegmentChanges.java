package io.sluice.search.term;

import io.sluice.index.reader.LiveSegment;
import io.sluice.memory.Account;
import io.sluice.memory.MemoryLedger;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.index.IndexReader.CacheKey;
import org.jspecify.annotations.Nullable;

/** The {@link ChangedDocs} of each open segment that has notes which a change can outdate. Any thread may call it. */
final class SegmentChanges {
    private final Account memory;
    private final Map<CacheKey, ChangedDocs> bySegment = new HashMap<>();

    SegmentChanges(MemoryLedger ledger) {
        this.memory = ledger.account("search.changes", ledger.heapBytes() / 64);
    }

    /** Null if there is no room. The segment is open. */
    synchronized @Nullable ChangedDocs of(LiveSegment segment) {
        return bySegment.computeIfAbsent(segment.coreKey().getKey(), _ -> {
            long bytes = ChangedDocs.bytesFor(segment.maxDoc());
            if (!memory.tryTake(bytes)) return null;
            segment.coreKey().addClosedListener(key -> forget(key, bytes));
            return new ChangedDocs(segment.position(), segment.maxDoc());
        });
    }

    private synchronized void forget(CacheKey segment, long bytes) {
        if (bySegment.remove(segment) != null) memory.release(bytes);
    }
}
