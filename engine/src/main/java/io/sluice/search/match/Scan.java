package io.sluice.search.match;

import io.sluice.index.reader.LiveSegment;
import io.sluice.index.reader.Position;
import io.sluice.search.column.MatchBatch;
import io.sluice.search.column.Thresholds;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.IntsRef;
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
    /** Matches that are found, and not yet given out. */
    private int[] waiting = IntsRef.EMPTY_INTS;

    private int nextWaiting;
    private int endOfWaiting;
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
            waiting = listing.in(segment);
            nextWaiting = placeOf(waiting, from);
            endOfWaiting = placeOf(waiting, to);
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

    /** Returns false if it was at the end. In a sorted segment one step may find more than many batches take. */
    private boolean addSome(MatchBatch batch) throws IOException {
        if (nextWaiting == endOfWaiting) {
            if (led == null || next == end) return false;
            step(led);
        }
        while (nextWaiting < endOfWaiting && !batch.isFull()) batch.add(waiting[nextWaiting++]);
        return true;
    }

    private void step(Matcher matcher) throws IOException {
        int to = (int) Math.min(end, next + step);
        found.clear();
        matcher.list(next, to, found);
        next = to;
        waiting = found.ints();
        nextWaiting = 0;
        endOfWaiting = found.length() == 0 ? 0 : keepLive(waiting, found.length());
    }

    private int keepLive(int[] docs, int size) {
        Position position = LiveSegment.of(segment.reader()).position();
        if (position.deletedCount() == 0) return size;
        int kept = 0;
        for (int i = 0; i < size; i++) {
            docs[kept] = docs[i];
            kept += position.isLive(docs[i]) ? 1 : 0;
        }
        return kept;
    }

    private static int placeOf(int[] docs, int doc) {
        int place = Arrays.binarySearch(docs, doc);
        return place < 0 ? ~place : place;
    }
}
