package io.sluice.search.term;

import io.sluice.memory.Block;
import io.sluice.memory.OffHeapMemory;
import io.sluice.search.column.DocLanes;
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

    private static final int HEAP_BYTES = 32 + Block.HEAP_BYTES;
    private static final int HEAP_BYTES_OF_FEW = 48;

    private final HeldDocs docs;
    /** Two bytes for each, of which the frequency is the high one. */
    private final @Nullable Block impacts;
    /** In place of those, for a {@link ShortList}. */
    private final char @Nullable [] few;

    /** If the documents are bits, from this offset on the block says how many come before each word of them. */
    private final long before;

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

    private HeldImpacts(OffHeapMemory memory, HeldDocs docs, char[] each) {
        this.docs = docs;
        this.before = bytesOfImpacts(each.length);
        this.few = docs.isShort() ? each : null;
        this.impacts = docs.isShort() ? null : memory.allocate(bytesFor(docs, each.length));
        if (impacts == null) return;
        impacts.write(0, each, each.length);
        FixedBitSet bits = docs.bits();
        if (bits == null) return;
        long[] words = bits.getBits();
        int[] counts = new int[words.length];
        for (int i = 1; i < words.length; i++) counts[i] = counts[i - 1] + Long.bitCount(words[i - 1]);
        impacts.write(before, counts, counts.length);
    }

    private static long bytesOfImpacts(int docFreq) {
        return (long) Character.BYTES * Long.SIZE * FixedBitSet.bits2words(docFreq);
    }

    /** Null if a document has the term more than {@link #MAX_FREQ} times. */
    static @Nullable HeldImpacts read(
            OffHeapMemory memory, HeldDocs docs, PostingsEnum postings, int docFreq, Norms lengths) throws IOException {
        char[] impacts = new char[docFreq];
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
        return new HeldImpacts(memory, docs, impacts);
    }

    static long bytesFor(HeldDocs docs, int docFreq) {
        FixedBitSet bits = docs.bits();
        return bytesOfImpacts(docFreq) + (bits == null ? 0 : (long) Integer.BYTES * bits.getBits().length);
    }

    Footprint footprint() {
        return few != null
                ? new Footprint(HEAP_BYTES_OF_FEW + (long) Character.BYTES * few.length, 0)
                : new Footprint(HEAP_BYTES, block().bytes());
    }

    private Block block() {
        return Objects.requireNonNull(impacts);
    }

    /** Scores some ascending documents, and gives {@code absent} to those that lack the term. */
    public void score(BulkSimScorer scoring, int[] wanted, int size, float[] scores, float absent) {
        PostingsBuffer postingsBuffer = PostingsBuffer.ofThisThread();
        int[] places = postingsBuffer.places;
        int[] owners = postingsBuffer.owners;
        Arrays.fill(scores, 0, size, absent);
        for (int from = 0; from < size; from += PostingsBuffer.SIZE) {
            int count = intersect(wanted, from, Math.min(size, from + PostingsBuffer.SIZE), postingsBuffer);
            if (count == 0) continue;
            unpack(places, count, postingsBuffer.freqs, postingsBuffer.norms);
            scoring.score(count, postingsBuffer.freqs, postingsBuffer.norms, postingsBuffer.freqs);
            for (int i = 0; i < count; i++) scores[owners[i]] = postingsBuffer.freqs[i];
        }
    }

    /** Adds its frequency to that of each of some ascending documents. Those that have it get their norms. */
    public void addFrequencies(int[] wanted, int size, float[] freqs, long[] norms) {
        PostingsBuffer found = PostingsBuffer.ofThisThread();
        for (int from = 0; from < size; from += PostingsBuffer.SIZE) {
            int count = intersect(wanted, from, Math.min(size, from + PostingsBuffer.SIZE), found);
            unpack(found.places, count, found.freqs, found.norms);
            for (int i = 0; i < count; i++) {
                freqs[found.owners[i]] += found.freqs[i];
                norms[found.owners[i]] = found.norms[i];
            }
        }
    }

    private void unpack(int[] places, int count, float[] freqs, long[] norms) {
        if (few != null) {
            for (int i = 0; i < count; i++) places[i] = few[places[i]];
        } else {
            // Apart from the rest, so that the cache misses overlap.
            Block all = block();
            for (int i = 0; i < count; i++) places[i] = all.getChar((long) Character.BYTES * places[i]);
        }
        for (int i = 0; i < count; i++) freqs[i] = (float) (places[i] >>> Byte.SIZE);
        for (int i = 0; i < count; i++) norms[i] = (byte) places[i];
    }

    /** As {@link PostingList#intersect}. */
    private int intersect(int[] wanted, int from, int to, PostingsBuffer found) {
        FixedBitSet bits = docs.bits();
        if (bits == null) return docs.intersect(wanted, from, to, found);
        long[] words = bits.getBits();
        Block all = block();
        int[] places = found.places;

        for (int i = from; i < to; i++) {
            int doc = wanted[i];
            long through = words[doc >>> 6] << ~doc;
            places[i - from] = (all.getInt(before + (long) Integer.BYTES * (doc >>> 6)) + Long.bitCount(through) - 1)
                    | (int) (~through >> 63);
        }
        return DocLanes.keepFound(places, to - from, from, found.owners);
    }

    /** Makes a bit for each place in so many words of them, which is clear if its score is below the minimum competitive score. */
    public void markReaching(MinCompetitiveImpact bar, int firstWord, int words, long[] marks) {
        PostingLanes.markReaching(block(), firstWord, words, bar.highestNorms, MinCompetitiveImpact.LAST_FREQ, marks);
    }
}
