package io.sluice.search.match;

import io.sluice.query.limit.RequestWork;
import io.sluice.search.column.MatchBatch;
import io.sluice.search.column.Thresholds;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRef;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Goes once through the live matches in a part of one segment. If some required clause is rare, it {@link Leads leads}, so that the
 * work follows that clause and not the segment. If all are common, a {@link WindowScan} combines them as bits.
 */
public final class Scan {
    /** A step through so many postings takes far longer than starting it, and far less than a millisecond. */
    public static final int LONG_STEP = 16_384;

    /** About a batch of matches. */
    private static final int SHORT_STEP = 4_096;

    private final int end;
    private List<Lead> leads = List.of();
    private @Nullable WindowScan windows;
    private @Nullable MatchBatch ofWindows;

    /** Matches that are found, and not yet given out. */
    private int[] waiting = IntsRef.EMPTY_INTS;

    private int nextWaiting;
    private int endOfWaiting;
    private int next;

    /**
     * @param from a multiple of 64
     */
    public Scan(Condition condition, LeafReaderContext segment, int from, int to) throws IOException {
        this.next = to;
        this.end = to;
        if (condition.rulesOut(segment)) return;
        if (condition instanceof Condition.Listed(MatchList listing)) {
            waiting = listing.in(segment);
            nextWaiting = from == 0 ? 0 : placeOf(waiting, from);
            endOfWaiting = to == segment.reader().maxDoc() ? waiting.length : placeOf(waiting, to);
            return;
        }
        next = from;
        leads = Leads.of(condition, segment);
        if (leads.isEmpty())
            windows = new WindowScan(
                    condition instanceof Condition.Hinted hinted ? hinted.condition() : condition, segment, from, to);
    }

    /** Whether a term that leads the condition there has its postings in memory, and room for notes beside them. */
    public static boolean readsNotes(Condition condition, LeafReaderContext segment) throws IOException {
        return Leads.of(condition, segment).stream().anyMatch(NotedLead.class::isInstance);
    }

    /** Replaces the batch's documents with the next matches. Returns false if there are no more. */
    public boolean next(MatchBatch batch) throws IOException {
        if (windows != null) return windows.next(batch);
        batch.clear();
        nextWaiting += batch.fill(waiting, nextWaiting, endOfWaiting);
        while (!batch.isFull() && next < end) {
            IntsRef found = step(SHORT_STEP);
            int taken = batch.fill(found.ints, 0, found.length);
            if (taken == found.length) continue;
            nextWaiting = 0;
            endOfWaiting = found.length - taken;
            waiting = ArrayUtil.growNoCopy(waiting, endOfWaiting);
            System.arraycopy(found.ints, taken, waiting, 0, endOfWaiting);
        }
        RequestWork.checkIn();
        return batch.size() > 0;
    }

    /** Counts the matches, and may stop once they are more than the limit. */
    public long count(long limit, MatchBatch batch) throws IOException {
        if (windows != null) return windows.count(limit, batch);
        long count = (long) endOfWaiting - nextWaiting;
        nextWaiting = endOfWaiting;
        while (count <= limit && next < end) count += step(SHORT_STEP).length;
        return count;
    }

    /** The first document that it has not yet looked at: a multiple of 64, or the end. */
    public int reached() {
        return windows != null ? windows.reached() : next;
    }

    /**
     * In place of {@link #next}, for a condition that is not already listed, until the end is {@link #reached}.
     *
     * @return the matches among about so many more postings of the clause that leads, at the start of an array that this thread's next
     *     step of any scan overwrites
     */
    public IntsRef step(int postings) throws IOException {
        if (windows != null) {
            if (ofWindows == null) ofWindows = new MatchBatch();
            boolean _ = postings < LONG_STEP ? windows.nextFew(ofWindows) : windows.next(ofWindows);
            return new IntsRef(ofWindows.docs(), 0, ofWindows.size());
        }
        RequestWork.checkIn();
        long reach = end;
        for (Lead lead : leads)
            reach = Math.min(reach, lead.reach(next, Thresholds.size(postings, 1 + postings / 100)));
        int to = (int) Math.min(end, (reach | (Long.SIZE - 1)) + 1);
        ScanBuffers bench = ScanBuffers.ofThisThread();
        IntsRefBuilder found = bench.found();
        for (Lead lead : leads) {
            int earlier = found.length();
            lead.list(next, to, found);
            if (earlier > 0 && earlier < found.length())
                found.setLength(DocLists.unite(found.ints(), 0, earlier, found.length(), bench.spare(found.length())));
        }
        next = to;
        return found.get();
    }

    private static int placeOf(int[] docs, int doc) {
        int place = Arrays.binarySearch(docs, doc);
        return place < 0 ? ~place : place;
    }
}
