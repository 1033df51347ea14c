package io.sluice.search.aggregation;

import io.sluice.error.SluiceException;
import io.sluice.search.column.Thresholds;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The memory that one search's aggregations hold on one node. It refuses to grow past its limit. Any thread may charge it. */
public final class Workspace {
    /** The most buckets that an answer may show. */
    static final int MAX_BUCKETS = 65_535;

    static final int BYTES_PER_BUCKET = 160;

    private static final int HOLD_STEP_BYTES = 64 << 10;
    private static final int MAX_BYTES_BESIDE = 32 << 20;
    private static final int CROWDED_BYTES = 2 << 20;

    private final long limitBytes;
    private final LongConsumer hold;
    private final IdentityHashMap<Aggregation, Set<Object>> knownKeys;
    private final @Nullable Workspace whole;

    private long usedBytes;
    private long heldBytes;
    private long partsBytes;
    private long besideBytes;
    private long unheldBytes;

    /** One that no budget counts. */
    public Workspace(long limitBytes) {
        this(limitBytes, _ -> {});
    }

    /** The limit is raised to what the largest allowed answer needs. {@code hold} is told of its growth, and may refuse it. */
    public Workspace(long limitBytes, LongConsumer hold) {
        this(limitBytes, hold, null);
    }

    private Workspace(long limitBytes, LongConsumer hold, @Nullable Workspace whole) {
        this.whole = whole;
        this.knownKeys = whole == null ? new IdentityHashMap<>(2) : whole.knownKeys;
        this.hold = hold;
        this.limitBytes = Math.max(limitBytes, 2L * MAX_BUCKETS * BYTES_PER_BUCKET);
    }

    /** For counts that will be added to these. It has the same limit for itself, and shares the budget until it is released. */
    public Workspace part() {
        return new Workspace(limitBytes, this::onPartGrown);
    }

    private synchronized void onPartGrown(long bytes) {
        // It asks for twice what it uses, as this one will.
        partsBytes += bytes / 2;
        holdWhatIsUsed();
    }

    /** Call it once nothing uses the part. */
    public void release(Workspace part) {
        long bytes = part.heldBytes();
        synchronized (this) {
            partsBytes -= bytes;
        }
    }

    private synchronized long heldBytes() {
        return heldBytes;
    }

    /** For one bucket that may be dropped. It charges this workspace, until {@link #giveBack}. */
    Workspace returnable() {
        return new Workspace(limitBytes, hold, this);
    }

    void giveBack() {
        charge(-usedBytes());
    }

    synchronized long usedBytes() {
        return usedBytes;
    }

    static SluiceException tooManyBuckets(String reason) {
        return new SluiceException(400, "too_many_buckets_exception", "Trying to create too many buckets. " + reason);
    }

    synchronized void charge(long bytes) {
        usedBytes += bytes;
        if (whole != null) {
            whole.charge(bytes);
            return;
        }
        if (usedBytes > limitBytes) {
            throw tooManyBuckets("Counting them needs more than the " + (limitBytes >> 20)
                    + " MB that one search may use. Narrow the query, or split the terms with [include.partition].");
        }
        holdWhatIsUsed();
    }

    /** For memory that would last as long as the buckets, and that the caller can do without. */
    synchronized boolean tryHoldBeside(long bytes) {
        if (besideBytes + bytes > Thresholds.size(MAX_BYTES_BESIDE, 8 << 10)) return false;
        hold.accept(bytes);
        besideBytes += bytes;
        return true;
    }

    /** For memory that only counting from the files needs. It may get a 429, but not the 400 that a warm node would not give. */
    synchronized void holdBeside(long bytes) {
        unheldBytes += bytes;
        if (unheldBytes < HOLD_STEP_BYTES) return;
        hold.accept(unheldBytes);
        unheldBytes = 0;
    }

    /** Whether it has so many buckets that further terms should do without one for as long as they can. */
    boolean isCrowded() {
        return whole != null ? whole.isCrowded() : usedBytes() > Thresholds.size(CROWDED_BYTES, 4 << 10);
    }

    /** Whether buckets that only serve to save a count would leave the search itself too little. */
    boolean isHalfFull() {
        return whole != null ? whole.isHalfFull() : usedBytes() > limitBytes / 2;
    }

    private void holdWhatIsUsed() {
        long more = usedBytes + partsBytes - heldBytes;
        if (more < HOLD_STEP_BYTES) return;
        // As much again for the buckets when they are encoded.
        hold.accept(2 * more);
        heldBytes += more;
    }

    /** Every key in the shards, matched or not, for an aggregation that also shows empty buckets. */
    Set<Object> knownKeys(Aggregation aggregation) {
        return knownKeys.computeIfAbsent(aggregation, _ -> new HashSet<>());
    }
}
