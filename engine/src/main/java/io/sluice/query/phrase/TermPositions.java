package io.sluice.query.phrase;

import io.sluice.query.limit.PhraseWork;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.queries.spans.SpanCollector;
import org.apache.lucene.queries.spans.Spans;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/** Where one term lies in a segment. It remembers what it has read of a document, so that a match can go back. */
final class TermPositions {
    static final int NOWHERE = Spans.NO_MORE_POSITIONS;

    private final Spans spans;
    private final PhraseWork.Share work;
    private final IOSupplier<@Nullable Spans> opener;
    /** Null until a highlighter asks. */
    private @Nullable Offsets offsets;

    private int[] positions = {};
    private int count;
    private int readUpTo;

    TermPositions(Spans spans, IOSupplier<@Nullable Spans> opener, PhraseWork.Share work) {
        this.spans = spans;
        this.work = work;
        this.opener = opener;
    }

    int documentFrom(int doc) throws IOException {
        return spans.docID() < doc ? spans.advance(doc) : spans.docID();
    }

    long cost() {
        return spans.cost();
    }

    float matchCost() {
        return spans.positionsCost();
    }

    void enter(int doc) throws IOException {
        count = 0;
        readUpTo = documentFrom(doc) == doc ? -1 : NOWHERE;
    }

    /** The first position at or after this one, or {@link #NOWHERE}. */
    int positionFrom(long position) throws IOException {
        int wanted = Math.clamp(position, 0, NOWHERE);
        while (readUpTo < wanted) readNext();
        int found = Arrays.binarySearch(positions, 0, count, wanted);
        int index = found < 0 ? -found - 1 : found;
        return index < count ? positions[index] : NOWHERE;
    }

    private void readNext() throws IOException {
        readUpTo = spans.nextStartPosition();
        if (readUpTo == NOWHERE) return;
        if (count == positions.length) {
            int length = ArrayUtil.oversize(count + 1, Integer.BYTES);
            work.keep((long) Integer.BYTES * (length - count));
            positions = Arrays.copyOf(positions, length);
        }
        positions[count++] = readUpTo;
    }

    /** Shows a highlighter the term at a position that was found, though the postings have moved on. */
    void collect(int position, SpanCollector collector) throws IOException {
        if (offsets == null) offsets = new Offsets(Objects.requireNonNull(opener.get()));
        offsets.replay(Arrays.binarySearch(positions, 0, count, position), collector);
    }

    /** Reads the term a second time. */
    private final class Offsets implements SpanCollector {
        private final Spans follower;
        private int read;
        private int[] starts = {};
        private int[] ends = {};
        private @Nullable PostingsEnum postings;
        private @Nullable Term term;

        Offsets(Spans follower) {
            this.follower = follower;
        }

        @Override
        public void collectLeaf(PostingsEnum postings, int position, Term term) throws IOException {
            this.postings = postings;
            this.term = term;
            starts = ArrayUtil.grow(starts, read + 1);
            ends = ArrayUtil.grow(ends, read + 1);
            starts[read] = postings.startOffset();
            ends[read] = postings.endOffset();
        }

        @Override
        public void reset() {}

        void replay(int index, SpanCollector collector) throws IOException {
            if (follower.docID() < spans.docID()) {
                follower.advance(spans.docID());
                read = 0;
            }
            for (; read <= index; read++) {
                follower.nextStartPosition();
                follower.collect(this);
            }
            PostingsEnum atIndex = new FilterLeafReader.FilterPostingsEnum(postings) {
                @Override
                public int startOffset() {
                    return starts[index];
                }

                @Override
                public int endOffset() {
                    return ends[index];
                }
            };
            collector.collectLeaf(atIndex, positions[index], term);
        }
    }
}
