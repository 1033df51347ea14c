package io.sluice.write.primary;

import io.sluice.index.writer.Load;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Tells from how much a shard has indexed lately whether it is being loaded, and how many threads that is worth. Each
 * thread fills a segment of its own, so a shard that one thread keeps up with must not get more. Thread-safe.
 */
final class LoadPace {
    /** How often {@link #tick} is called. */
    static final long PERIOD_MILLIS = 5_000;

    /** A quarter of what one thread indexes in a period, so that a shard which is held back by its threads gets more. */
    private static final long BYTES_FOR_A_THREAD = 8 << 20;

    private static final long LOADING_BYTES = 24 << 20;

    /** Thirty times the standard rate, and what each of many shards gets when they are loaded together. */
    private static final long FILLING_BYTES = 4 << 20;

    /** Above a shard's rate in a sale. The shards that get this much are one load, if together they get enough for one. */
    private static final long FED_BYTES = 2 << 20;

    /** A writer of one core indexes little more. */
    private static final long FED_TOGETHER_BYTES = 12 << 20;

    /** The same two for a shard whose writes are mostly whole documents. Hundreds that are fed together get little each. */
    private static final long WHOLE_BYTES = 512 << 10;

    private static final long WHOLE_TOGETHER_BYTES = 5 << 20;

    /** Everyday updates and sales mostly change prices and stock in place, and have a third of a whole document for each such change. */
    private static final int LEAST_WHOLE_FOR_A_CHANGE = 2;

    /** In periods. A bulk over many writers waits for the slowest, so such a load often stands still. */
    private static final int LONGEST_STALL = 6;

    /** What a document costs to index beside its bytes. */
    private static final int BYTES_FOR_A_DOCUMENT = 200;

    private final AtomicLong thisPeriod = new AtomicLong();
    /** Since the last period with less than {@link #FED_BYTES}. */
    private final AtomicLong documentsInARow = new AtomicLong();

    /** The sources that updates have had to read. Deciding those takes threads too, but makes no segments. */
    private final AtomicLong readThisPeriod = new AtomicLong();

    /** Since the last {@link #LONGEST_STALL} periods in a row with less than {@link #WHOLE_BYTES}. */
    private final AtomicLong createdInARow = new AtomicLong();

    private final AtomicLong slowPeriods = new AtomicLong();
    /** Each period counts half as much as the next. */
    private final AtomicLong wholeLately = new AtomicLong();

    private final AtomicLong amendedLately = new AtomicLong();
    private final AtomicLong total = new AtomicLong();
    private volatile long lastPeriod;
    private volatile long readLastPeriod;

    void onRead(long sourceBytes) {
        readThisPeriod.addAndGet(sourceBytes);
    }

    void onIndexed(int sourceBytes) {
        thisPeriod.addAndGet(BYTES_FOR_A_DOCUMENT + sourceBytes);
        total.addAndGet(BYTES_FOR_A_DOCUMENT + sourceBytes);
        documentsInARow.incrementAndGet();
        wholeLately.incrementAndGet();
    }

    void onAmended() {
        amendedLately.incrementAndGet();
    }

    void onCreated() {
        createdInARow.incrementAndGet();
    }

    void tick() {
        readLastPeriod = readThisPeriod.getAndSet(0);
        lastPeriod = thisPeriod.getAndSet(0);
        wholeLately.updateAndGet(count -> count / 2);
        amendedLately.updateAndGet(count -> count / 2);
        if (lastPeriod < FED_BYTES) documentsInARow.set(0);
        if (lastPeriod >= WHOLE_BYTES) slowPeriods.set(0);
        else if (slowPeriods.incrementAndGet() >= LONGEST_STALL) createdInARow.set(0);
    }

    int threads() {
        return threadsFor(recentBytes());
    }

    int deciders() {
        return threadsFor(recentBytes() + Math.max(readThisPeriod.get(), readLastPeriod));
    }

    private static int threadsFor(long bytes) {
        return (int) Math.min(Short.MAX_VALUE, 1 + bytes / BYTES_FOR_A_THREAD);
    }

    /**
     * A load slows searches, so a slow one is thin unless it has brought most of the shard. It counts only if its node gets enough.
     *
     * @param fedTogether the sum of {@link #fedBytes} over the node's primaries
     */
    Load load(long shardDocs, LongSupplier fedTogether) {
        boolean growing = 2 * createdInARow.get() >= shardDocs;
        boolean fills = 2 * documentsInARow.get() >= shardDocs;
        if (recentBytes() >= (fills ? FILLING_BYTES : LOADING_BYTES)) return Load.FULL;
        if (fedBytes() == 0 || fedTogether.getAsLong() < (isMostlyWhole() ? WHOLE_TOGETHER_BYTES : FED_TOGETHER_BYTES))
            return Load.NONE;
        return fills || growing ? Load.FULL : Load.THIN;
    }

    /** What it has indexed lately, if that is more than everyday updates bring. */
    long fedBytes() {
        long recent = recentBytes();
        return recent >= (isMostlyWhole() ? WHOLE_BYTES : FED_BYTES) ? recent : 0;
    }

    private boolean isMostlyWhole() {
        return wholeLately.get() >= LEAST_WHOLE_FOR_A_CHANGE * amendedLately.get();
    }

    /** A running total. */
    long indexedBytes() {
        return total.get();
    }

    private long recentBytes() {
        return Math.max(thisPeriod.get(), lastPeriod);
    }
}
