package io.sluice.vector.nearest;

import io.sluice.vector.format.SegmentVectors;
import java.io.IOException;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.FilteredDocIdSetIterator;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The documents of a segment that a search may find.
 *
 * @param docs null if they are all. If they are a {@link FixedBitSet}, the search may go through them instead of the lists
 * @param roots if the documents are nested, the ends of their families. Each family then counts once, with its nearest
 */
public record Eligible(
        int docBase,
        SegmentVectors vectors,
        @Nullable Bits docs,
        @Nullable FixedBitSet roots) {
    public boolean has(int doc) {
        return docs == null || docs.get(doc);
    }

    /** Those that have a vector. */
    public DocIdSetIterator iterator() {
        return new FilteredDocIdSetIterator(
                docs instanceof FixedBitSet set ? new BitSetIterator(set, 0) : vectors.iterator()) {
            @Override
            protected boolean match(int doc) throws IOException {
                return has(doc) && vectors.rankOf(doc) >= 0;
            }
        };
    }

    /** Its number in the shard. */
    int familyOf(int doc) {
        return docBase + (roots == null ? doc : roots.nextSetBit(doc));
    }
}
