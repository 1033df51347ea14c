package io.sluice.search.term;

import io.sluice.index.reader.ChangeLog.Mark;
import io.sluice.index.reader.Position;
import io.sluice.search.column.Thresholds;
import java.util.List;

/** The documents of one segment that were lately deleted or amended, in the order in which searches saw that. Thread-safe. */
final class ChangedDocs {
    /** That lasts a full shard about an hour of the standard updates. */
    private static final int DOCS_A_CHANGE = 128;

    private final int[] ring;

    /** Only its deletes, so that it pins no rows. */
    private Position deletes;

    private volatile Mark latest;
    private volatile long written;

    ChangedDocs(Position start, int maxDoc) {
        this.ring = new int[lengthFor(maxDoc)];
        this.deletes = start.withoutAmendments();
        this.latest = Mark.of(start);
    }

    private static int lengthFor(int maxDoc) {
        return Thresholds.size(Long.SIZE + maxDoc / DOCS_A_CHANGE, 150);
    }

    static long bytesFor(int maxDoc) {
        return (long) Integer.BYTES * lengthFor(maxDoc);
    }

    /** Afterwards it has every change up to this position. Returns how many it has ever had. */
    long reach(Position position, Mark mark) {
        if (mark.isAfter(latest)) advance(position, mark);
        return written;
    }

    private synchronized void advance(Position position, Mark mark) {
        if (!mark.isAfter(latest)) return;
        long end = written;
        for (int doc : position.changedSince(deletes, List.of())) ring[(int) (end++ % ring.length)] = doc;
        for (int doc : position.amendments().docsAfter(latest.amendedThrough()))
            ring[(int) (end++ % ring.length)] = doc;
        deletes = position.withoutAmendments();
        written = end;
        latest = mark;
    }

    /** How many changes it had at the mark, or -1 if that is no longer the latest. */
    synchronized long countAt(Mark mark) {
        return mark.equals(latest) ? written : -1;
    }

    /**
     * Sets the bits of those of a list's places that changed after so many changes. Returns how many there have now been, or -1 if they
     * are forgotten, or more than are worth going through.
     */
    synchronized long mark(PostingList docs, long after, long most, long[] bits) {
        if (written - after > Math.min(ring.length, most)) return -1;
        int[] places = PostingsBuffer.ofThisThread().places;
        for (long next = after; next < written; ) {
            int from = (int) (next % ring.length);
            int count = (int) Math.min(Math.min(PostingsBuffer.SIZE, ring.length - from), written - next);
            docs.find(ring, from, count, places);
            for (int i = 0; i < count; i++) {
                if (places[i] >= 0) bits[places[i] >>> 6] |= 1L << places[i];
            }
            next += count;
        }
        return written;
    }
}
