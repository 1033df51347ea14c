package io.sluice.index.reader;

import io.sluice.index.amendment.Amendments;
import io.sluice.index.amendment.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.LSBRadixSorter;
import org.apache.lucene.util.packed.PackedInts;
import org.jspecify.annotations.Nullable;

/**
 * The documents of a segment that were deleted or amended between two checkpoints, nested ones included. It is a window on the
 * {@link ChangeFeed}'s log, so making it costs nothing. One thread uses it.
 */
public final class Changes {
    /** Going through the changes so often costs as much as sorting them. */
    private static final int SCANS_A_SORT = 64;

    private final int[] log;
    private final @Nullable Row[] rowsBefore;
    private final int from;
    private final int to;
    /** Ascending. Each has a document in its upper half, and in the lower the place of its first change. */
    private long @Nullable [] firsts;

    private int scans;

    Changes(int[] log, @Nullable Row[] rowsBefore, int from, int to) {
        this.log = log;
        this.rowsBefore = rowsBefore;
        this.from = from;
        this.to = to;
    }

    /** A document counts once for each checkpoint that changed it. */
    public int size() {
        return to - from;
    }

    /** Copies as many as fit, from one of the {@link #size} on, and returns how many they are. They are in no order. */
    public int copy(int first, int[] docs) {
        int count = Math.min(docs.length, size() - first);
        System.arraycopy(log, from + first, docs, 0, count);
        return count;
    }

    /** Each once, ascending, in a new array. */
    public int[] docs() {
        int[] docs = Arrays.copyOfRange(log, from, to);
        int bits = 0;
        for (int doc : docs) bits |= doc;
        new LSBRadixSorter().sort(PackedInts.bitsRequired(bits), docs, docs.length);
        int count = 0;
        for (int doc : docs) {
            if (count == 0 || docs[count - 1] != doc) docs[count++] = doc;
        }
        return count == docs.length ? docs : Arrays.copyOf(docs, count);
    }

    private long[] firsts() {
        if (firsts != null) return firsts;
        long[] all = new long[size()];
        Arrays.setAll(all, i -> (long) log[from + i] << Integer.SIZE | (from + i));
        Arrays.sort(all);
        int count = 0;
        for (long change : all) {
            if (count == 0 || docOf(all[count - 1]) != docOf(change)) all[count++] = change;
        }
        firsts = Arrays.copyOf(all, count);
        return firsts;
    }

    private static int docOf(long change) {
        return (int) (change >>> Integer.SIZE);
    }

    /**
     * The segment with the values of the earlier checkpoint, but only for these documents and their nested ones. It is the view itself
     * if they have only been deleted since. No cache may learn from another.
     *
     * @param roots ascending, and none of them nested
     * @param view at the later checkpoint
     */
    public LiveSegment before(int[] roots, LiveSegment view) {
        Position now = view.position();
        Amendments amendments = now.amendments();
        List<Row> rows = new ArrayList<>();
        boolean sameValues = true;
        for (int root : roots) {
            Row row = amendments.row(root);
            if (row == null) continue;
            for (Row nested : amendments.rowsNestedIn(row)) addEarlier(nested, rows);
            Row earlier = addEarlier(row, rows);
            sameValues &= earlier != null && earlier.seqNo() == row.seqNo();
        }
        return sameValues ? view : view.at(now.with(now.removed(), amendments.only(rows)));
    }

    /** Adds and returns the row that this one's document had at the earlier checkpoint, if it had one. */
    private @Nullable Row addEarlier(Row now, List<Row> rows) {
        int first = firstChangeOf(now.doc());
        Row earlier = first < 0 ? now : rowsBefore[first];
        if (earlier != null) rows.add(earlier);
        return earlier;
    }

    /** Its place in the log, or -1. */
    private int firstChangeOf(int doc) {
        if (scans++ < SCANS_A_SORT) {
            for (int place = from; place < to; place++) {
                if (log[place] == doc) return place;
            }
            return -1;
        }
        long[] all = firsts();
        int found = Arrays.binarySearch(all, (long) doc << Integer.SIZE);
        int place = found < 0 ? ~found : found;
        return place < all.length && docOf(all[place]) == doc ? (int) all[place] : -1;
    }
}
