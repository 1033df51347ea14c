package io.sluice.write.primary;

import io.sluice.index.document.Amendment;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The writes that a primary's reader does not show yet: for each id its last whole document, and the amendments since. One
 * thread at a time reads and adds; any other may forget meanwhile. A reader asks for the amendment first.
 */
final class Unflushed {
    private static final long OVERHEAD_BYTES = 200;

    private final Map<String, Held> wholes = new ConcurrentHashMap<>();
    private final Map<String, Amendment> amendments = new ConcurrentHashMap<>();
    private final AtomicLong bytes = new AtomicLong();

    /** It may include edits that have been flushed, which are harmless to apply again. */
    @Nullable
    Amendment amendment(String id) {
        return amendments.get(id);
    }

    /** It may be a delete. */
    @Nullable
    Held whole(String id) {
        return wholes.get(id);
    }

    void add(Held whole) {
        String id = whole.document().id();
        if (amendments.remove(id) != null) bytes.addAndGet(-heapBytes(id));
        Held replaced = wholes.put(id, whole);
        bytes.addAndGet(heapBytes(whole) - (replaced == null ? 0 : heapBytes(replaced)));
    }

    void add(String id, Amendment later) {
        amendments.compute(id, (_, earlier) -> {
            if (earlier != null) return earlier.then(later);
            bytes.addAndGet(heapBytes(id));
            return later;
        });
    }

    /** Documents go first, so that none is found without the amendment that followed it. */
    void forgetThrough(long seqNo) {
        wholes.forEach((id, whole) -> {
            if (whole.document().revision().seqNo() <= seqNo && wholes.remove(id, whole))
                bytes.addAndGet(-heapBytes(whole));
        });
        amendments.forEach((id, amendment) -> {
            if (amendment.seqNo() <= seqNo && amendments.remove(id, amendment)) bytes.addAndGet(-heapBytes(id));
        });
    }

    long heapBytes() {
        return bytes.get();
    }

    private static long heapBytes(Held whole) {
        return heapBytes(whole.document().id()) + whole.document().sourceBytes();
    }

    private static long heapBytes(String id) {
        return OVERHEAD_BYTES + id.length();
    }
}
