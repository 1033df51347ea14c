package io.sluice.search.term;

import io.sluice.index.reader.ChangeLog.Mark;
import io.sluice.index.reader.Position;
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
    private final ChangedDocs changes;
    private final Mark since;
    private final long[] bits;

    /** How many of the segment's changes it has, or -1 once it has missed some. */
    private volatile long read;

    /** Counts that race may be lost. */
    private long checks;

    private ChangedPostings(PostingList docs, ChangedDocs changes, Mark since, long read) {
        this.docs = docs;
        this.changes = changes;
        this.since = since;
        this.read = read;
        this.bits = new long[FixedBitSet.bits2words(docs.size())];
    }

    /** Null if a later position has been seen. */
    static @Nullable ChangedPostings from(Position position, PostingList docs, ChangedDocs changes) {
        Mark mark = Mark.of(position);
        changes.reach(position, mark);
        long count = changes.countAt(mark);
        return count < 0 ? null : new ChangedPostings(docs, changes, mark, count);
    }

    /** Brings it up to the position, and returns whether it could. */
    boolean covers(Position position) {
        Mark mark = Mark.of(position);
        return !since.isAfter(mark) && (changes.reach(position, mark) <= read || catchUp());
    }

    private synchronized boolean catchUp() {
        if (read >= 0) read = changes.mark(docs, read, Thresholds.size(docs.size(), Integer.MAX_VALUE), bits);
        return read >= 0;
    }

    /** Whether to start again. Checking a document costs about as much as noting all of it anew. */
    boolean isWornOut() {
        return read < 0 || checks > docs.size();
    }

    public void onChecked(int count) {
        if (count > 0) checks += count;
    }

    /** A search takes a copy, since another may set more bits meanwhile. */
    public void copy(int firstWord, int words, long[] copy) {
        System.arraycopy(bits, firstWord, copy, 0, words);
    }
}
