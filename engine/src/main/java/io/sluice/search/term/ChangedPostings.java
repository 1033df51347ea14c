package io.sluice.search.term;

import io.sluice.index.reader.Changes;
import io.sluice.index.reader.LiveSegment;
import io.sluice.index.reader.Mark;
import io.sluice.memory.Block;
import io.sluice.memory.OffHeapMemory;
import io.sluice.search.column.Thresholds;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * A bit for each of a term's postings, which is set once its document has been deleted or amended after some checkpoint. Every other
 * document is the same at that checkpoint and all later ones that it {@link #covers}, so what was noted of it at any of them holds at
 * all. Bits are only ever set, so searches at different checkpoints share them. Thread-safe.
 */
public final class ChangedPostings {
    private final PostingList docs;

    private final Mark since;
    private final Block bits;

    /** The latest checkpoint whose changes it has, or null once it has missed some. */
    private volatile @Nullable Mark through;
    /** Counts that race may be lost. */
    private long checks;

    private ChangedPostings(OffHeapMemory memory, PostingList docs, Mark since) {
        this.docs = docs;
        this.since = since;
        this.through = since;
        this.bits = memory.allocate((long) Long.BYTES * FixedBitSet.bits2words(docs.size()));
    }

    /** Null if the view is too old for its later changes to be known. */
    static @Nullable ChangedPostings from(OffHeapMemory memory, LiveSegment view, PostingList docs) {
        return view.followChanges() ? new ChangedPostings(memory, docs, view.mark()) : null;
    }

    /** Brings it up to the view, and returns whether it could. */
    boolean covers(LiveSegment view) {
        Mark mark = view.mark();
        Mark known = through;
        return known != null && !since.isAfter(mark) && (!mark.isAfter(known) || catchUp(view));
    }

    private synchronized boolean catchUp(LiveSegment view) {
        Mark known = through;
        if (known == null || !view.mark().isAfter(known)) return known != null;
        Changes changes = view.changesSince(known);
        // With more changes than postings, making the notes anew is less work.
        if (changes == null || changes.size() > Thresholds.size(docs.size(), Integer.MAX_VALUE)) {
            through = null;
            return false;
        }
        int[] changed = PostingsBuffer.ofThisThread().owners;
        int[] places = PostingsBuffer.ofThisThread().places;
        for (int first = 0, count; first < changes.size(); first += count) {
            count = changes.copy(first, changed);
            docs.find(changed, 0, count, places);
            for (int i = 0; i < count; i++) {
                long at = (long) Long.BYTES * (places[i] >>> 6);
                if (places[i] >= 0) bits.setLong(at, bits.getLong(at) | 1L << places[i]);
            }
        }
        through = view.mark();
        return true;
    }

    /** Whether to start again. Checking a document costs about as much as noting all of it anew. */
    boolean isWornOut() {
        return through == null || checks > docs.size();
    }

    public void onChecked(int count) {
        if (count > 0) checks += count;
    }

    /** For a {@link TermFetch}. */
    long touch() {
        Mark known = through;
        return bits.bytes() + since.deleted() + (known == null ? 0 : known.deleted());
    }

    /** A search takes a copy, since another may set more bits meanwhile. */
    public void copy(int firstWord, int words, long[] copy) {
        bits.read((long) Long.BYTES * firstWord, copy, words);
    }
}
