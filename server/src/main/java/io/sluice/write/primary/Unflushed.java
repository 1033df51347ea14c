package io.sluice.write.primary;

import io.sluice.index.document.Amendment;
import java.util.List;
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

    private final Map<String, LatestDocument> wholes = new ConcurrentHashMap<>();
    private final Map<String, Amended> amendments = new ConcurrentHashMap<>();
    private final AtomicLong bytes = new AtomicLong();

    /** The edits of nested objects are apart, so that a change of one top-level value does not go through them all. */
    private record Amended(Amendment root, List<Amendment.Edit> nested, long nestedBytes) {
        static Amended of(Amendment root, List<Amendment.Edit> nested) {
            return new Amended(root, List.copyOf(nested), Amendment.heapBytesOf(nested));
        }

        Amended then(Amendment later) {
            Amendment own = root.then(later.ofTheRoot());
            List<Amendment.Edit> more = later.nestedEdits();
            return more.isEmpty() ? new Amended(own, nested, nestedBytes) : of(own, Amendment.joined(nested, more));
        }

        long editBytes() {
            return Amendment.heapBytesOf(root.edits()) + nestedBytes;
        }
    }

    /** It may include edits that have been flushed, which are harmless to apply again. Only a source needs the nested ones. */
    @Nullable
    Amendment amendment(String id, boolean withNested) {
        Amended found = amendments.get(id);
        if (found == null) return null;
        return withNested ? found.root.with(Amendment.joined(found.root.edits(), found.nested)) : found.root;
    }

    /** It may be a delete. */
    @Nullable
    LatestDocument whole(String id) {
        return wholes.get(id);
    }

    void add(LatestDocument whole) {
        String id = whole.document().id();
        Amended dropped = amendments.remove(id);
        if (dropped != null) bytes.addAndGet(-heapBytes(id, dropped));
        LatestDocument replaced = wholes.put(id, whole);
        bytes.addAndGet(heapBytes(whole) - (replaced == null ? 0 : heapBytes(replaced)));
    }

    void add(String id, Amendment later) {
        amendments.compute(id, (_, earlier) -> {
            Amended all = earlier == null ? Amended.of(later.ofTheRoot(), later.nestedEdits()) : earlier.then(later);
            bytes.addAndGet(heapBytes(id, all) - (earlier == null ? 0 : heapBytes(id, earlier)));
            return all;
        });
    }

    /** Documents go first, so that none is found without the amendment that followed it. */
    void forgetThrough(long seqNo) {
        wholes.forEach((id, whole) -> {
            if (whole.document().revision().seqNo() <= seqNo && wholes.remove(id, whole))
                bytes.addAndGet(-heapBytes(whole));
        });
        amendments.forEach((id, amended) -> {
            if (amended.root.seqNo() <= seqNo && amendments.remove(id, amended))
                bytes.addAndGet(-heapBytes(id, amended));
        });
    }

    long heapBytes() {
        return bytes.get();
    }

    private static long heapBytes(LatestDocument whole) {
        return heapBytes(whole.document().id()) + whole.document().sourceBytes();
    }

    private static long heapBytes(String id, Amended amended) {
        return heapBytes(id) + amended.editBytes();
    }

    private static long heapBytes(String id) {
        return OVERHEAD_BYTES + id.length();
    }
}
