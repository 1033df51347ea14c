package io.sluice.memory;

import io.sluice.error.SluiceException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/**
 * One use's part of a {@link MemoryLedger}. Take bytes before allocating them, and release them when they are let go.
 * Taking waits only for caches to make room, and briefly. Thread-safe.
 */
public final class Account {
    /** Claims up to this size do not look again for a race with another account, which can cost only so much for each thread. */
    private static final long SLIGHT_BYTES = 64 << 10;

    /** A wait is rare, and a signal would cost every release. */
    private static final long LOOK_AGAIN_NANOS = 5_000_000;

    private final MemoryLedger ledger;
    private final String name;
    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();
    private final LongAdder refusals = new LongAdder();

    Account(MemoryLedger ledger, String name, long limitBytes) {
        this.ledger = ledger;
        this.name = name;
        this.limitBytes = limitBytes;
    }

    public String name() {
        return name;
    }

    public long limitBytes() {
        return limitBytes;
    }

    public long usedBytes() {
        return usedBytes.get();
    }

    public long refusals() {
        return refusals.sum();
    }

    /** What it may hold in all, beside what the other accounts hold now. */
    public long roomBytes() {
        return roomBelow(ledger.ordinaryLine(), ledger.heldBeside(this));
    }

    /** As {@link #roomBytes}, with the room that is kept for opening and taking over shards. */
    public long vitalRoomBytes() {
        return roomBelow(ledger.vitalLine(), ledger.heldBeside(this));
    }

    /**
     * Whether it may hold so much, by {@link #vitalRoomBytes}. If only requests are in the way it blocks until they have ended, since
     * no large new one is let in meanwhile. It cannot just take their room: they do fill it.
     */
    public boolean awaitVitalRoom(long bytes, Duration longestWait) {
        long startNanos = System.nanoTime();
        while (bytes > vitalRoomBytes()) {
            if (bytes > roomBelow(ledger.vitalLine(), ledger.lastingBeside(this))
                    || System.nanoTime() - startNanos >= longestWait.toNanos()
                    || Thread.currentThread().isInterrupted()) return false;
            LockSupport.parkNanos(LOOK_AGAIN_NANOS);
        }
        return true;
    }

    private long roomBelow(long line, long beside) {
        return Math.min(limitBytes, Math.max(ledger.assuredBytes(), line - beside));
    }

    /** Throws a 429 if there is no room. */
    public void take(long bytes) {
        take(bytes, 16);
    }

    /** For a large use, which may fill only so many sixteenths of the account's room, and leaves the rest to small ones. */
    public void take(long bytes, int sixteenths) {
        if (tryTake(bytes, sixteenths, 0)) return;
        throw SluiceException.rejected("out of memory for " + name + ", which needs " + (bytes >> 10)
                + " KB more and has room for " + (roomBytes() >> 20) + " MB in all: " + ledger.describe()
                + ". Send this again shortly");
    }

    public boolean tryTake(long bytes) {
        return tryTake(bytes, 16, 0);
    }

    /**
     * @param sixteenths how much of its room may then be full
     * @param forfeit what is given back if there is no room, in the same step
     */
    boolean tryTake(long bytes, int sixteenths, long forfeit) {
        long beside = ledger.heldBeside(this);
        long ceiling = part(roomBelow(ledger.ordinaryLine(), beside), sixteenths);
        while (true) {
            long used = usedBytes.get();
            boolean fits = bytes <= ceiling - used;
            if (!usedBytes.compareAndSet(used, fits ? used + bytes : used - forfeit)) continue;
            // Another account may have counted on the same room. Of two that race, at least one now sees the other.
            if (fits && bytes > SLIGHT_BYTES && used + bytes > roomBytes()) {
                usedBytes.addAndGet(-bytes - forfeit);
                fits = false;
            }
            if (fits) ledger.cacheRoom().onTaken(ledger.roomForCaches(beside + used + bytes));
            else refusals.increment();
            return fits;
        }
    }

    static long part(long bytes, int sixteenths) {
        return sixteenths == 16 ? bytes : bytes / 16 * sixteenths;
    }

    /** Counts bytes that exist already, or that cannot be refused. Others are refused in their place. */
    public void force(long bytes) {
        usedBytes.addAndGet(bytes);
        onChange(bytes);
    }

    public void release(long bytes) {
        force(-bytes);
    }

    /** For an owner that measures what it holds. */
    public void set(long bytes) {
        onChange(bytes - usedBytes.getAndSet(bytes));
    }

    private void onChange(long more) {
        if (more > 0) ledger.cacheRoom().onTaken(ledger.roomForCaches());
        else if (more < 0) ledger.cacheRoom().onReleased();
    }

    /** For an owner that has refused something by {@link #roomBytes}. */
    public void countRefusal() {
        refusals.increment();
    }

    MemoryLedger.Balance balance() {
        return new MemoryLedger.Balance(name, usedBytes(), limitBytes, refusals());
    }
}
