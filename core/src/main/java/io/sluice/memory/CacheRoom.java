package io.sluice.memory;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides the room that a ledger's accounts leave among its caches. The largest gives way first, so small caches that save much for
 * each byte are the last to go. It is divided again only after a change of some size, and on a thread of its own: whoever claims
 * memory may hold any lock, and so must not need a cache's. Thread-safe.
 */
final class CacheRoom {
    static final Executor OWN_THREAD = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("cache-room").factory());

    /** The thread that waits might hold a lock that a cache's listener needs. */
    private static final long LONGEST_WAIT_MILLIS = 200;

    /** A cache forgets how to tune itself whenever its size changes, so sizes have only this many significant bits. */
    private static final int LEVEL_BITS = 5;

    interface Member {
        long usedBytes();

        /** It may then hold so much at most. */
        void keepWithin(long level);

        MemoryLedger.Balance balance();
    }

    private final List<Member> caches = new CopyOnWriteArrayList<>();
    private final AtomicReference<@Nullable CountDownLatch> notYetBegun = new AtomicReference<>();
    private final LongSupplier room;
    private final Executor divider;
    private final long stepBytes;
    private final long dangerBytes;

    private volatile long dividedBytes;
    private volatile long cachedBytes;

    CacheRoom(long wholeBytes, LongSupplier room, Executor divider) {
        this.room = room;
        this.divider = divider;
        this.stepBytes = Math.max(1, wholeBytes / 128);
        this.dangerBytes = Math.max(1, wholeBytes / 16);
    }

    void add(Member cache) {
        caches.add(cache);
        divideSoon();
    }

    Stream<Member> caches() {
        return caches.stream();
    }

    /** The caller is about to allocate, so it waits if the caches are far too large. */
    void onTaken(long roomBytes) {
        if (caches.isEmpty()) return;
        if (cachedBytes - roomBytes >= dangerBytes) await(divideSoon());
        else if (isStale(roomBytes)) divideSoon();
    }

    void onReleased() {
        if (!caches.isEmpty() && isStale(room.getAsLong())) divideSoon();
    }

    /** So that a large value is not dropped as it is put, for want of room that is there again. */
    void catchUp() {
        if (isStale(room.getAsLong())) await(divideSoon());
    }

    private boolean isStale(long roomBytes) {
        return Math.abs(roomBytes - dividedBytes) >= stepBytes;
    }

    CountDownLatch divideSoon() {
        CountDownLatch waiting = notYetBegun.get();
        if (waiting != null) return waiting;
        CountDownLatch done = new CountDownLatch(1);
        waiting = notYetBegun.compareAndExchange(null, done);
        if (waiting != null) return waiting;
        divider.execute(() -> {
            notYetBegun.set(null);
            try {
                divide();
            } finally {
                done.countDown();
            }
        });
        return done;
    }

    private static void await(CountDownLatch done) {
        try {
            boolean _ = done.await(LONGEST_WAIT_MILLIS, TimeUnit.MILLISECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized void divide() {
        long roomBytes = room.getAsLong();
        long[] sizes = caches.stream().mapToLong(Member::usedBytes).toArray();
        cachedBytes = Arrays.stream(sizes).sum();
        long level = rounded(level(sizes, roomBytes));
        for (Member cache : caches) cache.keepWithin(level);
        cachedBytes = Arrays.stream(sizes).map(size -> Math.min(size, level)).sum();
        dividedBytes = roomBytes;
        // A change since the room was read may have been judged against the division before this one.
        onReleased();
    }

    /** The size that no cache may pass: what the largest must shrink to, or may grow to, for all to fit. */
    private static long level(long[] sizes, long roomBytes) {
        long[] rising = sizes.clone();
        Arrays.sort(rising);
        long left = roomBytes;
        for (int i = 0; i < rising.length - 1; i++) {
            long share = left / (rising.length - i);
            if (rising[i] >= share) return share;
            left -= rising[i];
        }
        return left;
    }

    static long rounded(long bytes) {
        int dropped = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(bytes) - LEVEL_BITS);
        return bytes >> dropped << dropped;
    }
}
