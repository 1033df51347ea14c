package io.sluice.search.term;

import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.search.DocAndFloatFeatureBuffer;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.similarities.Similarity.BulkSimScorer;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The frequency and the norm of each of a term's {@link HeldDocs}, side by side, so that a score takes one read and no decoding.
 * Immutable.
 */
public final class HeldImpacts {
    static final int MAX_FREQ = 0xFF;

    private static final int OVERHEAD_BYTES = 192;

    private final HeldDocs docs;
    /** The frequency is the high byte. */
    private final char[] impacts;
    /** If the documents are bits, how many come before each word of them. */
    private final int[] before;

    /** Those of the term's field. */
    @FunctionalInterface
    interface Norms {
        /** The documents are ascending, and later than the last. */
        void read(int[] docs, int size, long[] norms) throws IOException;

        static Norms in(byte[] all) {
            return (docs, size, norms) -> {
                for (int i = 0; i < size; i++) norms[i] = all[docs[i]];
            };
        }

        static Norms in(@Nullable NumericDocValues file) {
            if (file == null) return (_, size, norms) -> Arrays.fill(norms, 0, size, 1);
            return (docs, size, norms) -> file.longValues(size, docs, norms, 1);
        }
    }

    private HeldImpacts(HeldDocs docs, char[] impacts) {
        this.docs = docs;
        this.impacts = impacts;
        FixedBitSet bits = docs.bits();
        long[] words = bits == null ? new long[0] : bits.getBits();
        this.before = new int[words.length];
        for (int i = 1; i < words.length; i++) before[i] = before[i - 1] + Long.bitCount(words[i - 1]);
    }

    /** Null if a document has the term more than {@link #MAX_FREQ} times. */
    static @Nullable HeldImpacts read(HeldDocs docs, PostingsEnum postings, int docFreq, Norms lengths)
            throws IOException {
        char[] impacts = new char[FixedBitSet.bits2words(docFreq) * Long.SIZE];
        DocAndFloatFeatureBuffer some = new DocAndFloatFeatureBuffer();
        long[] norms = {};
        postings.nextDoc();
        for (int count = 0; count < docFreq; count += some.size) {
            postings.nextPostings(DocIdSetIterator.NO_MORE_DOCS, some);
            norms = ArrayUtil.growNoCopy(norms, some.size);
            lengths.read(some.docs, some.size, norms);
            for (int i = 0; i < some.size; i++) {
                int freq = (int) some.features[i];
                if (freq > MAX_FREQ) return null;
                impacts[count + i] = (char) ((freq << Byte.SIZE) | ((int) norms[i] & 0xFF));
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

    /** Scores some ascending documents, and gives {@code absent} to those that lack the term. */
    public void score(BulkSimScorer scoring, int[] wanted, int size, float[] scores, float absent) {
        PostingsBuffer postingsBuffer = PostingsBuffer.ofThisThread();
        int[] places = postingsBuffer.places;
        int[] owners = postingsBuffer.owners;
        Arrays.fill(scores, 0, size, absent);
        for (int from = 0; from < size; from += PostingsBuffer.SIZE) {
            int asked = Math.min(PostingsBuffer.SIZE, size - from);
            find(wanted, from, asked, places);
            int count = 0;
            for (int i = 0; i < asked; i++) {
                int place = places[i];
                places[count] = place;
                owners[count] = from + i;
                count += ~place >>> 31;
            }
            unpack(places, count, postingsBuffer.freqs, postingsBuffer.norms);
            scoring.score(count, postingsBuffer.freqs, postingsBuffer.norms, postingsBuffer.freqs);
            for (int i = 0; i < count; i++) scores[owners[i]] = postingsBuffer.freqs[i];
        }
    }

    private void unpack(int[] places, int count, float[] freqs, long[] norms) {
        for (int i = 0; i < count; i++) {
            char impact = impacts[places[i]];
            freqs[i] = impact >>> Byte.SIZE;
            norms[i] = (byte) impact;
        }
    }

    /** As {@link PostingList#find}. */
    private void find(int[] wanted, int from, int count, int[] places) {
        PostingList list = docs.list();
        if (list != null) {
            list.findAscending(wanted, from, count, places);
            return;
        }
        long[] words = Objects.requireNonNull(docs.bits()).getBits();
        for (int i = 0; i < count; i++) {
            int doc = wanted[from + i];
            long through = words[doc >>> 6] << ~doc;
            places[i] = (before[doc >>> 6] + Long.bitCount(through) - 1) | (int) (~through >> 63);
        }
    }

    /** Makes a bit for each place in so many words of them, which is clear if its score is below the minimum competitive score. */
    public void markReaching(MinCompetitiveImpact bar, int firstWord, int words, long[] marks) {
        PostingLanes.markReaching(impacts, firstWord, words, bar.highestNorms, MinCompetitiveImpact.LAST_FREQ, marks);
    }
}
