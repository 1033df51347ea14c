package io.sluice.index.codec.postings;

import io.sluice.index.draft.RadixSort;
import java.io.IOException;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * One term's postings in the segments of a merge, in the order of the merged segment. It takes them in <i>rounds</i>, each of all
 * that the inputs have decoded up to some document, and sorts those. Most terms need one round.
 */
final class MergedPostings extends PostingsEnum {
    private static final int NORMS_READ_AHEAD = 64;

    private final MergeInput[] all;
    private final int[] slices;
    private final long[] round;
    private final RadixSort sort;
    private final boolean hasFreqs;

    /** Empty if the field has none. */
    private final byte[] norms;

    /** What was read only to bring it into the cache. The compiler would drop those reads otherwise. */
    @SuppressWarnings("UnusedVariable")
    private int fetched;

    /** The inputs of which the term has postings that are in no round yet. */
    private final MergeInput[] open;

    private int openCount;
    private int size;
    private int next;
    private int doc;
    private int freq = 1;
    private int positionsAt;

    /** @param all by their numbers */
    MergedPostings(MergeInput[] all, MergeBuffers room, boolean hasFreqs, byte[] norms) {
        this.norms = norms;
        this.all = all;
        this.slices = room.slices;
        this.round = room.round;
        this.sort = room.sort;
        this.hasFreqs = hasFreqs;
        this.open = new MergeInput[all.length];
    }

    /** Starts on the term that the first so many inputs are at. */
    void start(MergeInput[] inputs, int count) {
        for (int i = 0; i < count; i++) open[i] = inputs[i];
        openCount = count;
        size = 0;
        next = 0;
        doc = -1;
    }

    /** Lets the inputs move on, even if the term's postings were not all read. */
    void finish() throws IOException {
        while (openCount > 0) nextRound();
    }

    private void nextRound() throws IOException {
        int through = NO_MORE_DOCS;
        for (int i = 0; i < openCount; i++) through = Math.min(through, open[i].decodedThrough());
        size = 0;
        next = 0;
        boolean mixed = openCount > 1;
        for (int i = openCount - 1; i >= 0; i--) {
            size = open[i].takeThrough(through, round, size);
            if (open[i].finishTerm() && i < --openCount) open[i] = open[openCount];
        }
        if (mixed) sort.sort(round, 0, size, Integer.SIZE);
    }

    @Override
    public int nextDoc() throws IOException {
        while (next == size) {
            if (openCount == 0) {
                doc = NO_MORE_DOCS;
                return doc;
            }
            nextRound();
        }
        if (next % NORMS_READ_AHEAD == 0 && norms.length > 0) readNormsAhead();
        long posting = round[next++];
        doc = (int) (posting >>> Integer.SIZE);
        if (hasFreqs) freq = slices[(int) posting + 1];
        positionsAt = (int) posting + 2;
        return doc;
    }

    /** The writer asks for each posting's norm, and would wait for memory at each. */
    private void readNormsAhead() {
        int sum = 0;
        for (int i = next, end = Math.min(size, next + NORMS_READ_AHEAD); i < end; i++)
            sum += norms[(int) (round[i] >>> Integer.SIZE)];
        fetched = sum;
    }

    @Override
    public int docID() {
        return doc;
    }

    @Override
    public int advance(int target) throws IOException {
        return slowAdvance(target);
    }

    @Override
    public long cost() {
        return size;
    }

    @Override
    public int freq() {
        return freq;
    }

    @Override
    public int nextPosition() throws IOException {
        return freq <= MergeInput.MOST_POSITIONS_AHEAD
                ? slices[positionsAt++]
                : all[slices[positionsAt]].nextPosition();
    }

    @Override
    public int startOffset() {
        return -1;
    }

    @Override
    public int endOffset() {
        return -1;
    }

    @Override
    public @Nullable BytesRef getPayload() {
        return null;
    }
}
