package io.sluice.search.lucene;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.BulkScorer;
import org.apache.lucene.search.DocIdSet;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.DocIdStream;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.Scorable;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.BitDocIdSet;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.RoaringDocIdSet;

/**
 * The documents of a segment that a filter matches, deleted ones included. They are the same for every view whose last
 * amendment has a sequence number from {@code firstSeqNo} through {@code seqNo}.
 */
record FilterMatches(DocIdSet docs, int count, int maxDoc, long firstSeqNo, long seqNo) {
    /** From one match in so many documents, bits are the quicker. */
    private static final int DENSE = 100;

    static FilterMatches none(int maxDoc, long seqNo) {
        return new FilterMatches(DocIdSet.EMPTY, 0, maxDoc, seqNo, seqNo);
    }

    static FilterMatches of(BulkScorer filter, int maxDoc, long seqNo) throws IOException {
        FixedBitSet bits = new FixedBitSet(maxDoc);
        LeafCollector collector = new LeafCollector() {
            private final int[] buffer = new int[256];

            @Override
            public void setScorer(Scorable scorer) {}

            @Override
            public void collect(int doc) {
                bits.set(doc);
            }

            @Override
            public void collectRange(int from, int to) {
                bits.set(from, to);
            }

            @Override
            public void collect(DocIdStream stream) {
                for (int count = stream.intoArray(buffer); count > 0; count = stream.intoArray(buffer)) {
                    for (int i = 0; i < count; i++) bits.set(buffer[i]);
                }
            }
        };
        filter.score(collector, null, 0, NO_MORE_DOCS);
        return of(bits, seqNo);
    }

    private static FilterMatches of(FixedBitSet bits, long seqNo) throws IOException {
        int count = bits.cardinality();
        DocIdSet docs = (long) count * DENSE >= bits.length()
                ? new BitDocIdSet(bits, count)
                : new RoaringDocIdSet.Builder(bits.length())
                        .add(new BitSetIterator(bits, count))
                        .build();
        return new FilterMatches(docs, count, bits.length(), seqNo, seqNo);
    }

    boolean isEmpty() {
        return count == 0;
    }

    DocIdSetIterator iterator() throws IOException {
        return isEmpty() ? DocIdSetIterator.empty() : docs.iterator();
    }

    long heapBytes() {
        return docs.ramBytesUsed();
    }

    /** For a filter that reads no amended field. */
    FilterMatches stillRightAt(long laterSeqNo) {
        return new FilterMatches(docs, count, maxDoc, firstSeqNo, laterSeqNo);
    }

    /** Tries the filter again on the ascending documents that were amended since. */
    FilterMatches corrected(int[] amended, long laterSeqNo, Weight filter, LeafReaderContext segment)
            throws IOException {
        ScorerSupplier supplier = filter.scorerSupplier(segment);
        if (supplier == null) return none(maxDoc, laterSeqNo);
        Scorer scorer = supplier.get(amended.length);
        TwoPhaseIterator check = scorer.twoPhaseIterator();
        DocIdSetIterator now = check == null ? scorer.iterator() : check.approximation();
        DocIdSetIterator before = iterator();
        int[] flipped = new int[amended.length];
        int flips = 0;
        for (int doc : amended) {
            if (has(before, doc) != (has(now, doc) && (check == null || check.matches()))) flipped[flips++] = doc;
        }
        // A view in between may have seen a value that has since changed back.
        if (flips == 0) return new FilterMatches(docs, count, maxDoc, laterSeqNo, laterSeqNo);
        FixedBitSet bits = new FixedBitSet(maxDoc);
        bits.or(iterator());
        Arrays.stream(flipped, 0, flips).forEach(bits::flip);
        return of(bits, laterSeqNo);
    }

    private static boolean has(DocIdSetIterator docs, int doc) throws IOException {
        return (docs.docID() < doc ? docs.advance(doc) : docs.docID()) == doc;
    }
}
