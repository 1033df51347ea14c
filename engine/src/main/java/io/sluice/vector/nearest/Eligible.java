package io.sluice.vector.nearest;

import io.sluice.vector.format.SegmentVectors;
import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.FilteredDocIdSetIterator;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The documents of a segment that a search may find. A broad filter is asked only about the few that the search meets, since listing
 * millions would take longer than all else. One thread uses it.
 */
public final class Eligible {
    private final int docBase;
    private final SegmentVectors vectors;
    private final @Nullable FixedBitSet roots;
    private @Nullable Bits docs;

    /** It stands for {@link #docs} until they are listed. */
    private @Nullable SegmentFilter filter;

    private float share = 1;
    private int count = Integer.MAX_VALUE;

    /**
     * For documents that are known.
     *
     * @param docs null if they are all. If they are a {@link FixedBitSet}, the search may go through them instead of the lists
     * @param roots if the documents are nested, the ends of their families. Each family then counts once, with its nearest
     */
    public Eligible(int docBase, SegmentVectors vectors, @Nullable Bits docs, @Nullable FixedBitSet roots) {
        this.docBase = docBase;
        this.vectors = vectors;
        this.docs = docs;
        this.roots = roots;
        if (docs instanceof FixedBitSet listed) onListed(listed);
    }

    public static Eligible passing(SegmentFilter filter, LeafReaderContext segment, SegmentVectors vectors)
            throws IOException {
        float share = filter.shareIfBroad();
        if (share == 0) return new Eligible(segment.docBase, vectors, filter.list(), null);
        Eligible eligible = new Eligible(segment.docBase, vectors, null, null);
        eligible.filter = filter;
        eligible.share = share;
        eligible.count = (int) (share * segment.reader().maxDoc());
        return eligible;
    }

    private void onListed(FixedBitSet listed) {
        docs = listed;
        filter = null;
        count = listed.cardinality();
        share = (float) count / listed.length();
    }

    public int docBase() {
        return docBase;
    }

    public SegmentVectors vectors() {
        return vectors;
    }

    public @Nullable FixedBitSet roots() {
        return roots;
    }

    /** About how many they are, or the largest int if they cannot be {@link #listed}. */
    int count() {
        return count;
    }

    /** About their share of the segment, or 1 if that is unknown. */
    float share() {
        return share;
    }

    /** Null if nearly all are eligible. */
    @Nullable
    FixedBitSet listed() throws IOException {
        if (filter != null) onListed(filter.list());
        return docs instanceof FixedBitSet listed ? listed : null;
    }

    public boolean has(int doc) throws IOException {
        return filter != null ? filter.keep(new int[] {doc}, 1) == 1 : docs == null || docs.get(doc);
    }

    /** As {@link SegmentFilter#keep}. */
    int keep(int[] some, int size) throws IOException {
        if (filter != null) return size == 0 ? 0 : filter.keep(some, size);
        int kept = 0;
        for (int i = 0; i < size; i++) {
            some[kept] = some[i];
            kept += has(some[i]) ? 1 : 0;
        }
        return kept;
    }

    /** Those that have a vector. Call {@link #listed} first to go through many. */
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
