package io.sluice.search.term;

import java.io.IOException;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.search.DocAndFloatFeatureBuffer;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.similarities.Similarity.SimScorer;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The frequency and the norm of each of a term's {@link HeldDocs}, side by side, so that a score takes one read and no decoding.
 * Immutable.
 */
public final class HeldImpacts {
    static final int MAX_FREQ = 0xFF;

    private static final int OVERHEAD_BYTES = 64;

    private final HeldDocs docs;
    /** The frequency is the high byte. */
    private final char[] impacts;
    /** If the documents are bits, how many come before each word of them. */
    private final int[] before;

    private HeldImpacts(HeldDocs docs, char[] impacts) {
        this.docs = docs;
        this.impacts = impacts;
        FixedBitSet bits = docs.bits();
        long[] words = bits == null ? new long[0] : bits.getBits();
        this.before = new int[words.length];
        for (int i = 1; i < words.length; i++) before[i] = before[i - 1] + Long.bitCount(words[i - 1]);
    }

    /** Null if a document has the term more than {@link #MAX_FREQ} times. */
    static @Nullable HeldImpacts read(
            HeldDocs docs, PostingsEnum postings, int docFreq, @Nullable NumericDocValues lengths) throws IOException {
        char[] impacts = new char[docFreq];
        DocAndFloatFeatureBuffer some = new DocAndFloatFeatureBuffer();
        long[] norms = {};
        postings.nextDoc();
        for (int count = 0; count < docFreq; count += some.size) {
            postings.nextPostings(DocIdSetIterator.NO_MORE_DOCS, some);
            norms = ArrayUtil.growNoCopy(norms, some.size);
            if (lengths != null) lengths.longValues(some.size, some.docs, norms, 1);
            for (int i = 0; i < some.size; i++) {
                int freq = (int) some.features[i];
                if (freq > MAX_FREQ) return null;
                impacts[count + i] = (char) ((freq << Byte.SIZE) | (lengths == null ? 1 : (int) norms[i] & 0xFF));
            }
        }
        return new HeldImpacts(docs, impacts);
    }

    static long bytesFor(HeldDocs docs, int docFreq) {
        FixedBitSet bits = docs.bits();
        return OVERHEAD_BYTES
                + (long) Character.BYTES * docFreq
                + (bits == null ? 0 : (long) Integer.BYTES * bits.getBits().length);
    }

    public HeldDocs.Cursor cursor() {
        return docs.cursor();
    }

    /** Scores some ascending documents, and gives {@code absent} to those that lack the term. */
    public void score(HeldDocs.Cursor cursor, SimScorer scoring, int[] wanted, int size, float[] scores, float absent) {
        FixedBitSet bits = docs.bits();
        // The impacts wait in the scores' places, so that their cache misses overlap. None is zero.
        if (bits != null) gather(bits.getBits(), wanted, size, scores);
        else gather(cursor, wanted, size, scores);
        for (int i = 0; i < size; i++) {
            int impact = (int) scores[i];
            scores[i] = impact == 0 ? absent : scoring.score(impact >>> Byte.SIZE, (byte) impact);
        }
    }

    private void gather(long[] words, int[] wanted, int size, float[] found) {
        for (int i = 0; i < size; i++) {
            int doc = wanted[i];
            long through = words[doc >>> 6] << ~doc;
            found[i] = through < 0 ? impacts[before[doc >>> 6] + Long.bitCount(through) - 1] : 0;
        }
    }

    private void gather(HeldDocs.Cursor cursor, int[] wanted, int size, float[] found) {
        for (int i = 0; i < size; i++) {
            int place = cursor.placeOf(wanted[i]);
            found[i] = cursor.docAt(place) == wanted[i] ? impacts[place] : 0;
        }
    }
}
