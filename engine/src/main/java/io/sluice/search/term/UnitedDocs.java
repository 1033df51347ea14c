package io.sluice.search.term;

import java.io.IOException;
import org.apache.lucene.search.DocIdSet;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.DocIdSetBuilder;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The documents of one segment that have any of several terms, deleted ones included. Immutable.
 *
 * @param bits the same documents, if they are many. They must not be changed
 */
public record UnitedDocs(DocIdSet set, @Nullable FixedBitSet bits, int size) {
    static final UnitedDocs NONE = new UnitedDocs(DocIdSet.EMPTY, null, 0);

    static UnitedDocs of(DocIdSetBuilder docs) throws IOException {
        DocIdSet set = docs.build();
        DocIdSetIterator each = set.iterator();
        FixedBitSet bits = BitSetIterator.getFixedBitSetOrNull(each);
        return new UnitedDocs(set, bits, bits != null ? bits.cardinality() : (int) each.cost());
    }

    public DocIdSetIterator iterator() throws IOException {
        return set.iterator();
    }

    long bytes() {
        return set.ramBytesUsed();
    }
}
