package io.sluice.vector.format;

import java.io.IOException;
import org.apache.lucene.index.KnnVectorValues;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.RandomAccessInput;

/** Which documents have a vector, and its rank. For each 64 documents it stores their bits, and how many before them have one. */
final class VectorRanks {
    private static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;

    private final RandomAccessInput in;
    private final long start;
    private final int count;
    private final int maxDoc;

    VectorRanks(RandomAccessInput in, VectorLayout layout, int maxDoc) {
        this.in = in;
        this.start = layout.ranksStart();
        this.count = layout.count();
        this.maxDoc = maxDoc;
    }

    static void write(NewVectors vectors, DataOutput out) throws IOException {
        if (vectors.count() == vectors.docs().length()) return;
        int before = 0;
        for (long word : vectors.docs().getBits()) {
            out.writeLong(word);
            out.writeInt(before);
            before += Long.bitCount(word);
        }
    }

    /** Negative if it has no vector. */
    int rankOf(int doc) throws IOException {
        if (count == maxDoc) return doc;
        long word = bits(doc / Long.SIZE);
        return (word & (1L << doc)) == 0 ? -1 : before(doc / Long.SIZE) + Long.bitCount(word & ((1L << doc) - 1));
    }

    int docOf(int rank) throws IOException {
        if (count == maxDoc) return rank;
        int low = 0;
        for (int high = (maxDoc - 1) / Long.SIZE; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            if (before(middle) <= rank) low = middle;
            else high = middle - 1;
        }
        return low * Long.SIZE + Long.numberOfTrailingZeros(Long.expand(1L << (rank - before(low)), bits(low)));
    }

    private long bits(int entry) throws IOException {
        return count == 0 ? 0 : in.readLong(start + (long) entry * ENTRY_BYTES);
    }

    private int before(int entry) throws IOException {
        return in.readInt(start + (long) entry * ENTRY_BYTES + Long.BYTES);
    }

    KnnVectorValues.DocIndexIterator iterator() {
        return new KnnVectorValues.DocIndexIterator() {
            private int doc = -1;
            private int rank = -1;

            @Override
            public int index() {
                return rank;
            }

            @Override
            public int docID() {
                return doc;
            }

            @Override
            public int nextDoc() throws IOException {
                return advance(doc + 1);
            }

            @Override
            public int advance(int target) throws IOException {
                for (doc = target; doc < maxDoc; doc = (doc | (Long.SIZE - 1)) + 1) {
                    long later = count == maxDoc ? 1 : bits(doc / Long.SIZE) >>> doc;
                    if (later == 0) continue;
                    doc += Long.numberOfTrailingZeros(later);
                    rank = rankOf(doc);
                    return doc;
                }
                doc = NO_MORE_DOCS;
                return doc;
            }

            @Override
            public long cost() {
                return count;
            }
        };
    }
}
