package io.sluice.index.codec.checked;

import io.sluice.memory.MemoryLedger;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.IORunnable;

/**
 * A node's checked copies of the segments' bytes that it reads most. They are outside the heap, in memory that no file backs, so the disk
 * cannot change them and reads need no more checks. Both of its choices are by lot, so a read writes to nothing that threads share:
 * each checked read has a small chance of having the {@linkplain ResidentPart#CELL_BYTES cell} around it copied, and while it is full,
 * a few cells are dropped now and then. Those that are read often are soon back. Thread-safe.
 * journal/segment-layout.md has the measurements.
 */
public final class ResidentMemory {
    /** About as many checked reads cost what copying a cell does. */
    private static final int READS_WORTH_A_COPY = 8_192;

    private static final int ONE_DROPPED_IN = 256;
    private static final ScopedValue<Boolean> PASSING = ScopedValue.newInstance();

    public static final ResidentMemory NONE = new ResidentMemory(0, Runnable::run);

    /** A directory whose segments may be copied. */
    public interface Source {
        ResidentMemory residentMemory();
    }

    private final long limitBytes;
    private final IntPredicate oneIn;
    private final Executor copier;
    private final Set<ResidentPart> parts = ConcurrentHashMap.newKeySet();
    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicLong refusals = new AtomicLong();
    private volatile boolean wanted;

    public ResidentMemory(long limitBytes, Executor copier) {
        this(limitBytes, copier, count -> ThreadLocalRandom.current().nextInt(count) == 0);
    }

    /** For tests, which say how each lot falls. */
    public ResidentMemory(long limitBytes, Executor copier, IntPredicate oneIn) {
        this.limitBytes = limitBytes;
        this.oneIn = oneIn;
        this.copier = copier;
    }

    public static ResidentMemory of(Directory directory) {
        return directory instanceof Source source ? source.residentMemory() : NONE;
    }

    /** For work that reads whole segments once, as a merge does. Its reads cause no copy. */
    public static void inPassing(IORunnable work) throws IOException {
        ScopedValue.where(PASSING, true).call(() -> {
            work.run();
            return true;
        });
    }

    /** Takes over a whole part of a segment, and returns one that reads from here where it can. */
    public CheckedInput serve(CheckedInput part) {
        return limitBytes == 0 ? part : part.residentIn(this);
    }

    public MemoryLedger.Balance balance() {
        return new MemoryLedger.Balance("off_heap.resident", usedBytes.get(), limitBytes, refusals.get());
    }

    /** Call it every few seconds. It does nothing unless a cell has been refused since. */
    public void makeRoom() {
        if (!wanted) return;
        wanted = false;
        for (ResidentPart part : parts) part.drop(_ -> oneIn.test(ONE_DROPPED_IN));
    }

    boolean drawsACopy() {
        return oneIn.test(READS_WORTH_A_COPY) && !PASSING.isBound();
    }

    Executor copier() {
        return copier;
    }

    boolean tryTake(long bytes) {
        if (usedBytes.getAndUpdate(used -> used + bytes > limitBytes ? used : used + bytes) + bytes <= limitBytes)
            return true;
        refusals.incrementAndGet();
        wanted = true;
        return false;
    }

    void release(long bytes) {
        usedBytes.addAndGet(-bytes);
    }

    /** Those that have memory. */
    Set<ResidentPart> parts() {
        return parts;
    }
}
