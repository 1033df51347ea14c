package io.sluice.query.limit;

import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Claims what one request's clauses hold while they are open on a segment: buffers for their terms, and sets of their matches.
 * Lucene closes no clause. A thread is taken to have let go of its clauses when it turns to another segment, or prepares new ones,
 * and the most that each thread held at once stays claimed. Thread-safe.
 */
public final class OpenClauses {
    private static final int STEP_BYTES = 64 << 10;

    private final LongConsumer listener;
    private final long crowdedBytes;
    private final Map<Thread, Held> byThread = new ConcurrentHashMap<>(1);

    /**
     * @param listener is told of further bytes, or of none, on any thread that searches, and throws to stop the work
     * @param crowdedBytes once a thread holds more, its clauses spend time to save memory
     */
    public OpenClauses(LongConsumer listener, long crowdedBytes) {
        this.listener = listener;
        this.crowdedBytes = crowdedBytes;
    }

    public LongConsumer listener() {
        return listener;
    }

    /** What one more thread might hold on a segment of that size, to judge by the clauses so far. */
    public long bytesForAnotherThread(int docs) {
        long most = 0;
        for (Held held : byThread.values())
            most = Math.max(most, Math.max(held.claimedBytes, (long) held.mostClauses * docs / Byte.SIZE));
        return most;
    }

    /** Does work that opens clauses, and keeps only its result, as long as an open clause would be kept. */
    public <T> T keepOnly(Object clause, LeafReaderContext segment, IOSupplier<T> work, ToLongFunction<T> size)
            throws IOException {
        Held held = on(segment);
        IdentityHashMap<Object, Long> others = held.bytesByClause;
        long before = held.bytes;
        held.bytesByClause = new IdentityHashMap<>(2);
        T result = work.get();
        held.bytesByClause = others;
        held.bytes = before;
        held.set(clause, size.applyAsLong(result));
        return result;
    }

    public void letGo() {
        Held held = byThread.get(Thread.currentThread());
        if (held != null) held.clear();
    }

    /** Those of this thread. */
    public Held on(LeafReaderContext segment) {
        Held held = byThread.computeIfAbsent(Thread.currentThread(), _ -> new Held());
        if (!segment.equals(held.segment)) held.clear();
        held.segment = segment;
        return held;
    }

    public final class Held {
        private @Nullable LeafReaderContext segment;
        private IdentityHashMap<Object, Long> bytesByClause = new IdentityHashMap<>(2);
        private long bytes;
        private volatile long claimedBytes;
        private volatile int mostClauses;

        private Held() {}

        /** A clause that is opened again replaces itself. */
        public void set(Object clause, long size) {
            Long former = size > 0 ? bytesByClause.put(clause, size) : bytesByClause.remove(clause);
            bytes += former == null ? size : size - former;
            if (bytesByClause.size() > mostClauses) mostClauses = bytesByClause.size();
            if (bytes - claimedBytes < STEP_BYTES) return;
            listener.accept(bytes - claimedBytes);
            claimedBytes = bytes;
        }

        public boolean isCrowded() {
            return bytes > crowdedBytes;
        }

        private void clear() {
            if (bytes > 0) bytesByClause = new IdentityHashMap<>(2);
            bytes = 0;
        }
    }
}
