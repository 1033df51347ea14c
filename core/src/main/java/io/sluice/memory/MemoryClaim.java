package io.sluice.memory;

import io.sluice.error.SluiceException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One piece of work's part of a {@link MemoryBudget}. Add to it before allocating. It takes nothing more once it is closed, so
 * work that has lost its client is stopped by its next step. Thread-safe.
 */
public final class MemoryClaim implements AutoCloseable {
    private final MemoryBudget budget;
    private boolean arriving;
    private long bytes;
    private long spareBytes;
    private int holders = 1;
    private boolean closed;
    private boolean givesWay;
    private @Nullable Set<Object> counted;
    private @Nullable Set<Lease> leases;

    /** Something that several pieces of work share, and that has a claim of its own. */
    public interface Lease {
        long bytes();

        /** One of them has let go. */
        void end();
    }

    MemoryClaim(MemoryBudget budget, boolean arriving) {
        this.budget = budget;
        this.arriving = arriving;
    }

    /** One that always has room, and need not be closed. */
    public static MemoryClaim uncounted() {
        return MemoryBudget.UNLIMITED.open();
    }

    /** Gives a step that keeps nothing a claim of its own, on the same budget, until it has ended. */
    public <T> CompletableFuture<T> during(Function<MemoryClaim, CompletableFuture<T>> step) {
        MemoryClaim own = budget.open();
        try {
            return own.closeAfter(step.apply(own));
        } catch (RuntimeException e) {
            own.close();
            throw e;
        }
    }

    /**
     * Throws a 429 if there is no room now, or a 413 if there never will be. A request that is still arriving then loses all that
     * it holds at once, or bodies that fill the budget together could each be refused before any had let go.
     */
    public synchronized void add(long more) {
        long needed = bytes + more - spareBytes;
        if (tryAdd(more, arriving ? bytes : 0)) return;
        if (arriving || holders == 0) throw refusalOf(needed);
        throw refusalOf(needed, bytes, budget.usedBytes());
    }

    /** As {@link #add}, for an object that several parts of the work may keep. It counts once, and is kept until the claim is closed. */
    public synchronized void addOnce(Object shared, long more) {
        if (counted == null) counted = new HashSet<>();
        if (counted.contains(shared)) return;
        add(more);
        counted.add(shared);
    }

    /** Ends the lease when this claim is closed. It is false, and does nothing, if the claim has that lease already or is closed. */
    public synchronized boolean keep(Lease lease) {
        if (holders == 0) return false;
        if (leases == null) leases = new HashSet<>();
        return leases.add(lease);
    }

    /**
     * The failure of work that this claim's request has started on this node. If that work found no room under a claim of its own, the
     * two are judged as one, so its 429 may become a 413.
     */
    public synchronized Throwable asOwn(Throwable failure) {
        if (!(failure instanceof NoRoom part)) return failure;
        long own = bytes
                + (leases == null ? 0 : leases.stream().mapToLong(Lease::bytes).sum());
        SluiceException together = refusalOf(part.neededBytes + own, part.heldBytes + own, part.usedBytes);
        return together instanceof NoRoom ? failure : together;
    }

    private SluiceException refusalOf(long needed, long held, long used) {
        // A node is never quite idle, so a request that has nearly all of the budget to itself would do no better next
        // time.
        boolean alone = used - held < budget.limitBytes() / 16 && held > budget.limitBytes() / 2;
        SluiceException refusal = refusalOf(alone ? Long.MAX_VALUE : needed);
        return refusal.status() == 429 ? new NoRoom(refusal, needed, held, used) : refusal;
    }

    /**
     * As {@link #add}, for work that may block, and ends if it is refused. Such work is refused one at a time, and the next first waits
     * for what that frees. Otherwise searches that fill the budget together could each be refused before any had let go.
     */
    public synchronized void addOrGiveWay(long more, Duration longestWait) {
        if (givesWay || holders == 0) {
            add(more);
        } else if (!tryAdd(more)) {
            try {
                givesWay = budget.turnToGiveWay.tryAcquire(longestWait.toNanos(), TimeUnit.NANOSECONDS);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
            add(more);
            endGivingWay();
        }
    }

    private void endGivingWay() {
        if (givesWay) budget.turnToGiveWay.release();
        givesWay = false;
    }

    /** The error for work that needs that much in all, and found no room. */
    public synchronized SluiceException refusalOf(long needed) {
        long ceiling = budget.ceiling(needed, arriving);
        if (needed <= ceiling) return refusal();
        return new SluiceException(
                413,
                "content_too_long_exception",
                "this request needs more than the " + (ceiling >> 20)
                        + " MB of memory that a node with this heap gives to one. Split it, or ask for less.");
    }

    /** Throws a 413 if no request on this node could ever hold so much. */
    public void requireRoomAlone(long needed) {
        if (needed > budget.ceiling(needed, false)) throw refusalOf(needed);
    }

    public synchronized boolean tryAdd(long more) {
        return tryAdd(more, 0);
    }

    private boolean tryAdd(long more, long forfeit) {
        long fresh = more - spareBytes;
        if (holders == 0) return false;
        if (fresh > 0 && !budget.tryTake(fresh, bytes + fresh, arriving, forfeit)) {
            bytes -= forfeit;
            spareBytes = Math.min(spareBytes, bytes);
            return false;
        }
        bytes += Math.max(0, fresh);
        spareBytes = Math.max(0, -fresh);
        return true;
    }

    /** Bytes that were added ahead of their use. The next additions use them up, and so cannot be refused. */
    public synchronized void spare(long ahead) {
        spareBytes = Math.min(bytes, spareBytes + ahead);
    }

    /** Counts bytes that exist already and cannot be refused, such as the answer to a write. Others are refused in their place. */
    public synchronized void force(long more) {
        if (holders == 0) return;
        budget.change(more);
        bytes += more;
    }

    public synchronized void release(long fewer) {
        force(-Math.min(fewer, bytes));
        spareBytes = Math.min(spareBytes, bytes);
    }

    public synchronized long bytes() {
        return bytes;
    }

    /** The request is here in full, and from now on counts as under way. */
    public synchronized void arrived() {
        arriving = false;
    }

    /** The 429 for work that {@link #tryAdd} had no room for. */
    public SluiceException refusal() {
        return SluiceException.rejected(
                "out of memory for requests: " + budget.describe() + ". Send this one again shortly");
    }

    /** Keeps the claim open until the work is done, even if its owner closes it sooner. */
    public void holdUntil(CompletableFuture<?> work) {
        synchronized (this) {
            if (holders == 0) return;
            holders++;
        }
        var _ = work.whenComplete((_, _) -> letGo());
    }

    /** Closes it once the work is done, and returns the work. */
    public <T> CompletableFuture<T> closeAfter(CompletableFuture<T> work) {
        var _ = work.whenComplete((_, _) -> close());
        return work;
    }

    /** A second call does nothing. */
    @Override
    public synchronized void close() {
        if (!closed) letGo();
        closed = true;
    }

    private synchronized void letGo() {
        if (holders == 1) {
            release(bytes);
            counted = null;
            if (leases != null) leases.forEach(Lease::end);
            leases = null;
            endGivingWay();
        }
        holders--;
    }
}
