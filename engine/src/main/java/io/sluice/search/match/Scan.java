package io.sluice.search.match;

import io.sluice.index.reader.LiveSegment;
import io.sluice.index.reader.Position;
import io.sluice.search.column.MatchBatch;
import io.sluice.search.column.Thresholds;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Goes once through the live matches in a part of one segment. If some required clause is rare, it lists its documents a batch at a
 * time, and the others sift them, so that the work follows that clause and not the segment. If all are common, a {@link WindowScan}
 * combines them as bits.
 */
public final class Scan {
    /** A clause with a document in so many is as quick to list as to combine as bits. */
    private static final int DOCS_A_POSTING_OF_A_LEAD = 48;
    /** No window is worth making for so few. */
    private static final int FEW_DOCS = 256;
    /** A batch of so many stays in the processor's first cache. */
    private static final int DOCS_A_STEP = 2_048;

    private final LeafReaderContext segment;
    private final Runnable pulse;
    private final int end;
    private final IntsRefBuilder found = new IntsRefBuilder();
    private @Nullable Matcher led;
    private @Nullable WindowScan windows;
    private int @Nullable [] listed;
    private int nextListed;
    private long step;
    private int next;

    /**
     * @param from a multiple of 64
     * @param pulse throws if the search is to stop
     */
    public Scan(Condition condition, LeafReaderContext segment, int from, int to, Runnable pulse) throws IOException {
        this.segment = segment;
        this.pulse = pulse;
        this.next = from;
        this.end = to;
        if (condition.rulesOut(segment)) return;
        if (condition instanceof Condition.Listed(Listing listing)) {
            listed = listing.in(segment);
            int place = Arrays.binarySearch(listed, from);
            nextListed = place < 0 ? ~place : place;
            return;
        }
        Matcher matcher = condition.open(segment);
        int maxDoc = segment.reader().maxDoc();
        long leads = matcher.roughCost();
        if (leads <= Thresholds.size(FEW_DOCS, 0) || leads <= maxDoc / Thresholds.size(DOCS_A_POSTING_OF_A_LEAD, 5)) {
            led = matcher;
            step = Math.max(1, (long) Thresholds.size(DOCS_A_STEP, 16) * maxDoc / Math.max(1, leads));
        } else {
            windows = new WindowScan(condition, segment, from, to, pulse);
        }
    }

    /** Replaces the batch's documents with the next matches. Returns false if there are no more. */
    public boolean next(MatchBatch batch) throws IOException {
        if (windows != null) return windows.next(batch);
        batch.clear();
        while (!batch.isFull() && addSome(batch)) pulse.run();
        return batch.size() > 0;
    }

    /** Like {@link #next}, but it stops soon after the first match. */
    public boolean nextFew(MatchBatch batch) throws IOException {
        if (windows != null) return windows.nextFew(batch);
        batch.clear();
        while (batch.size() == 0 && addSome(batch)) pulse.run();
        return batch.size() > 0;
    }

    /** Counts the matches, and may stop once they are more than the limit. */
    public long count(long limit, MatchBatch batch) throws IOException {
        if (windows != null) return windows.count(limit, batch);
        long count = 0;
        while (count <= limit && nextFew(batch)) count += batch.size();
        return count;
    }

    /** The first document that it has not yet looked at. */
    int reached() {
        return windows != null ? windows.reached() : next;
    }

    /** Returns false if it was at the end. */
    private boolean addSome(MatchBatch batch) throws IOException {
        if (listed != null) return addListed(listed, batch);
        if (led == null || next == end) return false;
        int to = (int) Math.min(end, next + step);
        found.clear();
        led.list(next, to, found);
        next = to;
        int[] docs = found.ints();
        int size = found.length();
        Position position = size == 0 ? null : LiveSegment.of(segment.reader()).position();
        for (int i = 0; position != null && i < size; i++) {
            if (position.isLive(docs[i])) batch.add(docs[i]);
        }
        return true;
    }

    private boolean addListed(int[] docs, MatchBatch batch) {
        int first = nextListed;
        while (nextListed < docs.length && docs[nextListed] < end && !batch.isFull()) batch.add(docs[nextListed++]);
        return nextListed > first;
    }
}
